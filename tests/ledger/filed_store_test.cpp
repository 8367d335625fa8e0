// A store that keeps closed days as files has the same rows and digests as one that does not, whatever
// befalls it.
#include <sys/wait.h>

#include <thread>

#include "lab/disk/faulty_disk.h"
#include "ledger/closing_city.h"
#include "ledger/drawn_days.h"
#include "ledger/open_store.h"
#include "ledger/sqlite/writer.h"
#include "ledger/whole_reads.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;

bool comes_true(const std::function<bool()>& condition) {
  const auto end = std::chrono::steady_clock::now() + 60s;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > end) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

void run_until_power_cut(const fs::path& folder, Duration wait) {
  const pid_t child = fork();
  if (child == 0) {
    lab::FaultyDisk faulty;
    faulty.set_sync_extra(1ms);
    const OpenStore store(folder, faulty.vfs());
    pause();
  }
  std::this_thread::sleep_for(wait);
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  ASSERT_TRUE(lab::cut_power(folder));
}

size_t files_of(const RowSource& store) {
  size_t count = 0;
  for (size_t shard = 0; shard < kShards; ++shard) count += store.day_files(shard, {}, kNoDay).value().size();
  return count;
}

// Those of the store's statements that are decided and have rows.
size_t statements_in(const std::vector<Row>& rows) {
  std::set<std::pair<Shard, StreamId>> found;
  for_each_branch(rows, Level::kShard, [&](std::span<const Row> shard) {
    const auto section_of = [](const Row& row) { return row.key.section(); };
    const std::vector<Proposal> decided =
        ClosedDays(std::ranges::equal_range(shard, Section::kBallots, {}, section_of)).decided();
    for (const Row& row : shard) {
      const StreamId id = to_entry_key(row.key).stream;
      if (is_packed(row.key.section()) && std::ranges::count(decided, id, &Proposal::id) > 0)
        found.emplace(row.key.shard(), id);
    }
  });
  return found.size();
}

void expect_listings(LedgerFile& file, const std::vector<Row>& rows, std::mt19937_64& dice) {
  for (const Level level : {Level::kDay, Level::kCar, Level::kStream, Level::kEntry}) {
    const auto [first, last] = std::minmax({dice() % rows.size(), dice() % rows.size()});
    for (const Listing& listing :
         {Listing{shard_range(kDrawnShard), level, SIZE_MAX},
          Listing{{branch(rows[first].key, level).first, branch(rows[last].key, level).last},
                  level,
                  1 + dice() % (level == Level::kDay ? 6 : 600)}}) {
      PageBuilder builder(listing);
      std::ignore = std::ranges::all_of(
          rows, [&](const Row& row) { return !listing.range.holds(row.key) || builder.add(row); });
      const Page expected = builder.take();
      const Page found = file.list(listing);
      ASSERT_TRUE(std::tie(found.summaries, found.rows, found.more) ==
                  std::tie(expected.summaries, expected.rows, expected.more))
          << "level " << int{raw(level)} << ", limit " << listing.limit;
    }
  }
}

TEST(FiledStore, RowsAndFilesOfAnyPartsMergeInAnyOrder) {
  const std::vector<DrawnDay> days{{day(0), 1, 300}, {day(0), 2, 280}, {day(1), 3, 20}, {day(3), 4, 150}};
  for (uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 dice(seed);
    const ScratchFolder folder;
    LedgerFile file(folder / "ledger.db", Database::Access::kWrite);
    std::vector<Row> all = some_rows(2000);
    std::erase_if(all, [](const Row& row) { return row.key.shard() != kDrawnShard; });
    all.push_back(to_row(count(5, Side::kCar, 1, 1, 1, cars_of_the_drawn_shard(1).front())));
    all.push_back(days.front().ballot());
    normalize(all);
    file.merge(all);
    for (int step = 0; step < 16; ++step) {
      const DrawnDay& drawn = days[dice() % days.size()];
      const uint64_t one_in = 1 + dice() % 3;
      std::vector<Row> part = drawn.rows;
      std::erase_if(part, [&](const Row&) { return dice() % one_in != 0; });
      Transaction transaction(file.database());
      dice() % 2 == 0 ? file.merge(part)
                      : file.adopt(DayFile::of(pack_day(kDrawnShard, drawn.proposal.id(), part)).value());
      transaction.commit();
      file.files().delete_removed();
      all.insert(all.end(), part.begin(), part.end());
      normalize(all);
      ASSERT_NO_FATAL_FAILURE(expect_listings(file, all, dice));
      ASSERT_EQ(file.files().folder().list(kDrawnShard).size(), file.files().labels(kDrawnShard).size());
    }
    for (std::optional<RowKey> next = RowKey{}; next;) next = file.scrub(*next, SIZE_MAX);
  }
}

class TwoFiledDays : public testing::Test {
 protected:
  void SetUp() override {
    store_.emplace(folder_.path());
    Membership membership{.sites = first_sites(3)};
    membership.record.held.set();
    ASSERT_TRUE(store_->run({.kind = StoreJob::Kind::kRemember, .membership = membership}).ok);
    ASSERT_TRUE(store().save(some_rows(10)));
    for (const DrawnDay& drawn : days_) {
      ASSERT_TRUE(store().save_day(drawn.file));
      ASSERT_TRUE(store().save({drawn.ballot()}));
    }
    before_ = rows_in(store());
  }

  Store& store() { return **store_; }
  void restart_after(const std::function<void()>& change) {
    store_.reset();
    change();
    store_.emplace(folder_.path());
  }
  fs::path path_of(const DrawnDay& drawn) const {
    return DayFolder(folder_ / "ledger.db").path_of(drawn.label);
  }
  Result<Answer> lines() {
    return answer_from(store(), {.shard = kDrawnShard,
                                 .filter = {.closed = {days_[0].proposal.id(), days_[1].proposal.id()}},
                                 .grouping = {.stream = false},
                                 .want = Question::Want::kStated});
  }

  Result<> scan(const DrawnDay& drawn) {
    return store().scan(packed_ranges(kDrawnShard, drawn.label.day()), [](const Row&) {});
  }
  void await_lacking(const std::vector<DayLabel>& files) {
    ASSERT_TRUE(comes_true([&] { return store().lacking_files() == files; }));
  }
  // That day's rows cannot be read, and it has lost nothing else.
  void expect_to_lack_the_first() {
    for (int life = 0; life < 2; ++life) {
      if (life > 0) restart_after([] {});
      const uint64_t generation = store().generation();
      EXPECT_FALSE(scan(days_[0]));
      ASSERT_NO_FATAL_FAILURE(await_lacking({days_[0].label}));
      EXPECT_FALSE(store().damaged());
      EXPECT_EQ(store().generation(), generation);
      EXPECT_EQ(store().day_files(kDrawnShard, {}, kNoDay).value(), std::vector{days_[1].label});
      EXPECT_TRUE(scan(days_[1]));
      EXPECT_TRUE(store().save(some_rows(10)));
    }
    EXPECT_TRUE(store().membership().record.held.all());
    EXPECT_FALSE(fs::exists(folder_ / "damaged-1.db"));
    ASSERT_TRUE(store().save_day(days_[0].file));
    EXPECT_THAT(store().lacking_files(), testing::IsEmpty());
    EXPECT_EQ(lines().value().files.size(), 2);
    EXPECT_TRUE(comes_true([&] { return scan(days_[0]).has_value(); }));
    EXPECT_EQ(rows_in(store()), before_);
  }

  const ScratchFolder folder_;
  const std::vector<DrawnDay> days_{{day(0), 1, 20}, {day(1), 2, 20}};
  std::optional<OpenStore> store_;
  std::vector<Row> before_;
};

TEST_F(TwoFiledDays, AFileThatABillFindsAlteredCostsOnlyItsDay) {
  overwrite(path_of(days_[0]), 1200, "altered");
  ASSERT_FALSE(lines());
  ASSERT_NO_FATAL_FAILURE(await_lacking({days_[0].label}));
  fs::remove(path_of(days_[0]));
  expect_to_lack_the_first();
}

TEST_F(TwoFiledDays, SoDoesOneThatOnlyTheScrubReads) {
  overwrite(path_of(days_[0]), days_[0].file.size() - 7, "altered");
  ASSERT_NO_FATAL_FAILURE(await_lacking({days_[0].label}));
  expect_to_lack_the_first();
}

TEST_F(TwoFiledDays, SoDoesOneThatIsMissingAtTheStart) {
  restart_after([&] { fs::remove(path_of(days_[0])); });
  ASSERT_NO_FATAL_FAILURE(await_lacking({days_[0].label}));
  expect_to_lack_the_first();
}

TEST_F(TwoFiledDays, AllThatAreCutShortAreFoundTogether) {
  restart_after([&] {
    for (const DrawnDay& drawn : days_) fs::resize_file(path_of(drawn), 0);
  });
  ASSERT_NO_FATAL_FAILURE(await_lacking({days_[0].label, days_[1].label}));
  EXPECT_EQ(files_of(store()), 0);
}

TEST_F(TwoFiledDays, AMissingFileFailsOnlyTheJobsThatNeedIt) {
  restart_after([&] { fs::remove(path_of(days_[0])); });
  const KeyRange first = packed_ranges(kDrawnShard, day(0)).front();
  const std::vector<StoreJob> jobs{
      {.kind = StoreJob::Kind::kSave, .rows = some_rows(20)},
      {.kind = StoreJob::Kind::kCopy, .rows = days_[0].rows},
      {.kind = StoreJob::Kind::kList, .listing = {first, Level::kEntry, SIZE_MAX}},
      {.kind = StoreJob::Kind::kCopy, .rows = days_[1].rows},
      {.kind = StoreJob::Kind::kList, .listing = {first, Level::kDay, SIZE_MAX}}};
  store_.reset();
  const std::vector<StoreOutcome> outcomes = Writer(folder_ / "ledger.db", {}).perform(jobs);
  for (size_t i = 0; i < jobs.size(); ++i) {
    EXPECT_EQ(outcomes[i].lacks_file, i == 1 || i == 2) << i;
    EXPECT_NE(outcomes[i].ok, outcomes[i].lacks_file) << i;
  }
  EXPECT_EQ(outcomes[4].page.summaries.at(0).digest, days_[0].label.digests.front());
  store_.emplace(folder_.path());
  ASSERT_TRUE(store().save_day(days_[0].file));
  std::ranges::copy(some_rows(20), std::back_inserter(before_));
  normalize(before_);
  EXPECT_EQ(rows_in(store()), before_);
}

TEST_F(TwoFiledDays, OnlyAPartOfAMissingFileDoesNotTakeItsPlace) {
  restart_after([&] { fs::remove(path_of(days_[0])); });
  EXPECT_FALSE(
      store().save_day(pack_day(kDrawnShard, days_[0].proposal.id(), std::span(days_[0].rows).first(3))));
  EXPECT_FALSE(scan(days_[0]));
}

TEST_F(TwoFiledDays, ABadDraftIsDroppedSinceNoOtherHomeNeedHaveIt) {
  const DrawnDay draft(day(2), 3, 20);
  ASSERT_TRUE(store().save_day(draft.file));
  restart_after([&] { fs::remove(path_of(draft)); });
  ASSERT_TRUE(comes_true([&] { return scan(draft).has_value(); }));
  EXPECT_THAT(store().lacking_files(), testing::IsEmpty());
  EXPECT_EQ(rows_in(store()), before_);
}

TEST_F(TwoFiledDays, ARestoreMendsTheFilesThatItsBackupHasAndKeepsTheLedger) {
  const ScratchFolder backups;
  ASSERT_TRUE(write_backup(backups / "first.db", [&](const RowSink& take) {
    return take({days_[0].ballot()}).and_then([&] { return take(days_[0].rows); });
  }));
  restart_after([&] {
    fs::remove_all(folder_ / "days");
    EXPECT_EQ(restore_all(backups / "first.db", folder_.path()).value().set_aside, std::nullopt);
  });
  EXPECT_TRUE(store().membership().record.held.all());
  EXPECT_EQ(rows_in(store(), packed_ranges(kDrawnShard, day(0))), days_[0].rows);
  await_lacking({days_[1].label});
}

TEST_F(TwoFiledDays, ALedgerThatIsLostTakesInTheSoundFilesThatAreLeft) {
  restart_after([&] {
    fs::remove(folder_ / "ledger.db");
    fs::resize_file(path_of(days_[0]), days_[0].file.size() - 1);
  });
  ASSERT_TRUE(comes_true([&] { return files_of(store()) == 1; }));
  EXPECT_EQ(rows_in(store()), days_[1].rows);
  EXPECT_TRUE(store().membership().record.held.none());
}

TEST_F(TwoFiledDays, ADraftIsKeptUntilAnotherIsDecided) {
  const DrawnDay draft(day(2), 3, 20);
  const DrawnDay decided(day(2), 4, 20);
  ASSERT_TRUE(
      store().save({ballot_row(kDrawnShard, draft.proposal.statement, CloseStage::kPrepared, {day(2)})}));
  ASSERT_TRUE(store().save_day(draft.file));
  ASSERT_TRUE(store().save_day(decided.file));
  ASSERT_TRUE(store().save({decided.ballot(CloseStage::kAccepted)}));
  restart_after([] {});
  EXPECT_EQ(files_of(store()), 4);
  ASSERT_TRUE(store().save({decided.ballot()}));
  ASSERT_TRUE(comes_true([&] { return !fs::exists(path_of(draft)); }));
  EXPECT_EQ(rows_in(store(), packed_ranges(kDrawnShard, day(2))), decided.rows);
}

TEST_F(TwoFiledDays, ARestoreOverADamagedLedgerKeepsItsFiles) {
  const ScratchFolder empty;
  { const OpenStore other(empty.path()); }
  restart_after([&] {
    Database(folder_ / "ledger.db", Database::Access::kWrite, {})
        .execute("UPDATE membership SET checksum = 0");
    ASSERT_TRUE(restore_all(empty / "ledger.db", folder_.path()));
    ASSERT_TRUE(fs::exists(folder_ / "damaged-1.db"));
    EXPECT_EQ(LedgerFile(folder_ / "ledger.db", Database::Access::kRead).files().labels(kDrawnShard).size(),
              2);
  });
  EXPECT_EQ(rows_in(store()), before_);
}

TEST(FiledStore, AnotherFleetsFileAndAnAlteredOneAreRefusedWithTheCause) {
  const ScratchFolder folder;
  const auto store = open_sqlite_store({.folder = folder.path(), .fleet = wire::PublicKey{1}}).value();
  Bytes file = DrawnDay(day(0), 1, 5).file;
  mark_day_file(file, wire::PublicKey{2});
  EXPECT_THAT(store->save_day(file).error().message, testing::HasSubstr("another fleet's"));
  mark_day_file(file, wire::PublicKey{1});
  file.back() ^= 1;
  EXPECT_THAT(store->save_day(file).error().message, testing::HasSubstr("altered, in the rows of car"));
  EXPECT_THAT(rows_in(*store), testing::IsEmpty());
}

TEST(FiledStore, AStatementIsPackedOnlyOnceItIsDecidedAndAllThere) {
  const ScratchFolder folder;
  const std::vector<DrawnDay> days{{day(0), 1, 20}, {day(1), 2, 20}, {day(2), 3, 20}};
  {
    OpenStore store(folder.path());
    ASSERT_TRUE(store->save(days[0].rows));
    ASSERT_TRUE(store->save({days[1].rows.begin(), days[1].rows.end() - 1}));
    ASSERT_TRUE(store->save(days[2].rows));
    ASSERT_TRUE(store->save({days[0].ballot(), days[1].ballot(), days[2].ballot(CloseStage::kAccepted)}));
  }
  OpenStore store(folder.path());
  ASSERT_TRUE(comes_true([&] { return !store->day_files(kDrawnShard, day(0), day(0))->empty(); }));
  EXPECT_EQ(files_of(*store), 1);  // the oldest comes last
  ASSERT_TRUE(store->save({days[2].ballot(), days[1].rows.back()}));
  ASSERT_TRUE(comes_true([&] { return files_of(*store) == 3; }));
  for (const DrawnDay& drawn : days)
    EXPECT_EQ(store->day_file(kDrawnShard, drawn.proposal.id())->read().value(), drawn.file);
}

// Each round kills the relay a little later, until one has given the room back.
TEST(FiledStore, TheRoomOfPackedRowsIsGivenBackAtTheNextStartThroughPowerCuts) {
  const ScratchFolder folder;
  const DrawnDay drawn(day(0), 1, 10'000);
  std::vector<Row> before;
  {
    OpenStore store(folder.path());
    ASSERT_TRUE(store->save(drawn.rows) && store->save(some_rows(1000)) && store->save({drawn.ballot()}));
    before = rows_in(*store);
    ASSERT_TRUE(store->save_day(drawn.file));
  }
  ASSERT_GT(fs::file_size(folder / "ledger.db"), drawn.file.size());
  for (Duration wait = 20ms; fs::file_size(folder / "ledger.db") > drawn.file.size() / 10; wait += wait / 6) {
    ASSERT_LT(wait, 10s);
    ASSERT_NO_FATAL_FAILURE(run_until_power_cut(folder.path(), wait));
    std::vector<Row> after;
    LedgerFile(folder / "ledger.db", Database::Access::kRead).scan(kEverything, [&](const Row& row) {
      after.push_back(row);
    });
    ASSERT_TRUE(after == before);
  }
  OpenStore store(folder.path());
  EXPECT_TRUE(store->save(some_rows(2000)));
  EXPECT_FALSE(store->damaged());
}

class Conversion : public testing::TestWithParam<const char*> {
 protected:
  static std::vector<Row> closed_rows(const RowSource& store) {
    std::vector<Row> rows = rows_in(store);
    std::erase_if(rows, [](const Row& row) { return !is_packed(row.key.section()); });
    return rows;
  }
  static std::vector<BillLine> bill(const fs::path& relay) {
    return bill_from_backup(relay / "ledger.db", {}, kBySite).value();
  }
};

// Each round goes on from the disk that the last one left, and kills the relay a little later.
TEST_P(Conversion, OfAReleasedFolderKeepsEveryRowThroughPowerCuts) {
  const ScratchFolder folder;
  fs::copy(fs::path(GetParam()) / "killed-relay", folder / "relay", fs::copy_options::recursive);
  const std::vector<BillLine> released = bill(folder / "relay");
  std::vector<Row> rows;
  LedgerFile(folder / "relay/ledger.db", Database::Access::kRead).scan(kEverything, [&](const Row& row) {
    rows.push_back(row);
  });
  const size_t statements = statements_in(rows);
  ASSERT_GT(statements, 1);
  const auto files_named = [&] {
    LedgerFile file(folder / "relay/ledger.db", Database::Access::kRead);
    size_t count = 0;
    for (size_t shard = 0; shard < kShards; ++shard) count += file.files().labels(shard).size();
    return count;
  };
  for (Duration wait = 2ms; files_named() < statements; wait += wait / 3) {
    ASSERT_LT(wait, 60s);
    ASSERT_NO_FATAL_FAILURE(run_until_power_cut(folder / "relay", wait));
    ASSERT_EQ(bill(folder / "relay"), released);
  }
  std::erase_if(rows, [](const Row& row) { return !is_packed(row.key.section()); });
  EXPECT_EQ(closed_rows(*OpenStore(folder / "relay")), rows);
  LedgerFile file(folder / "relay/ledger.db", Database::Access::kRead);
  for (size_t shard = 0; shard < kShards; ++shard) EXPECT_TRUE(file.unfiled_statements(shard).empty());
}

INSTANTIATE_TEST_SUITE_P(Formats, Conversion,
                         testing::Values(VERSION_2_FILES, VERSION_3_FILES, VERSION_4_FILES, VERSION_5_FILES,
                                         VERSION_6_FILES, VERSION_8_FILES),
                         [](const auto& each) {
                           return std::string(1, std::string_view(each.param).back());
                         });

}  // namespace
}  // namespace sidelink::ledger
