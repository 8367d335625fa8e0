// No row passes from one fleet to another, and a restore leaves out no shard.
#include <gmock/gmock.h>

#include "ledger/open_store.h"
#include "ledger/query/found_stamps.h"
#include "ledger/sqlite/ledger_file.h"
#include "ledger/sqlite/schema.h"
#include "ledger/whole_reads.h"
#include "support/known_bug.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr wire::PublicKey kOurs{1};
constexpr wire::PublicKey kTheirs{2};

std::string refusal(const auto& result) { return result ? "" : result.error().message; }

class FleetMarks : public testing::Test {
 protected:
  std::string start(const FleetMark& fleet) {
    return refusal(open_sqlite_store({.folder = relay_, .fleet = fleet}));
  }
  void back_up(const FleetMark& fleet) {
    ASSERT_TRUE(write_backup(backup_, [](const RowSink& take) { return take(some_rows(200)); }, {}, {fleet}));
  }
  void take_released(const fs::path& files) {
    fs::remove_all(relay_);
    fs::copy(files / "killed-relay", relay_);
  }

  const ScratchFolder folder_;
  const fs::path relay_ = folder_ / "relay";
  const fs::path file_ = relay_ / "ledger.db";
  const fs::path backup_ = folder_ / "all.db";
};

TEST_F(FleetMarks, AFileOfEveryReleaseKeepsItsRowsAndIsThenOnlyThatFleets) {
  for (const char* files : {VERSION_1_FILES, VERSION_2_FILES, VERSION_3_FILES, VERSION_4_FILES,
                            VERSION_5_FILES, VERSION_6_FILES}) {
    SCOPED_TRACE(files);
    take_released(files);
    fs::remove(relay_ / "city-in-use.toml");
    const auto contents = [&] {
      return std::pair(bill_from_backup(file_, {}, {.stream = false}).value(),
                       LedgerFile(file_, Database::Access::kRead).membership());
    };
    const auto before = contents();
    EXPECT_EQ(start(kOurs), "");
    EXPECT_EQ(LedgerFile(file_, Database::Access::kRead).version_found(), kFileVersion);
    const std::string bytes = read_file(file_).value();
    EXPECT_THAT(start(kTheirs), HasSubstr("another fleet's ledger"));
    EXPECT_TRUE(read_file(file_).value() == bytes);
    EXPECT_EQ(start(kOurs), "");
    EXPECT_TRUE(contents() == before);
  }
}

TEST_F(FleetMarks, AFileWithNoMarkIsJudgedByTheCityBesideIt) {
  take_released(VERSION_6_FILES);
  const std::string bytes = read_file(file_).value();
  back_up(kOurs);
  EXPECT_THAT(start(kOurs), HasSubstr("another fleet's ledger"));
  EXPECT_THAT(refusal(restore_backup(backup_, relay_, {.fleet = kOurs})),
              HasSubstr("another fleet's ledger"));
  EXPECT_TRUE(read_file(file_).value() == bytes);
  EXPECT_EQ(start(city_kept_in(relay_).value().trust.root().key), "");
}

TEST_F(FleetMarks, NeitherAnotherFleetsBackupNorItsFolderIsRestored) {
  back_up(kOurs);
  EXPECT_THAT(refusal(restore_backup(backup_, relay_, {.fleet = kTheirs})),
              HasSubstr("all.db: it is another fleet's"));
  EXPECT_FALSE(fs::exists(relay_));
  ASSERT_TRUE(restore_backup(backup_, relay_, {.fleet = kOurs}));
  EXPECT_THAT(start(kTheirs), HasSubstr("another fleet's ledger"));

  fs::remove(backup_);
  back_up(kTheirs);
  flip_a_total(file_);
  EXPECT_THAT(refusal(restore_backup(backup_, relay_, {.fleet = kTheirs})),
              HasSubstr("another fleet's ledger"));
  EXPECT_FALSE(fs::exists(relay_ / "damaged-1.db"));
}

TEST_F(FleetMarks, AnArchiveWithNoMarkChangesNoClosedDayWithoutTheOperatorsWord) {
  const fs::path archive = fs::path(VERSION_6_FILES) / "archive.db";
  const Day closed{std::chrono::year{2027} / 1 / 10};
  const Row ballot =
      ballot_row(200, kFirstKeepingBallot, CloseStage::kDecided, {closed, kFirstKeepingBallot});
  OpenStore(relay_).run({.kind = StoreJob::Kind::kCopy, .rows = {ballot}});
  EXPECT_THAT(refusal(restore_backup(archive, relay_, {.fleet = kOurs})),
              HasSubstr("another statement of 2027-01-10"));
  EXPECT_THAT(rows_in(*OpenStore(relay_)), testing::ElementsAre(ballot));
  EXPECT_EQ(refusal(restore_backup(archive, relay_, {.fleet = kOurs, .of_this_fleet = true})), "");
  EXPECT_EQ(refusal(restore_backup(archive, relay_, {.fleet = kOurs})), "");
}

TEST_F(FleetMarks, AFleetThatIsMadeAnewTakesItsBackupsOnTheOperatorsWord) {
  back_up(kTheirs);
  EXPECT_EQ(
      restore_backup(backup_, relay_, {.fleet = kOurs, .of_this_fleet = true}).value_or(Restored{}).rows,
      200);
  EXPECT_EQ(start(kOurs), "");
}

TEST_F(FleetMarks, ItLeavesOutTheStampsThatTheOldFleetsClosersFound) {
  const Proposal statement{Day{std::chrono::year{2027} / 1 / 10}, kFirstKeepingBallot};
  std::vector<Row> found = rows_of_found(200, statement, {.counts = {{7, 3}}, .start_count = 0});
  normalize(found);
  ASSERT_TRUE(write_backup(backup_, [&](const RowSink& take) { return take(found); }, {}, {kTheirs}));
  ASSERT_TRUE(restore_backup(backup_, relay_, {.fleet = kOurs, .of_this_fleet = true}));
  EXPECT_THAT(rows_in(*OpenStore(relay_)), testing::IsEmpty());
}

// A file from before 0.7.0 has no mark.
TEST_F(FleetMarks, ItLeavesOutTheExpiriesOfTheOldFleetsCars) {
  const std::vector<Row> standing{{car_day_key(200, Section::kStandings, {}, CarId{7}), 1}};
  for (const FleetMark& mark : {FleetMark(kTheirs), FleetMark()}) {
    fs::remove(backup_);
    ASSERT_TRUE(write_backup(backup_, [&](const RowSink& take) { return take(standing); }, {}, {mark}));
    ASSERT_TRUE(restore_backup(backup_, relay_, {.fleet = kOurs, .of_this_fleet = true}));
    EXPECT_THAT(rows_in(*OpenStore(relay_)), testing::IsEmpty());
  }
  ASSERT_TRUE(restore_backup(backup_, relay_, {.fleet = kOurs}));
  EXPECT_EQ(rows_in(*OpenStore(relay_)), standing);
}

TEST_F(FleetMarks, NoWordLetsAnotherFleetsArchiveChangeAClosedDay) {
  const Day closed{std::chrono::year{2027} / 1 / 10};
  const auto decided = [&](Ballot ballot) {
    return std::vector{ballot_row(200, ballot, CloseStage::kDecided, {closed, ballot})};
  };
  OpenStore(relay_).run({.kind = StoreJob::Kind::kCopy, .rows = decided(kFirstKeepingBallot)});
  ASSERT_TRUE(write_backup(
      backup_, [&](const RowSink& take) { return take(decided(kFirstKeepingBallot + 1)); }, {}, {kTheirs}));
  EXPECT_THAT(refusal(restore_backup(backup_, relay_, {.fleet = kOurs, .of_this_fleet = true})),
              HasSubstr("another statement of 2027-01-10"));
  EXPECT_EQ(rows_in(*OpenStore(relay_)), decided(kFirstKeepingBallot));
}

class KnownBugOfFleetMarks : public FleetMarks {};

// No bit of such a file depends on its fleet's keys.
TEST_F(KnownBugOfFleetMarks, AnotherFleetsFileOfAnEarlierReleaseIsRefusedWithoutItsCity) {
  take_released(VERSION_6_FILES);
  fs::remove(relay_ / "city-in-use.toml");
  known_bug([&] { EXPECT_THAT(start(kOurs), HasSubstr("another fleet's ledger")); });
}

TEST_F(FleetMarks, ARestoreOfItsOwnShardsHeedsTheFoldersEpochs) {
  back_up({});
  EXPECT_EQ(restore_backup(backup_, relay_, {.only = ShardSet(6)}).value().shards, 2);
  take_released(VERSION_6_FILES);
  fs::remove(relay_ / "city-in-use.toml");
  EXPECT_EQ(restore_backup(backup_, relay_, {.only = ShardSet(6)}).value().rows, 200);
}

}  // namespace
}  // namespace sidelink::ledger
