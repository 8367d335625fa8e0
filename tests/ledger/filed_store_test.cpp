// A store that keeps closed days as files has the same rows and digests as one that does not, whatever
// befalls it.
#include <sys/wait.h>

#include <thread>

#include "lab/disk/faulty_disk.h"
#include "ledger/closing_city.h"
#include "ledger/drawn_days.h"
#include "ledger/open_store.h"
#include "ledger/sqlite/ledger_file.h"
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

  // It is as a lost disk for that one shard, and has lost nothing else.
  void expect_to_give_up_the_first() {
    ASSERT_TRUE(comes_true([&] { return store().damaged(); }));
    store().replace_damaged_file();
    ASSERT_TRUE(comes_true([&] { return store().membership().record.held.any(); }));
    restart_after([] {});
    EXPECT_EQ(~store().membership().record.held, ShardSet().set(kDrawnShard));
    EXPECT_EQ(store().day_files(kDrawnShard, {}, kNoDay).value(), std::vector{days_[1].label});
    EXPECT_FALSE(fs::exists(folder_ / "damaged-1.db"));
    ASSERT_TRUE(store().save_day(days_[0].file));
    EXPECT_EQ(rows_in(store()), before_);
  }

  const ScratchFolder folder_;
  const std::vector<DrawnDay> days_{{day(0), 1, 20}, {day(1), 2, 20}};
  std::optional<OpenStore> store_;
  std::vector<Row> before_;
};

TEST_F(TwoFiledDays, AFileThatABillFindsAlteredIsGivenUpAlone) {
  overwrite(path_of(days_[0]), 1200, "altered");
  ASSERT_FALSE(lines());
  expect_to_give_up_the_first();
}

TEST_F(TwoFiledDays, SoIsOneThatOnlyTheScrubReads) {
  overwrite(path_of(days_[0]), days_[0].file.size() - 7, "altered");
  expect_to_give_up_the_first();
}

TEST_F(TwoFiledDays, SoIsOneThatIsMissingAtTheStart) {
  restart_after([&] { fs::remove(path_of(days_[0])); });
  EXPECT_FALSE(store().scan(kEverything, [](const Row&) {}));
  expect_to_give_up_the_first();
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
    const pid_t child = fork();
    if (child == 0) {
      lab::FaultyDisk faulty;
      faulty.set_sync_extra(1ms);
      const OpenStore store(folder / "relay", faulty.vfs());
      pause();
    }
    std::this_thread::sleep_for(wait);
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    ASSERT_TRUE(lab::cut_power(folder / "relay"));
    ASSERT_EQ(bill(folder / "relay"), released);
  }
  std::erase_if(rows, [](const Row& row) { return !is_packed(row.key.section()); });
  EXPECT_EQ(closed_rows(*OpenStore(folder / "relay")), rows);
  LedgerFile file(folder / "relay/ledger.db", Database::Access::kRead);
  for (size_t shard = 0; shard < kShards; ++shard) EXPECT_TRUE(file.unfiled_statements(shard).empty());
}

INSTANTIATE_TEST_SUITE_P(Formats, Conversion,
                         testing::Values(VERSION_2_FILES, VERSION_3_FILES, VERSION_4_FILES, VERSION_5_FILES,
                                         VERSION_6_FILES),
                         [](const auto& each) {
                           return std::string(1, std::string_view(each.param).back());
                         });

}  // namespace
}  // namespace sidelink::ledger
