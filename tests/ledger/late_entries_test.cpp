// What is acknowledged is billed once, however late it comes and whatever date it bears.
#include "ledger/closing_city.h"
#include "ledger/packing.h"

namespace sidelink::ledger {
namespace {

using testing::HasSubstr;

constexpr int kDay1970 = -21'000;
constexpr int kUndated = 0xffff - 21'000;

EntryKey leg(int on, Side side, uint64_t stream, size_t at = 0, uint64_t writer = 1) {
  return {kCar, make_stream_id(day(on), stream << 16), site(at), side, WriterId{writer}};
}

struct Late : Closing {
  Traffic billed() { return sum_of(read_bill(layout_, {.car = kCar}, kBySite, city_.ask()).value()).billed; }

  // Neither a close nor a repeat may change what is billed.
  void expect_billed_once(const Traffic& expected, const std::vector<LedgerEntry>& entries, int next_open) {
    for (int round = 0; round < 3; ++round) {
      save(entries);
      EXPECT_EQ(billed(), expected);
      close(next_open + 10 * round, next_open + 10 * round + 9);
      EXPECT_EQ(billed(), expected);
      EXPECT_EQ(rows_held(Section::kEntries, (day_of(entries.front().key.stream) - day(0)).count()), 0);
    }
  }

  // Both ends' counts of a leg of day 0 on which some datagrams were lost each way. It is billed {1000,
  // 1000}.
  std::vector<LedgerEntry> lossy_leg(uint64_t stream, size_t at = 0, uint64_t run = 1) {
    return {writers.add(leg(0, Side::kCar, stream, at, run), 1000, 700, 30),
            writers.add(leg(0, Side::kRelay, stream, at), 700, 1000)};
  }

  // Run 1 has such a leg, and has sealed it. So day 0 keeps no details of that leg, whatever else it has.
  void roll_up_beside_a_finished_leg() {
    save(lossy_leg(9));
    save({seal(0)});
    close(0, 30);
    for (const Row& row : read_entries_kept()) EXPECT_NE(to_entry_key(row.key), leg(0, Side::kCar, 9));
  }

  std::vector<Row> read_entries_kept() const {
    std::vector<Row> entries;
    for (const auto& [key, row] : city_.nodes.at(site(0)).disk.totals) {
      if (key.section() == Section::kDetails || key.section() == Section::kLastingDetails)
        std::ranges::move(unpack_entries(row), std::back_inserter(entries));
    }
    return entries;
  }

  Writers writers;
};

TEST_F(Late, DetailsGoOnlyOnceTheyAreArchivedAndAWeekIsClosed) {
  save({count(0, Side::kCar, 10, 0), seal(0)});
  close(0, 6);
  close(7, 7, false);
  EXPECT_EQ(lines(0, 0, {}).value().size(), 1);
  close(7, 7);
  EXPECT_THAT(read_entries_kept(), testing::IsEmpty());
  EXPECT_THAT(lines(0, 0, {}).error().message, HasSubstr("2027-07-01 is rolled up"));
}

TEST_F(Late, ARunThatHasNotSealedItsDayKeepsItsStreamsForGood) {
  save(lossy_leg(1));
  close(0, 30);
  const LedgerEntry backlog = writers.add(leg(0, Side::kCar, 1), 500, 400, 60);
  save({backlog, seal(0)});
  const std::vector<BillLine> due = lines(31, 31, {}).value();
  ASSERT_EQ(due.size(), 1);
  EXPECT_EQ(std::tuple(due[0].stream, due[0].site, due[0].adjustment, due[0].video.due),
            std::tuple(backlog.key.stream, site(0), 600, 60));
  expect_billed_once({1500, 1100}, {backlog, seal(0)}, 31);
}

TEST_F(Late, ADiskThatHoldsMoreThanItsSealSaidIsBilledByItsTally) {
  std::vector<LedgerEntry> backlog;
  save({writers.add(leg(0, Side::kCar, 1), 500, 0), writers.add(leg(0, Side::kRelay, 1), 400, 90), seal(0)});
  for (uint64_t stream = 1; stream <= 40; ++stream)
    backlog.push_back(writers.add(leg(0, Side::kCar, stream, (stream - 1) % 3), 2000, 0));
  close(0, 30);
  ASSERT_THAT(read_entries_kept(), testing::IsEmpty());
  save(backlog);
  const std::vector<BillLine> due = lines(31, 31, {}).value();
  ASSERT_EQ(due.size(), 1);
  EXPECT_EQ(std::tuple(due[0].site, due[0].adjustment, due[0].by_cars.up),
            std::tuple(kNoSite, 80'000, 80'000));
  expect_billed_once({80'500, 90}, backlog, 31);
}

TEST_F(Late, TheLastProbesOfAKilledReceiverHideNothingOfAnotherDrive) {
  save({writers.add(leg(0, Side::kCar, 1), 100, 0), writers.add(leg(0, Side::kRelay, 1), 278, 0)});
  save(lossy_leg(2, 0, 2));
  roll_up_beside_a_finished_leg();
  expect_billed_once(
      {2778, 2000},
      {writers.add(leg(0, Side::kCar, 2, 0, 2), 200, 0), writers.add(leg(0, Side::kCar, 3, 0, 3), 300, 0)},
      31);
}

TEST_F(Late, LostDatagramsHideNothingOfALegWhoseSenderLostItsCounts) {
  save(lossy_leg(2, 0, 2));
  roll_up_beside_a_finished_leg();
  LedgerEntry cars_copy{leg(0, Side::kRelay, 2), 0, 1150, {}, {kOwnTally}};
  expect_billed_once({2080, 2150},
                     {writers.add(leg(0, Side::kCar, 2, 0, 2), 0, 150, 45), cars_copy,
                      writers.add(leg(0, Side::kRelay, 3), 80, 0)},
                     31);
  EXPECT_EQ(total(0, 99).video.due, 105);
}

TEST_F(Late, CountsThatARelayLostHideNoneOfItsLateOnes) {
  save({writers.add(leg(0, Side::kCar, 1, 1), 10, 5000)});
  save(lossy_leg(2, 1));
  roll_up_beside_a_finished_leg();
  expect_billed_once({2010, 7700}, {writers.add(leg(0, Side::kRelay, 2, 1), 0, 700)}, 31);
}

TEST_F(Late, ARelayAddsToAFinishedLegTheDownlinksThatItsCarNeverHeardOf) {
  roll_up_beside_a_finished_leg();
  expect_billed_once({1000, 1250}, {writers.add(leg(0, Side::kRelay, 9), 200, 250)}, 31);
}

TEST_F(Late, ARunThatRejoinedAFinishedLegAddsOnlyWhatItsRelayDidNotCount) {
  save({writers.add(leg(0, Side::kRelay, 1), 178, 0)});
  save(lossy_leg(9));
  save({seal(0)});
  close(0, 3);
  save({writers.add(leg(0, Side::kRelay, 9), 400, 200)});
  close(4, 30);
  EXPECT_EQ(billed(), (Traffic{1278, 1200}));
  expect_billed_once({1678, 1200}, {writers.add(leg(0, Side::kCar, 9, 0, 2), 500, 200)}, 31);
}

TEST_F(Late, ATallyThatComesBeforeItsEntryBillsNothingTwice) {
  save({writers.add(leg(0, Side::kRelay, 1, 0), 178, 0)});
  roll_up_beside_a_finished_leg();
  const std::vector slow{writers.add(leg(0, Side::kCar, 1, 0, 2), 178, 0),
                         writers.add(leg(0, Side::kCar, 2, 0, 2), 500, 0)};
  expect_billed_once({1728, 1000}, {writers.add(leg(0, Side::kCar, 3, 0, 2), 50, 0)}, 31);
  expect_billed_once({1728, 1000}, slow, 61);
}

TEST_F(Late, ARelayThatIsBackAfterAMonthAddsOnlyWhatItsCarDidNotCount) {
  LedgerEntry cars_copy = count(0, Side::kRelay, 0, 850);
  cars_copy.tally = {kOwnTally};
  save({count(0, Side::kCar, 1000, 800), cars_copy});
  close(0, 30);
  expect_billed_once({1000, 900}, {count(0, Side::kRelay, 990, 900)}, 31);
}

TEST_F(Late, AnEntryThatALaterOneOvertookIsNoRepeat) {
  save(lossy_leg(1));
  save(lossy_leg(2));
  save({seal(0)});
  close(0, 1);
  const LedgerEntry overtaken = writers.add(leg(0, Side::kRelay, 1), 0, 30);
  save({writers.add(leg(0, Side::kRelay, 2), 0, 170)});
  close(2, 3);
  EXPECT_EQ(billed().down, 2170);
  close(4, 30);
  expect_billed_once({2000, 2200}, {overtaken}, 31);
}

TEST_F(Late, APowerCutInOneDriveHidesNothingOfTheNextDrivesBacklog) {
  const LedgerEntry last_reported = writers.add(leg(0, Side::kCar, 1), 1000, 0);
  save({last_reported, writers.add(leg(0, Side::kRelay, 1), 10'500, 0)});
  close(0, 30);
  const LedgerEntry stored_before_the_cut = writers.add(leg(0, Side::kCar, 1), 4000, 0);
  expect_billed_once({15'053, 0}, {stored_before_the_cut, writers.add(leg(0, Side::kCar, 2, 0, 2), 4553, 0)},
                     31);
}

TEST_F(Late, AReceiverThatRestartedInOneStreamIsNotBilledAgainForWhatItsRelayCounted) {
  save({writers.add(leg(0, Side::kCar, 1), 100, 0), writers.add(leg(0, Side::kRelay, 1), 400, 0), seal(0)});
  close(0, 30);
  expect_billed_once({400, 0}, {writers.add(leg(0, Side::kCar, 1, 0, 2), 300, 0)}, 31);
}

TEST_F(Late, ARelayThatLostItsCountsHidesNothingOfAnothersLateOnes) {
  save({writers.add(leg(0, Side::kCar, 1, 0), 0, 5000), writers.add(leg(0, Side::kCar, 1, 1), 0, 1000)});
  close(0, 30);
  expect_billed_once({0, 6700}, {writers.add(leg(0, Side::kRelay, 1, 1), 0, 1700)}, 31);
}

TEST_F(Late, OldCopiesOfEntriesAddNothing) {
  const std::vector old{writers.add(leg(0, Side::kCar, 1), 10, 1),
                        writers.add(leg(0, Side::kRelay, 1), 9, 2)};
  save({writers.add(leg(0, Side::kCar, 1), 10, 1), writers.add(leg(0, Side::kRelay, 1), 9, 2), seal(0)});
  close(0, 30);
  expect_billed_once({20, 4}, old, 31);
}

TEST_F(Late, ADriveThatAWrongClockPutInAnOldDayIsBilledWithItsFrames) {
  save({count(0, Side::kCar, 100, 0), seal(0)});
  close(0, 30);
  const std::vector drive{writers.add(leg(0, Side::kCar, 5, 0, 5), 300, 40, 60),
                          writers.add(leg(0, Side::kRelay, 5, 0, 5), 290, 50)};
  expect_billed_once({400, 50}, drive, 31);
  EXPECT_EQ(total(31, 31).video.due, 60);
}

TEST_F(Late, EntriesOfAnOlderReleaseKeepTheirDetails) {
  LedgerEntry older = count(0, Side::kCar, 100, 0, 2);
  older.tally = {};
  save({older, count(0, Side::kCar, 10, 0), seal(0)});
  close(0, 30);
  older.up = 150;
  expect_billed_once({170, 0}, {older, count(0, Side::kCar, 20, 0)}, 31);
}

TEST_F(Late, BytesWithAnAbsurdDateAreBilledInTheNextOpenDay) {
  const std::vector absurd{count(kDay1970, Side::kCar, 100, 0), count(kUndated, Side::kCar, 20, 0)};
  save(absurd);
  EXPECT_EQ(billed().up, 120);
  save({count(3, Side::kCar, 3, 0)});
  EXPECT_EQ(total(3, 3).billed.up, 123);
  close(kDay1970, kDay1970);
  EXPECT_EQ(total(kDay1970, kDay1970).billed.up, 0);
  close(3, 4);
  EXPECT_EQ(total(3, 3).billed.up, 123);
  save({count(kUndated, Side::kCar, 25, 0)});
  EXPECT_EQ(total(5, 5).adjustment, 5);
  expect_billed_once({128, 0}, absurd, 5);
}

TEST_F(Late, ACityWhoseClocksAreAllUnsetCanStillCloseItsDays) {
  save({count(kDay1970, Side::kCar, 100, 0)});
  close(kDay1970, kDay1970);
  save({count(kDay1970, Side::kCar, 130, 0)});
  EXPECT_EQ(total(kDay1970, kDay1970).billed.up, 100);
  EXPECT_EQ(total(kDay1970 + 1, kDay1970 + 1).adjustment, 30);
  close(0, 0);
  EXPECT_EQ(total(1, 1).adjustment, 30);
  EXPECT_EQ(billed().up, 130);
}

TEST_F(Late, AnEntryThatOnlyAReturningDiskHoldsReachesTheOtherHomes) {
  save({count(0, Side::kCar, 10, 0)});
  const SiteId away = layout_.homes(kShard)[(kShard + 4) % 5];  // the last that a query would ask
  city_.stop(away);
  const Row only_there = to_row(count(0, Side::kCar, 500, 0, 2));
  city_.nodes[away].disk.totals[only_there.key] = city_.submitted[only_there.key] = only_there;
  close(0, 30);
  ASSERT_TRUE(city_.start(away));
  city_.run_for(120s);
  city_.stop(away);
  EXPECT_EQ(total(31, 31).adjustment, 500);
}

}  // namespace
}  // namespace sidelink::ledger
