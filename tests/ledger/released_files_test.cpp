// Files of formats 2 to 6, as the released programs wrote them, open with every figure unchanged.
#include "ledger/closing_city.h"
#include "ledger/open_store.h"
#include "ledger/query/late_entries.h"
#include "ledger/sqlite/backup.h"
#include "ledger/whole_reads.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;

constexpr Day kDroppedBy2{std::chrono::year{2027} / 1 / 5};
constexpr Day kDroppedBy3{std::chrono::year{2027} / 1 / 6};
constexpr Day kDetailed{std::chrono::year{2027} / 1 / 13};
constexpr Day kFirstOpen{std::chrono::year{2027} / 1 / 16};
constexpr CarId kSender{1};

std::string printed(const std::vector<BillLine>& lines, const Grouping& by) {
  std::string text;
  for (const BillLine& line : lines) {
    text += fmt::format("{},{},{}{},{},{},{},{},{},{},{},{},{},{}\n", raw(line.car), to_string(line.day),
                        by.stream ? fmt::format("s{:016x},", raw(line.stream)) : "",
                        line.site == kNoSite ? "" : std::to_string(raw(line.site)), line.billed.up,
                        line.billed.down, line.billed.total(), line.by_cars.total(), line.by_relays.total(),
                        line.disputed, line.unreported, line.open, line.adjustment, line.unbilled);
  }
  return text;
}

class Released : public Closing {
 protected:
  explicit Released(const char* files) { fs::copy(files, folder_.path(), fs::copy_options::recursive); }

  void SetUp() override { restart_with("killed-relay"); }

  void restore_the_archive() {
    ASSERT_TRUE(restore_all(folder_ / "archive.db", folder_ / "restored"));
    restart_with("restored");
  }

  void restart_with(const char* relay) {
    for (const Row& row : rows_in(*OpenStore(folder_ / relay))) {
      for (auto& [id, node] : city_.nodes)
        merge(node.disk.totals.try_emplace(row.key, row).first->second, row);
    }
    for (const SiteId id : first_sites(5)) {
      city_.stop(id);
      ASSERT_TRUE(city_.start(id));
    }
    Closing::SetUp();
  }

  std::string released(const char* name) const {
    const std::string text = read_file(folder_ / name).value();
    return text.substr(text.find('\n') + 1);
  }
  std::string bill_in(const fs::path& file, const Grouping& by = kBySite) const {
    return printed(bill_from_backup(folder_ / file, {}, by).value(), by);
  }
  uint64_t billed() {
    return sum_of(read_bill(layout_, {.car = kSender}, kBySite, city_.ask()).value()).billed.total();
  }
  void close_a_month() {
    for (const Day end = open_ + std::chrono::days{30}; open_ < end; open_ += kOneDay) {
      ASSERT_TRUE(
          close_days(layout_, shard_of(kSender), std::array{open_}, city_.entropy, city_.ask()).value());
      ASSERT_TRUE(mark_archived(layout_, shard_of(kSender), std::array{open_}, city_.ask()));
    }
    city_.run_for(25s);
  }
  static LedgerEntry late(Day on, uint64_t up) {
    return {{kSender, make_stream_id(on, up << 16), site(0), Side::kCar, WriterId{up}}, up};
  }
  ArchivesWanted archives_wanted() { return read_archives_wanted(layout_, {}, city_.ask()).value(); }

  // A repeat of each of the sender's entries in the archive, and 500 new bytes.
  void expect_to_wait_for_the_archive(Day on) {
    const uint64_t before = billed();
    std::vector<Row> packed;
    ASSERT_TRUE(
        read_rows(lone_layout(),
                  {.shard = shard_of(kSender), .filter = {.car = kSender, .section = Section::kOldDetails}},
                  open_backup(folder_ / "archive.db").value(), append_to(packed)));
    std::vector<LedgerEntry> entries{late(on, 500)};
    for (const Row& row : unpack_entries(packed)) entries.push_back(to_entry(row));
    ASSERT_GT(entries.size(), 1);

    EXPECT_THAT(archives_wanted(), testing::IsEmpty());
    save(entries);
    close_a_month();
    EXPECT_EQ(billed(), before);
    EXPECT_EQ(archives_wanted(), (ArchivesWanted{{on, {kSender}}}));
    restore_the_archive();
    EXPECT_EQ(billed(), before + 500);
    EXPECT_THAT(archives_wanted(), testing::IsEmpty());
    close_a_month();
    save(entries);
    EXPECT_EQ(billed(), before + 500);
  }

  void expect_the_released_bills() {
    for (const char* name : {"archive.db", "backup.db"})
      ASSERT_TRUE(restore_all(folder_ / name, folder_ / "new"));
    for (const char* name : {"killed-relay/ledger.db", "backup.db", "new/ledger.db"})
      EXPECT_EQ(bill_in(name), released("bill.csv")) << name;
    EXPECT_EQ(bill_in("archive.db", {}), released("streams.csv"));
    EXPECT_TRUE(OpenStore(folder_ / "killed-relay")->membership().record.held.all());
  }

  const ScratchFolder folder_;
  Day open_ = kFirstOpen;
};

struct Version2 : Released {
  Version2() : Released(VERSION_2_FILES) {}
};
struct Version3 : Released {
  Version3() : Released(VERSION_3_FILES) {}
};

struct Version4 : Released {
  Version4() : Released(VERSION_4_FILES) {}
};
struct Version5 : Released {
  Version5() : Released(VERSION_5_FILES) {}
};
struct Version6 : Released {
  Version6() : Released(VERSION_6_FILES) {}
};

TEST_F(Version2, ALedgerABackupAndAnArchiveGiveTheReleasedBills) {
  const std::string backup = read_file(folder_ / "backup.db").value();
  EXPECT_EQ(bill_in("killed-relay/ledger.db"), released("bill.csv"));
  EXPECT_EQ(bill_in("backup.db"), released("bill.csv"));
  EXPECT_EQ(bill_in("archive.db", {}), released("streams.csv"));
  for (const char* name : {"archive.db", "backup.db"})
    ASSERT_TRUE(restore_all(folder_ / name, folder_ / "new"));
  EXPECT_EQ(bill_in("new/ledger.db"), released("bill.csv"));
  EXPECT_EQ(read_file(folder_ / "backup.db").value(), backup);
  const Video video = sum_of(bill_from_backup(folder_ / "backup.db", {}, kBySite).value()).video;
  EXPECT_EQ(video, (Video{898, 898 - 64, 86, 11'966'133}));
}

TEST_F(Version2, DetailsThatTheReleaseStillHadAreKeptForGood) {
  const uint64_t before = billed();
  const std::vector<LedgerEntry> repeats = read_entries(layout_, {.car = kSender}, city_.ask()).value();
  ASSERT_FALSE(repeats.empty());
  close_a_month();
  save(repeats);
  save({late(kDetailed, 500)});
  EXPECT_EQ(billed(), before + 500);
}

TEST_F(Version2, LateEntriesOfADroppedDayWaitForItsArchive) { expect_to_wait_for_the_archive(kDroppedBy2); }

TEST_F(Version2, ADayOnWhichTheCarHadNoEntryNeedsNoArchive) {
  const uint64_t before = billed();
  save({late(kDroppedBy2 + 4 * kOneDay, 3)});
  EXPECT_EQ(billed(), before + 3);
}

TEST_F(Version3, ALedgerABackupAndAnArchiveGiveTheReleasedBills) {
  // The adjustment that was still due had no site, and now has its two.
  const auto but_for_sites_due = [](std::string bill) {
    for (size_t at = 0; (at = bill.find("1,2027-01-16,")) != std::string::npos;)
      bill.erase(at, bill.find('\n', at) + 1 - at);
    return bill;
  };
  for (const char* name : {"archive.db", "backup.db"})
    ASSERT_TRUE(restore_all(folder_ / name, folder_ / "new"));
  for (const char* name : {"killed-relay/ledger.db", "backup.db", "new/ledger.db"}) {
    EXPECT_EQ(but_for_sites_due(bill_in(name)), but_for_sites_due(released("bill.csv"))) << name;
    const BillLine due =
        sum_of(bill_from_backup(folder_ / name, {kFirstOpen, kFirstOpen, kSender}, kBySite).value());
    EXPECT_EQ(std::tuple(due.billed.up, due.billed.down, due.adjustment, due.by_cars.total()),
              std::tuple(66'021 + 22'220, 725, 22'220, 66'680 + 38'618))
        << name;
  }
  EXPECT_EQ(bill_in("archive.db", {}), released("streams.csv"));
}

TEST_F(Version3, EntriesWithTalliesAndSealsAreClosedAndRepeatedWithoutAChange) {
  const uint64_t before = billed();
  const std::vector<LedgerEntry> repeats = read_entries(layout_, {.car = kSender}, city_.ask()).value();
  close_a_month();
  EXPECT_THAT(read_entries(layout_, {.car = kSender}, city_.ask()).value(), testing::IsEmpty());
  save(repeats);
  EXPECT_EQ(billed(), before);
}

TEST_F(Version3, LateEntriesOfADroppedDayWaitForItsArchive) { expect_to_wait_for_the_archive(kDroppedBy3); }

TEST_F(Version3, TheArchiveBringsBackTheStreams) {
  const auto streams = [&] { return read_bill(layout_, {kDroppedBy3, kDroppedBy3}, {}, city_.ask()); };
  EXPECT_THAT(streams().error().message, testing::HasSubstr("restore its archive"));
  restore_the_archive();
  close_a_month();
  EXPECT_EQ(printed(streams().value(), {}), released("streams.csv"));
}

TEST_F(Version4, ALedgerABackupAndAnArchiveGiveTheReleasedBills) { expect_the_released_bills(); }
TEST_F(Version5, ALedgerABackupAndAnArchiveGiveTheReleasedBills) { expect_the_released_bills(); }
TEST_F(Version6, ALedgerABackupAndAnArchiveGiveTheReleasedBills) { expect_the_released_bills(); }

TEST_F(Version4, AnArchiveWithAdjustmentsIsNotBlamedForLackingTheDayBefore) {
  const fs::path archive = folder_ / "archive.db";
  EXPECT_EQ(read_doubts(lone_layout(), {}, open_backup(archive).value())->warning(), "");
}

TEST_F(Version4, AFileAnswersOnlyForTheDaysThatItHolds) {
  const auto january = [](unsigned number) {
    return Day{std::chrono::year{2027} / 1 / std::chrono::day{number}};
  };
  const auto answers = [&](const char* name, const Filter& filter) {
    const auto bill = bill_from_backup(folder_ / name, filter, {});
    EXPECT_THAT(bill ? "holds only" : bill.error().message, testing::HasSubstr("holds only"));
    return bill.has_value();
  };
  for (const Filter& other : {Filter{january(7), january(7)}, Filter{january(8), january(9)},
                              Filter{.day_first = january(7)}, Filter{.day_last = january(31)}})
    EXPECT_FALSE(answers("archive.db", other));
  EXPECT_TRUE(answers("archive.db", {january(8), january(8)}));
  const Filter all = narrow_to_backup(folder_ / "archive.db", {}).value();
  EXPECT_EQ(std::pair(all.day_first, all.day_last), std::pair(january(8), january(8)));

  EXPECT_TRUE(answers("backup.db", {january(7), january(9)}));
  for (const unsigned other : {6, 10}) EXPECT_FALSE(answers("backup.db", {january(other), january(other)}));
}

TEST_F(Version4, ARestoredArchiveGetsTheManifestsThatItLacks) {
  const Day archived{std::chrono::year{2027} / 1 / 8};
  const auto manifest = [&] {
    return read_closed_days(layout_, shard_of(kSender), city_.ask()).value().state(archived).manifest;
  };
  const uint64_t before = billed();
  EXPECT_EQ(manifest(), std::nullopt);
  restore_the_archive();
  EXPECT_GT(manifest().value_or(Manifest{}).weight, 0);
  open_ = archived + kOneDay;
  close_a_month();
  EXPECT_EQ(billed(), before);
}

TEST(AnAdjustmentWhoseEntryWasDropped, IsNotBilledAgainThoughItsOwnDayIsRestored) {
  const Row closed = to_row(count(0, Side::kCar, 1000, 0));
  const Row late = to_row(count(0, Side::kCar, 1350, 0));
  std::vector<Row> packed = pack(kCar, statement_id(day(0), 1), {&closed, 1});
  Adjustments dropped = judge_late_entries({&late, 1}, packed).due;
  dropped.entries.clear();
  std::ranges::move(pack(kCar, statement_id(day(1), 1), {}, dropped), std::back_inserter(packed));
  normalize(packed);
  const Judgement judged = judge_late_entries({&late, 1}, packed);
  EXPECT_THAT(judged.due.lines, testing::IsEmpty());
  EXPECT_THAT(judged.archives, testing::ElementsAre(day(1)));
}

TEST(BytesBilledByATally, AreNotBilledAgainWhenTheirEntryComes) {
  const Row closed = to_row(count(0, Side::kCar, 1000, 0));
  std::vector<Row> packed = pack(kCar, statement_id(day(0), 1), {&closed, 1});
  const BillLine by_tally{
      .stream = make_stream_id(day(0), 0), .site = kNoSite, .billed = {300, 0}, .by_cars = {300, 0}};
  std::ranges::move(pack(kCar, statement_id(day(1), 1), {}, {{by_tally}}), std::back_inserter(packed));
  normalize(packed);
  const Row late = to_row(count(0, Side::kCar, 1350, 0));
  EXPECT_EQ(sum_of(judge_late_entries({&late, 1}, packed).due.lines).billed, (Traffic{50, 0}));
}

}  // namespace
}  // namespace sidelink::ledger
