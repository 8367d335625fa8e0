// Closing, backups and bills after more was lost than the ledger covers: a day that is closed twice, a
// statement that has yet to arrive, and the periods that a loss puts in doubt.
#include <sys/resource.h>

#include <csignal>

#include "ledger/city_steps.h"
#include "ledger/closing_city.h"
#include "ledger/open_store.h"
#include "ledger/sqlite/archives.h"
#include "ledger/sqlite/close.h"
#include "ledger/sqlite/database.h"
#include "ledger/sqlite/folder.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class Restoring : public Closing {
 protected:
  using Rows = absl::btree_map<RowKey, Row>;

  void close_now(int number) {
    city_.wall += 1s;
    ASSERT_TRUE(
        close_days(layout_, kShard, std::array{day(number)}, city_.entropy, city_.ask(), city_.wall).value());
    city_.run_for(25s);
  }
  Rows rows() { return city_.nodes[site(0)].disk.totals; }
  void restore(SiteId id, const Rows& backup) {
    city_.stop(id);
    for (const auto& [key, row] : backup)
      merge(city_.nodes[id].disk.totals.try_emplace(key, row).first->second, row);
    ASSERT_TRUE(city_.start(id));
    ASSERT_TRUE(comes_up(city_, 5s));
  }
  void restore_everywhere(const Rows& backup) {
    for (const SiteId id : first_sites(5)) restore(id, backup);
    city_.run_for(25s);
  }
  Doubts doubts(int first, int last) {
    return read_doubts(layout_, {day(first), day(last), kCar}, city_.ask()).value();
  }
  static std::string names_the_other_statement(int on, std::string_view bytes) {
    return fmt::format(
        "{} was closed twice. These are the figures of the later statement, and the earlier one has {}",
        to_string(day(on)), bytes);
  }
  void name_the_day(int last, std::optional<Day> instead_of = {}) {
    ASSERT_TRUE(name_last_day(layout_, kShard, day(last), instead_of, city_.ask()).value());
  }
  Connect connect() {
    return [this] {
      return [this](SiteId home, const Question& question) {
        const std::scoped_lock lock(mutex_);
        return city_.ask()(home, question);
      };
    };
  }
  void back_up(const char* name, const Filter& filter = {}) {
    const auto read = [&](const RowSink& take) { return read_sections(layout_, filter, city_.ask(), take); };
    ASSERT_TRUE(write_backup(folder_ / name, read, filter));
  }
  Doubts doubts_in(const char* name, const Filter& filter) {
    return read_doubts(lone_layout(), narrow_to_backup(folder_ / name, filter).value(),
                       open_backup(folder_ / name).value())
        .value();
  }

  const ScratchFolder folder_;
  std::mutex mutex_;
};

TEST_F(Restoring, ADayThatIsClosedTwiceKeepsItsLastStatementAndBillsTheOthersBytesOnce) {
  for (int on = 0; on < 16; on += 2) {  // each draws other ballots
    save({count(on, Side::kCar, 50, 0)});
    city_.run_for(1s);
    const Rows backup = rows();
    save({count(on, Side::kCar, 100, 0), count(on, Side::kCar, 7, 0, 2)});
    close_now(on);
    const Rows archive = rows();
    lose_every_disk_and_restore(city_, backup);
    close_now(on);
    restore_everywhere(archive);
    EXPECT_EQ(total(on, on).billed.up, 50);
    EXPECT_EQ(total(on + 1, on + 1).adjustment, 57);
    EXPECT_EQ(rows_held(Section::kLegs, on), 10);
    close_now(on + 1);
    save({count(on, Side::kCar, 100, 0)});
    EXPECT_EQ(total(0, 99).billed.up, 107 * (on / 2 + 1));
    EXPECT_EQ(sum_of(lines(0, 99, {}).value()), total(0, 99));
    EXPECT_EQ(doubts(on, 99).warning(), names_the_other_statement(on, "57 bytes more"));
    EXPECT_EQ(doubts(on + 1, 99).warning(), "");
  }
}

// The first history has 100 bytes in day 0, and 20 more as an adjustment in day 1.
class TwoHistories : public Restoring {
 protected:
  void close_again_with(uint64_t bytes) {
    const Rows backup = rows();
    save({count(0, Side::kCar, 100, 0)});
    close_now(0);
    save({count(0, Side::kCar, 120, 0)});
    close_now(1);
    const Rows archives = rows();
    lose_every_disk_and_restore(city_, backup);
    save({count(0, Side::kCar, bytes, 0)});
    close_now(0);
    restore_everywhere(archives);
  }
};

TEST_F(TwoHistories, AnAdjustmentToTheRivalHidesNothing) {
  close_again_with(50);
  EXPECT_EQ(total(2, 2).adjustment, 50);
  close_now(2);
  EXPECT_EQ(total(0, 99).billed.up, 120);
  EXPECT_EQ(doubts(0, 99).warning(), names_the_other_statement(0, "50 bytes more"));
  EXPECT_EQ(doubts(1, 99).warning(), "");
  back_up("period.db", {day(0), day(0)});
  EXPECT_EQ(doubts_in("period.db", {}).warning(), doubts(0, 0).warning());
}

TEST_F(TwoHistories, TwoStatementsWithTheSameBytesRaiseNoDoubt) {
  close_again_with(100);
  EXPECT_EQ(doubts(0, 99).warning(), "");
  back_up("period.db", {day(0), day(0)});
  EXPECT_EQ(doubts_in("period.db", {}).warning(), "");
}

TEST_F(TwoHistories, AnAdjustmentThatRepeatsBytesPutsItsOwnDayInDoubt) {
  close_again_with(110);
  EXPECT_THAT(doubts(1, 1).warning(), HasSubstr("the bill of car 7 is too high"));
  EXPECT_EQ(doubts(0, 0).warning(), names_the_other_statement(0, "10 bytes fewer"));
  EXPECT_EQ(doubts(2, 99).warning(), "");

  back_up("period.db", {day(1), day(5)});
  const Filter filter = narrow_to_backup(folder_ / "period.db", {}).value();
  EXPECT_EQ(read_doubts(lone_layout(), filter, open_backup(folder_ / "period.db").value()).value().warning(),
            doubts(1, 5).warning());
}

TEST_F(Restoring, AnAdjustmentThatRepeatsBytesIsFoundThoughTheFirstStatementLacksTheCarOrIsLost) {
  close_now(0);
  save({count(0, Side::kCar, 100, 0)});
  close_now(1);
  const Rows archives = rows();
  Rows second_archive = archives;
  absl::erase_if(second_archive, [](const auto& row) {
    return row.first.section() == Section::kBallots && day_of_ballot(row.second) == day(0);
  });
  lose_every_disk_and_restore(city_, {});
  save({count(0, Side::kCar, 100, 0)});
  close_now(0);
  for (const Rows& restored : {second_archive, archives}) {
    restore_everywhere(restored);
    EXPECT_THAT(doubts(0, 9).warning(), HasSubstr("the bill of car 7 is too high"));
  }
}

TEST_F(Restoring, AnAdjustmentWhoseOwnDayIsOpenAgainIsInDoubtUntilThatIsRestored) {
  close_now(0);
  save({count(0, Side::kCar, 100, 0)});
  close_now(1);
  const Rows archives = rows();
  Rows second_archive = archives;
  absl::erase_if(second_archive, [](const auto& row) {
    return row.first.section() == Section::kBallots && day_of_ballot(row.second) == day(0);
  });
  lose_every_disk_and_restore(city_, second_archive);
  save({count(0, Side::kCar, 100, 0)});
  ASSERT_EQ(total(0, 9).billed.up, 200);
  EXPECT_THAT(doubts(0, 9).warning(), HasSubstr("the bill of car 7 may be too high"));
  restore_everywhere(archives);
  EXPECT_EQ(total(0, 9).billed.up, 100);
  EXPECT_EQ(doubts(0, 9).warning(), "");
}

TEST_F(Restoring, BytesThatASumOfAnEarlierReleaseMayHideAreInDoubtBeforeAndAfterTheirClose) {
  const BillLine by_tally{.stream = make_stream_id(day(0), 0), .site = kNoSite, .billed = {300, 0}};
  std::vector<Row> old = pack(kCar, statement_id(day(1), 1), {}, {{by_tally}});
  for (const int on : {0, 1}) old.push_back(ballot_row(kShard, 1, CloseStage::kDecided, {day(on), 1}));
  normalize(old);
  ASSERT_TRUE(write_rows(layout_, kShard, old, city_.ask()));
  EXPECT_EQ(doubts(0, 9).warning(), "");
  save({count(0, Side::kCar, 500, 0)});
  for (const bool closed : {false, true}) {
    if (closed) close_now(2);
    EXPECT_EQ(total(2, 2).adjustment, 200);
    EXPECT_THAT(doubts(2, 2).warning(), HasSubstr("the bill of car 7 may be short")) << closed;
    EXPECT_EQ(doubts(0, 1).warning() + doubts(3, 9).warning(), "");
  }
}

TEST_F(Restoring, DaysThatAreClosedOutOfOrderAreInNoDoubt) {
  save({count(0, Side::kCar, 100, 0), count(-21'000, Side::kCar, 5, 0)});
  for (const int on : {1, 0, 3, 2}) {
    close_now(on);
    save({count(0, Side::kCar, 200 + city_.wall.time_since_epoch().count() % 100, 0)});
    EXPECT_EQ(doubts(0, 9).warning(), "");
  }
}

TEST_F(Restoring, AShardThatHasABallotWithoutItsStatementIsUnsureAndClosesNothingTwice) {
  save({count(0, Side::kCar, 50, 0)});
  city_.run_for(1s);
  const Rows backup = rows();
  close_now(0);
  const Rows archive = rows();
  lose_every_disk_and_restore(city_, backup);
  const SiteId asked_first = layout_.homes(kShard)[kShard % 5];
  restore(asked_first, archive);
  ASSERT_TRUE(lines(5, 5));  // this writes the ballot back
  city_.stop(asked_first);
  for (const int on : {0, 1})
    EXPECT_THAT(lines(on, on).error().message, HasSubstr("part of its statement is missing"));
  EXPECT_FALSE(close_days(layout_, kShard, std::array{day(1)}, city_.entropy, city_.ask()));
  ASSERT_TRUE(city_.start(asked_first) && comes_up(city_, 5s));
  close_now(1);
  EXPECT_EQ(total(0, 9).billed.up, 50);
}

TEST_F(Restoring, NothingIsClosedOrSureWhileAnArchiveHasWhatTheLedgerLacks) {
  save({count(0, Side::kCar, 50, 0)});
  city_.run_for(1s);
  const Rows backup = rows();
  save({count(0, Side::kCar, 60, 0)});
  ASSERT_TRUE(close_and_archive(layout_, day(0), day(1), folder_ / "month.db", connect()));
  city_.run_for(25s);
  const Rows archive = rows();
  lose_every_disk_and_restore(city_, backup);
  for (const int on : {0, 2}) {
    EXPECT_THAT(close_and_archive(layout_, day(on), day(on), folder_ / "day.db", connect()).error().message,
                HasSubstr("month.db has a statement of 2027-07-01 that the relays lack"));
  }
  EXPECT_EQ(rows_held(Section::kBallots, -21'000), 0);
  EXPECT_FALSE(check_against_archives(layout_, {day(0), day(0), kCar}, folder_.path(), city_.ask(), 1));
  EXPECT_TRUE(check_against_archives(layout_, {.car = CarId{8}}, folder_.path(), city_.ask(), 1));
  EXPECT_TRUE(check_against_archives(layout_, {day(-9), day(-1)}, folder_.path(), city_.ask(), 1));
  restore_everywhere(archive);
  EXPECT_TRUE(close_and_archive(layout_, day(2), day(2), folder_ / "day.db", connect()));
}

TEST_F(Restoring, AnArchiveWithAnAdjustmentIsSureByItselfAndOnlyOfItsOwnDays) {
  save({count(0, Side::kCar, 50, 0)});
  close_now(0);
  save({count(0, Side::kCar, 60, 0), count(1, Side::kCar, 5, 0)});
  ASSERT_TRUE(close_and_archive(layout_, day(1), day(1), folder_ / "day.db", connect()));
  EXPECT_EQ(doubts_in("day.db", {}).warning(), "");
  EXPECT_EQ(bill_from_backup(folder_ / "day.db", {}, {}).value(), lines(1, 1, {}).value());
  for (const Filter& other : {Filter{day(0), day(0)}, Filter{day(0), day(1)}, Filter{day(1), day(2)},
                              Filter{.day_first = day(0)}, Filter{.day_last = day(2)}}) {
    const auto bill = bill_from_backup(folder_ / "day.db", other, {});
    EXPECT_THAT(bill ? "a bill" : bill.error().message, HasSubstr("holds only the days"));
  }
}

TEST_F(Restoring, ADayThatWasClosedAgainElsewhereIsArchivedBesideItsFirstArchive) {
  save({count(0, Side::kCar, 100, 0)});
  ASSERT_TRUE(close_and_archive(layout_, day(0), day(0), folder_ / "day.db", connect(), day(1)));
  lose_every_disk_and_restore(city_, {});
  save({count(0, Side::kCar, 50, 0)});
  city_.wall = day(2);
  ASSERT_TRUE(for_each_shard({}, 1, [&](Shard shard) {
    return close_days(layout_, shard, std::array{day(0)}, city_.entropy, city_.ask(), day(2)).map([](bool) {
    });
  }));
  const ScratchFolder relay;
  ASSERT_TRUE(restore_all(folder_ / "day.db", relay.path()));
  for (const Row& row : rows_in(*OpenStore(relay.path())))
    ASSERT_TRUE(write_rows(layout_, row.key.shard(), {&row, 1}, city_.ask()));

  ASSERT_TRUE(close_and_archive(layout_, day(0), day(0), folder_ / "day.db", connect(), day(2)));
  std::vector<uint64_t> archived;
  for (const std::filesystem::path& file : files_in(folder_.path()))
    archived.push_back(sum_of(bill_from_backup(file, {}, {}).value()).billed.up);
  EXPECT_THAT(archived, testing::ElementsAre(50, 100));
}

TEST_F(Restoring, ALossTouchesOnlyTheDaysThatWereOpenAndHadBegun) {
  save({count(-3, Side::kCar, 1, 0), count(-1, Side::kCar, 2, 0)});
  close_now(-3);
  close_now(0);  // early, so that late entries are due in day 1
  city_.wall += 1s;
  for (const size_t i : {0, 1, 2}) restart_empty(city_, site(i));
  ASSERT_TRUE(comes_up(city_, 5s));
  city_.run_for(45s);
  city_.wall += 1s;
  close_now(-1);
  name_the_day(0);
  for (const int on : {-2, -1, 1}) EXPECT_THAT(doubts(on, on).losses, Not(IsEmpty())) << on;
  for (const int on : {-3, 0, 2}) EXPECT_THAT(doubts(on, on).losses, IsEmpty()) << on;
  EXPECT_THAT(doubts(-3, 9).warning(), HasSubstr("(site 0, site 1, site 2)"));
}

TEST_F(Restoring, ALossIsNotHiddenThoughEveryHomeRestartsWithASlowClock) {
  city_.run_for(1s);
  for (const size_t i : {3, 4}) cut_off(city_, site(i), true);
  city_.wall = day(1);
  save({count(1, Side::kCar, 100, 0)});
  city_.wall = day(-3);
  for (const size_t i : {0, 1, 2}) restart_empty(city_, site(i));
  for (const size_t i : {3, 4}) ASSERT_TRUE(city_.start(site(i)));
  city_.links.clear();
  city_.run_for(45s);
  EXPECT_THAT(doubts(1, 1).losses, Not(IsEmpty()));
}

TEST_F(Restoring, OneWrongClockNeitherHidesALossNorStretchesIt) {
  for (const int wrong_by : {-3, 200}) {
    lose_every_disk_and_restore(city_, {});
    city_.run_for(1s);
    for (const size_t i : {0, 1, 2}) restart_empty(city_, site(i));
    city_.nodes[site(0)].replica->set_clock([&](Instant) { return WallTime{day(wrong_by)}; });
    ASSERT_TRUE(comes_up(city_, 5s));
    EXPECT_THAT(doubts(0, 0).losses, Not(IsEmpty()));
    city_.run_for(45s);
    EXPECT_THAT(doubts(0, 0).losses, Not(IsEmpty()));
    name_the_day(0);
    EXPECT_THAT(doubts(1, 999).losses, IsEmpty());
  }
}

TEST(PutBackDisks, AreFoundOutByARelayThatIsNoHomeOfTheirShardHoweverLate) {
  for (const Duration late : {0s, 30s}) {
    ModelCity city(7, 1);
    const Layout layout(first_sites(7));
    ASSERT_TRUE(comes_up(city));
    std::map<SiteId, MemoryDisk> copies;
    for (const SiteId home : layout.homes(kShard)) copies[home] = city.nodes[home].disk;
    ASSERT_TRUE(saves(city, site(0), {count(0, Side::kCar, 100, 0)}));
    city.run_for(2s);
    for (const auto& [home, copy] : copies) city.stop(home);
    city.run_for(1s);
    for (const SiteId id : first_sites(7)) {
      if (!copies.contains(id)) cut_off(city, id, true);
    }
    for (const auto& [home, copy] : copies) {
      city.nodes[home].disk = copy;
      ASSERT_TRUE(city.start(home));
    }
    city.run_for(late);
    city.links.clear();
    city.run_for(5s);
    ASSERT_TRUE(city.all_ready());
    EXPECT_THAT(read_doubts(layout, {.car = kCar}, city.ask()).value().losses, Not(IsEmpty()));
  }
}

TEST(Manifests, TheEarliestTimeByWhichAStatementWasMadeCounts) {
  const auto made = [](WallTime time) {
    return ballot_row(kShard, 1, CloseStage::kDecided, {day(0), 1, Manifest{5, time}});
  };
  Row row = made(day(9));
  merge(row, made(day(1)));
  merge(row, made(day(5)));
  EXPECT_EQ(ClosedDays({&row, 1}).state(day(0)).manifest, (Manifest{5, day(1)}));
}

TEST_F(Restoring, AnArchiveFromBeforeALossEndsTheDoubtAboutItsDay) {
  save({count(0, Side::kCar, 50, 0)});
  for (const size_t i : {3, 4}) city_.stop(site(i));
  close_now(0);
  const Rows archive = rows();
  city_.wall += 1s;
  for (const size_t i : {0, 1, 2}) restart_empty(city_, site(i));
  for (const size_t i : {3, 4}) ASSERT_TRUE(city_.start(site(i)));
  ASSERT_TRUE(comes_up(city_, 5s));
  EXPECT_THAT(doubts(0, 0).losses, Not(IsEmpty()));
  restore(site(0), archive);
  city_.run_for(45s);
  EXPECT_THAT(doubts(0, 0).losses, IsEmpty());
  EXPECT_EQ(total(0, 0).billed.up, 50);
}

TEST_F(Restoring, ALossWithoutADateTouchesEveryDayUntilItsLastIsNamed) {
  const Row of_an_earlier_release{marked_key(kShard, Section::kLosses, {.number = 2}), 1};
  ASSERT_TRUE(write_rows(layout_, kShard, std::array{of_an_earlier_release}, city_.ask()));
  EXPECT_THAT(doubts(9, 9).losses, Not(IsEmpty()));
  city_.run_for(25s);
  EXPECT_THAT(doubts(9, 9).warning(), HasSubstr("ledger doubt --until"));
  name_the_day(0);
  EXPECT_THAT(doubts(9, 9).losses, IsEmpty());
  EXPECT_THAT(doubts(0, 0).warning(), HasSubstr("covers (site 2)"));
}

TEST_F(Restoring, ADayThatOnlySomeShardsHaveClosedIsHalfClosed) {
  close_now(0);
  EXPECT_EQ(read_doubts(layout_, {}, city_.ask()).value().half_closed, day(0));
  EXPECT_EQ(read_doubts(layout_, {day(1)}, city_.ask()).value().half_closed, std::nullopt);
  ASSERT_TRUE(close_and_archive(layout_, day(0), day(0), folder_ / "day.db", connect()));
  EXPECT_EQ(read_doubts(layout_, {}, city_.ask()).value().half_closed, std::nullopt);
}

TEST_F(Restoring, APeriodsBackupHasItsAdjustmentsForReadingAndForRestoring) {
  save({count(0, Side::kCar, 100, 0)});
  ASSERT_TRUE(close_and_archive(layout_, day(0), day(1), folder_ / "before.db", connect()));
  save({count(0, Side::kCar, 130, 0), count(-21'000, Side::kCar, 5, 0), count(3, Side::kCar, 1000, 0)});
  back_up("period.db", {day(2), day(4)});
  ASSERT_EQ(total(2, 4).adjustment, 35);
  for (const Grouping& by : {kBySite, Grouping{}}) {
    EXPECT_EQ(bill_from_backup(folder_ / "period.db", {}, by).value(), lines(2, 4, by).value());
    EXPECT_EQ(bill_from_backup(folder_ / "period.db", {day(3), day(3)}, by).value(), lines(3, 3, by).value());
  }
  EXPECT_THAT(bill_from_backup(folder_ / "period.db", {day(0), day(1)}, {}).error().message,
              HasSubstr("holds only"));
  for (const char* name : {"period.db", "before.db"})
    ASSERT_TRUE(restore_all(folder_ / name, folder_ / "relay"));
  EXPECT_EQ(bill_from_backup(folder_ / "relay/ledger.db", {}, kBySite).value(), lines(0, 9).value());
}

TEST_F(Restoring, ACopyOfTheDayAfterOneThatWasClosedEarlyHasTheDoubtOfALoss) {
  close_now(0);
  city_.wall += 1s;
  for (const size_t i : {0, 1, 2}) restart_empty(city_, site(i));
  ASSERT_TRUE(comes_up(city_, 5s));
  city_.run_for(45s);
  name_the_day(0);
  back_up("period.db", {day(1), day(5)});
  std::filesystem::create_directory(folder_ / "archive");
  ASSERT_TRUE(close_and_archive(layout_, day(1), day(5), folder_ / "archive/day.db", connect(), day(2)));
  for (const char* name : {"period.db", "archive/day.db"}) {
    EXPECT_THAT(doubts_in(name, {day(1), day(1), kCar}).losses, Not(IsEmpty())) << name;
    EXPECT_THAT(doubts_in(name, {day(2), day(5), kCar}).losses, IsEmpty()) << name;
  }
}

TEST_F(Restoring, ADayThatIsClosedAfterALossStaysInDoubtWhateverTheClosersClock) {
  city_.wall = day(500);
  close_now(0);
  ASSERT_TRUE(write_rows(layout_, kShard, std::array{emptied_row(kShard, site(2), 1)}, city_.ask()));
  city_.wall = day(-500);
  for (const int on : {1, 3}) close_now(on);
  name_the_day(2);
  for (const int on : {2, 4, 5}) close_now(on);
  for (const int on : {1, 2}) EXPECT_THAT(doubts(on, on).losses, Not(IsEmpty())) << on;
  for (const int on : {0, 3, 4, 5}) EXPECT_THAT(doubts(on, on).losses, IsEmpty()) << on;

  name_the_day(4, day(2));
  for (const int on : {3, 4}) EXPECT_THAT(doubts(on, on).losses, Not(IsEmpty())) << on;
  EXPECT_THAT(doubts(5, 999).losses, IsEmpty());
}

TEST_F(Restoring, TheLastDayOfOneLossIsNotThatOfTheNext) {
  for (const int on : {1, 5}) {
    ASSERT_TRUE(write_rows(layout_, kShard, std::array{emptied_row(kShard, site(2), on)}, city_.ask()));
    EXPECT_THAT(doubts(on + 1, 999).losses, testing::SizeIs(1));
    name_the_day(on);
    EXPECT_THAT(doubts(on, on).losses, testing::SizeIs(1));
    EXPECT_THAT(doubts(on + 1, 999).losses, IsEmpty());
  }
}

TEST_F(Restoring, ABackupThatOverlapsACloseHasThatDayOpen) {
  save({count(0, Side::kCar, 100, 0)});
  ASSERT_TRUE(write_rows(layout_, kShard,
                         std::array{ballot_row(kShard, kFirstKeepingBallot, CloseStage::kPrepared, {day(0)})},
                         city_.ask()));
  back_up("all.db");
  EXPECT_EQ(sum_of(bill_from_backup(folder_ / "all.db", {}, {}).value()).open, 100);
}

TEST_F(Restoring, ABackupWhoseIndexOfDaysIsDamagedIsRefused) {
  save({count(0, Side::kCar, 100, 0)});
  back_up("all.db");
  Database(folder_ / "all.db", Database::Access::kWrite, {})
      .execute("UPDATE day_digests SET key = x'000001'");
  EXPECT_THAT(bill_from_backup(folder_ / "all.db", {.car = kCar}, {}).error().message,
              HasSubstr("a day's entries do not match"));
}

TEST_F(Restoring, AFolderIsOnlyForTheSiteThatItWasRestoredFor) {
  back_up("all.db");
  ASSERT_TRUE(restore_backup(folder_ / "all.db", folder_ / "relay", {site(0)}));
  EXPECT_THAT(restore_backup(folder_ / "all.db", folder_ / "relay", {site(1)}).error().message,
              HasSubstr("the folder of site 0"));
  OpenStore store(folder_ / "relay");
  EXPECT_THAT(Replica::start(site(1), Plan(layout_.sites()), *store, city_.entropy).error().message,
              HasSubstr("restored for site 0"));
  EXPECT_TRUE(Replica::start(site(0), Plan(layout_.sites()), *store, city_.entropy));
}

TEST_F(Restoring, WhatIsSoundInADamagedFileOutlastsRestoresThatRunOutOfRoom) {
  const Row damaged = to_row(entry_of(77, 0x123456));
  ASSERT_TRUE(write_backup(folder_ / "all.db", [&](const RowSink& take) { return take({damaged}); }));
  std::vector<Row> rows = some_rows(5000, 99);
  rows.push_back(damaged);
  normalize(rows);
  OpenStore(folder_ / "relay").run({.kind = StoreJob::Kind::kCopy, .rows = rows});
  flip_a_total(folder_ / "relay/ledger.db");
  rlimit room{};
  getrlimit(RLIMIT_FSIZE, &room);
  std::signal(SIGXFSZ, SIG_IGN);
  const rlimit little{100'000, room.rlim_max};
  setrlimit(RLIMIT_FSIZE, &little);
  const bool restored = restore_all(folder_ / "all.db", folder_ / "relay").has_value();
  setrlimit(RLIMIT_FSIZE, &room);
  ASSERT_FALSE(restored);
  ASSERT_TRUE(restore_all(folder_ / "all.db", folder_ / "relay"));
  EXPECT_TRUE(rows_in(*OpenStore(folder_ / "relay")) == rows);
}

TEST_F(Restoring, DamageThatOnlyAWriteWouldMeetIsMendedToo) {
  constexpr size_t kPageBytes = 4096;
  back_up("all.db");
  const std::filesystem::path file = folder_ / "relay/ledger.db";
  OpenStore(folder_ / "relay").run({.kind = StoreJob::Kind::kCopy, .rows = some_rows(40)});
  const size_t page = Database(file, Database::Access::kRead, {})
                          .value_of("SELECT rootpage FROM sqlite_schema WHERE name = 'car_digests'");
  overwrite(file, (page - 1) * kPageBytes + 1, "\x80");  // where its first free block lies
  EXPECT_TRUE(restore_all(folder_ / "all.db", folder_ / "relay").value().set_aside);
  EXPECT_EQ(rows_in(*OpenStore(folder_ / "relay")), some_rows(40));
}

TEST_F(Restoring, ADamagedFileIsSetAsideAndWhatIsSoundInItIsKept) {
  const Row damaged = to_row(entry_of(1, 0x123456));
  const Row since_the_backup = to_row(entry_of(2, 99));
  ASSERT_TRUE(write_backup(folder_ / "all.db", [&](const RowSink& take) { return take({damaged}); }));
  OpenStore(folder_ / "relay").run({.kind = StoreJob::Kind::kCopy, .rows = {damaged, since_the_backup}});
  flip_a_total(folder_ / "relay/ledger.db");
  EXPECT_EQ(restore_all(folder_ / "all.db", folder_ / "relay").value().set_aside,
            folder_ / "relay/damaged-1.db");
  EXPECT_THAT(rows_in(*OpenStore(folder_ / "relay")),
              testing::UnorderedElementsAre(damaged, since_the_backup));
}

TEST_F(Restoring, OtherCarsEntriesInADamagedBlockAreKept) {
  const Row damaged = to_row(entry_of(1, 0x123456));
  ASSERT_TRUE(write_backup(folder_ / "all.db", [&](const RowSink& take) { return take({damaged}); }));
  std::vector<Row> rows{damaged};
  for (uint32_t car = 2; rows.size() < 10; ++car) {
    if (shard_of(CarId{car}) == damaged.key.shard()) rows.push_back(to_row(entry_of(car, 99)));
  }
  OpenStore(folder_ / "relay").run({.kind = StoreJob::Kind::kCopy, .rows = rows});
  flip_a_total(folder_ / "relay/ledger.db");
  EXPECT_TRUE(restore_all(folder_ / "all.db", folder_ / "relay").value().set_aside);
  EXPECT_EQ(rows_in(*OpenStore(folder_ / "relay")), rows);
}

}  // namespace
}  // namespace sidelink::ledger
