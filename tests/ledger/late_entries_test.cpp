// What is acknowledged is billed once, however late it comes and whatever date it bears.
#include "ledger/closing_city.h"

namespace sidelink::ledger {
namespace {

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

  void close_a_month_beside_a_lossy_leg() {
    save(lossy_leg(9));
    close(0, 30);
  }

  Writers writers;
};

TEST_F(Late, ASealAddsNoLineAndIsNotKept) {
  save({count(0, Side::kCar, 10, 0), seal(0)});
  EXPECT_EQ(lines(0, 0, {}).value().size(), 1);
  close(0, 30);
  EXPECT_EQ(lines(0, 99, {}).value().size(), 1);
  expect_billed_once({10, 0}, {seal(0)}, 31);
}

TEST_F(Late, AnAdjustmentHasItsStreamAndSiteAtAnyAge) {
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

TEST_F(Late, ADiskThatIsPutBackToANewerCopyAddsItsBacklogThoughARelayWasAheadElsewhere) {
  save({writers.add(leg(0, Side::kRelay, 1), 90'000, 0)});
  save(lossy_leg(2, 0, 2));
  close(0, 30);
  expect_billed_once({96'000, 1000}, {writers.add(leg(0, Side::kCar, 2, 0, 2), 5000, 0)}, 31);
}

TEST_F(Late, ARunThatRejoinedAStreamAddsTheDownlinksThatOnlyItCounted) {
  save(lossy_leg(1));
  close_a_month_beside_a_lossy_leg();
  const LedgerEntry cars_copy{leg(0, Side::kRelay, 1, 0, 7), 0, 250};
  expect_billed_once({2050, 2250}, {writers.add(leg(0, Side::kCar, 1, 0, 2), 50, 250), cars_copy}, 31);
}

TEST_F(Late, ARelayAddsUplinksThatItsCarHasNoRecordOfThoughMoreWereLost) {
  close_a_month_beside_a_lossy_leg();
  const LedgerEntry carried_on{leg(0, Side::kCarriedOn, 9), 1200};
  expect_billed_once({1200, 1000}, {writers.add(leg(0, Side::kRelay, 9), 200, 0), carried_on}, 31);
  expect_billed_once({1250, 1000}, {writers.add(leg(0, Side::kCar, 9), 250, 0)}, 61);
}

TEST_F(Late, TheLastProbesOfAKilledReceiverHideNothingOfAnotherDrive) {
  save({writers.add(leg(0, Side::kCar, 1), 100, 0), writers.add(leg(0, Side::kRelay, 1), 278, 0)});
  save(lossy_leg(2, 0, 2));
  close_a_month_beside_a_lossy_leg();
  expect_billed_once(
      {2778, 2000},
      {writers.add(leg(0, Side::kCar, 2, 0, 2), 200, 0), writers.add(leg(0, Side::kCar, 3, 0, 3), 300, 0)},
      31);
}

TEST_F(Late, LostDatagramsHideNothingOfALegWhoseSenderLostItsCounts) {
  save(lossy_leg(2, 0, 2));
  close_a_month_beside_a_lossy_leg();
  LedgerEntry cars_copy{leg(0, Side::kRelay, 2), 0, 1150};
  expect_billed_once({2080, 2150},
                     {writers.add(leg(0, Side::kCar, 2, 0, 2), 0, 150, 45), cars_copy,
                      writers.add(leg(0, Side::kRelay, 3), 80, 0)},
                     31);
  EXPECT_EQ(total(0, 99).video.due, 105);
}

TEST_F(Late, CountsThatARelayLostHideNoneOfItsLateOnes) {
  save({writers.add(leg(0, Side::kCar, 1, 1), 10, 5000)});
  save(lossy_leg(2, 1));
  close_a_month_beside_a_lossy_leg();
  expect_billed_once({2010, 7700}, {writers.add(leg(0, Side::kRelay, 2, 1), 0, 700)}, 31);
}

TEST_F(Late, ARelayAddsToAClosedLegTheDownlinksThatItsCarNeverHeardOf) {
  close_a_month_beside_a_lossy_leg();
  expect_billed_once({1000, 1250}, {writers.add(leg(0, Side::kRelay, 9), 200, 250)}, 31);
}

TEST_F(Late, ARunThatRejoinedAClosedLegAddsOnlyWhatItsRelayDidNotCount) {
  save({writers.add(leg(0, Side::kRelay, 1), 178, 0)});
  save(lossy_leg(9));
  close(0, 3);
  save({writers.add(leg(0, Side::kRelay, 9), 400, 200)});
  close(4, 30);
  EXPECT_EQ(billed(), (Traffic{1278, 1200}));
  expect_billed_once({1678, 1200}, {writers.add(leg(0, Side::kCar, 9, 0, 2), 500, 200)}, 31);
}

TEST_F(Late, ABacklogThatComesInPartsIsBilledOnce) {
  save({writers.add(leg(0, Side::kRelay, 1, 0), 178, 0)});
  close_a_month_beside_a_lossy_leg();
  const std::vector slow{writers.add(leg(0, Side::kCar, 1, 0, 2), 178, 0),
                         writers.add(leg(0, Side::kCar, 2, 0, 2), 500, 0)};
  expect_billed_once({1228, 1000}, {writers.add(leg(0, Side::kCar, 3, 0, 2), 50, 0)}, 31);
  expect_billed_once({1728, 1000}, slow, 61);
}

TEST_F(Late, ARelayThatIsBackAfterAMonthAddsOnlyWhatItsCarDidNotCount) {
  LedgerEntry cars_copy = count(0, Side::kRelay, 0, 850);
  save({count(0, Side::kCar, 1000, 800), cars_copy});
  close(0, 30);
  expect_billed_once({1000, 900}, {count(0, Side::kRelay, 990, 900)}, 31);
}

TEST_F(Late, AnEntryThatALaterOneOvertookIsNoRepeat) {
  save(lossy_leg(1));
  save(lossy_leg(2));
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

TEST_F(Late, UndatedBytesAreBilledOnceByStreamWhenTheirOwnDayIsClosed) {
  save({count(kDay1970, Side::kCar, 100, 0)});
  close(kDay1970, kDay1970);
  EXPECT_EQ(sum_of(lines(kDay1970, 99, {}).value()).billed.up, 100);
}

TEST_F(Late, UndatedBytesStayInAMonthWhoseCloseIsInterruptedAtAnyStep) {
  close(0, 0);
  for (int step = 1, first = 1; step < 90; step += 4, first += 3) {
    save({count(first, Side::kCar, 1, 0), count(kUndated, Side::kCar, 10, 0, step)});
    const std::array month{day(first), day(first + 1), day(first + 2)};
    int asked = 0;
    const AskSite stopping = [&](SiteId home, const Question& question) {
      return ++asked > step ? fail("interrupted") : city_.ask()(home, question);
    };
    (void)close_days(layout_, kShard, month, city_.entropy, stopping);
    ASSERT_TRUE(close_days(layout_, kShard, month, city_.entropy, city_.ask()).value());
    ASSERT_EQ(total(first, first + 2).billed.up, 11) << "at question " << step;
  }
}

TEST_F(Late, UndatedBytesStayInTheirCarsFirstDayWhenAnEarlierOneIsClosed) {
  save({count(kUndated, Side::kCar, 10, 0), count(40, Side::kCar, 1, 0)});
  for (const int on : {0, 40}) {
    EXPECT_EQ(total(40, 40).billed.up, 11);
    close(on, on);
  }
  EXPECT_EQ(total(40, 40).billed.up, 11);
  EXPECT_EQ(billed().up, 11);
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
