// Records that break each clause of promise 4, and their nearest neighbours that do not.
#include "check/drive.h"

namespace sidelink::lab::check {
namespace {

// The sender spends 50,000 bytes by 3 s, the last 100 of them on a report of them all.
Drive drive_with_report() {
  Drive drive;
  drive.spend(at(2900ms), 49'900);
  MeteredDatagram& report = drive.send(at(3s), kSender, Direction::kUp, CellularKind::kHeartbeat);
  report.exchange = 4;
  report.entries = {{{}, {kStream, kHome, 50'000, 0}}};
  return drive;
}

MeteredDatagram& acknowledge(Drive& drive, Instant when, uint16_t report) {
  MeteredDatagram& reply = drive.send(when, kSender, Direction::kDown, CellularKind::kHeartbeat, 10);
  reply.exchange = report;
  return reply;
}

LedgerAnswer& answer(Drive& drive, Instant when, uint64_t up, bool settled = false) {
  return drive.add(LedgerAnswer{when, kSender, when + 10ms, settled, {{kStream, kHome, up, 0}}});
}

TEST(LedgerRule, AnAcknowledgedEntryIsInEveryLaterAnswer) {
  Drive drive = drive_with_report();
  acknowledge(drive, at(3100ms), 4).fate = CellularFate::kLost;
  answer(drive, at(3095ms), 0);
  answer(drive, at(3200ms), 50'000).answered = at(2h);  // so that the next is not seen to fall
  EXPECT_THAT(drive.broken(), nothing());
  LedgerAnswer& low = answer(drive, at(3900ms), 49'999);
  EXPECT_THAT(drive.broken(), only(kAcknowledgedLost));
  low.rows.clear();
  EXPECT_THAT(drive.broken(), only(kAcknowledgedLost));
}

TEST(LedgerRule, OverWeeksOneLegsSurplusDoesNotStandInForAnothersAcknowledgedBytes) {
  Drive drive = drive_with_report();
  drive.run.weeks = true;
  drive.send(at(2950ms), kSender, Direction::kUp, CellularKind::kOther, 178).relay = kNeighbour;
  acknowledge(drive, at(3100ms), 4);
  LedgerAnswer& last = answer(drive, at(9s), 50'000, true);
  last.rows.push_back({kStream, kNeighbour, 178, 0});
  EXPECT_THAT(drive.broken(), nothing());
  last.rows[0].up = 49'999;
  EXPECT_THAT(drive.broken(), only(kAcknowledgedLost));
}

TEST(LedgerRule, AnotherReportsAcknowledgementPromisesNothing) {
  Drive drive = drive_with_report();
  acknowledge(drive, at(3100ms), 3);
  answer(drive, at(3200ms), 0);
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(LedgerRule, ARestartedCarsEntriesAddUpButNoneIsAddedToItself) {
  Drive drive = drive_with_report();
  acknowledge(drive, at(3100ms), 4);
  drive.add(CarFault{at(3200ms), kSender, CarTrouble::kKilled, at(3300ms)});
  MeteredDatagram& report = drive.send(at(3400ms), kSender, Direction::kUp, CellularKind::kHeartbeat);
  report.exchange = 0;
  report.entries = {{WriterId{9}, {kStream, kHome, 50'000, 0}}, {{}, {kStream, kHome, 100, 0}}};
  acknowledge(drive, at(3500ms), 0);
  LedgerAnswer& both = answer(drive, at(3600ms), 50'100);
  EXPECT_THAT(drive.broken(), nothing());
  both.rows[0].up = 50'000;
  EXPECT_THAT(drive.broken(), only(kAcknowledgedLost));
}

TEST(LedgerRule, AnAcknowledgementOnAnEarlierRunsStreamIsOfThatRunsReport) {
  const StreamId next{78};
  Drive drive = drive_with_report();
  drive.add(CarFault{at(3200ms), kSender, CarTrouble::kKilled, at(3300ms)});
  for (FrameNumber frame = 83; frame <= 100; ++frame) drive.of<DirectFrame>(frame).stream = next;
  MeteredDatagram& report = drive.send(at(3400ms), kSender, Direction::kUp, CellularKind::kHeartbeat);
  report.stream = next;
  report.exchange = 4;
  report.entries = {{{}, {next, kHome, 100, 0}}};
  acknowledge(drive, at(3500ms), 4);
  LedgerAnswer& first = answer(drive, at(3600ms), 50'000);
  EXPECT_THAT(drive.broken(), nothing());
  first.rows[0].up = 49'999;
  first.rows.push_back({next, kHome, 100, 0});
  EXPECT_THAT(drive.broken(), only(kAcknowledgedLost));
}

// It overlaps the settled query, which is truthful and would otherwise be seen to fall.
LedgerAnswer& high_answer(Drive& drive, uint64_t up) {
  LedgerAnswer& high = answer(drive, at(3200ms), up);
  high.answered = at(2h);
  return high;
}

TEST(LedgerRule, OneByteMoreThanWasSentIsCountedTwice) {
  Drive drive = drive_with_report();
  high_answer(drive, 50'001);
  EXPECT_THAT(drive.broken(), only(kDoubleCounted));
}

TEST(LedgerRule, NoDownlinkMayBeCountedAhead) {
  Drive drive = drive_with_report();
  uint64_t& down = high_answer(drive, 50'000).rows[0].down;
  down = 0;
  EXPECT_THAT(drive.broken(), nothing());
  down = 1;
  EXPECT_THAT(drive.broken(), only(kDoubleCounted));
}

TEST(LedgerRule, ARowGivenTwiceIsCountedTwice) {
  Drive drive = drive_with_report();
  high_answer(drive, 50'000).rows.push_back({kStream, kHome, 50'000, 0});
  EXPECT_THAT(drive.broken(), only(kDoubleCounted));
}

TEST(LedgerRule, TheSettledLedgerIsWithinATenthOfAPercentOrHalfWithFaults) {
  Drive drive = drive_with_report();
  uint64_t& up = answer(drive, at(9s), 49'950, true).rows[0].up;
  EXPECT_THAT(drive.broken(), nothing());
  up = 49'949;
  EXPECT_THAT(drive.broken(), only(kIncomplete));
  drive.fault({at(1s), kHome, SiteTrouble::kSlowDisk, at(2s)});
  up = 49'750;
  EXPECT_THAT(drive.broken(), nothing());
  up = 49'749;
  EXPECT_THAT(drive.broken(), only(kIncomplete));
}

TEST(LedgerRule, WhatACarStillHoldsIsSetAside) {
  Drive drive = drive_with_report();
  answer(drive, at(9s), 0, true);
  HeldEntry& held = drive.add(HeldEntry{at(9s), kSender, {kStream, kHome, 50'000, 0}});
  EXPECT_THAT(drive.broken(), nothing());
  held.totals.site = kNeighbour;
  EXPECT_THAT(drive.broken(), only(kIncomplete));
}

TEST(LedgerRule, SoIsWhatAnotherCarKeepsOfItUntilARelayAnswersThatCar) {
  Drive drive = drive_with_report();
  answer(drive, at(9s), 0, true);
  drive.add(CarFault{at(3500ms), kReceiver, CarTrouble::kUplinkStalled, kNever});
  for (int copy = 0; copy < 2; ++copy)
    drive.add(record::KeptEntry{at(9s), kReceiver, kSender, {kStream, kHome, 25'000, 0}});
  drive.add(HeldEntry{at(9s), kSender, {kStream, kHome, 25'000, 0}});
  EXPECT_THAT(drive.broken(), only(kIncomplete)) << "copies do not add up";
  drive.add(record::KeptEntry{at(9s), kReceiver, kSender, {kStream, kHome, 50'000, 0}});
  EXPECT_THAT(drive.broken(), nothing());
  drive.send(at(5s), kReceiver, Direction::kDown, CellularKind::kOther, 1);
  EXPECT_THAT(drive.broken(), testing::Contains("ledger.incomplete"));
}

TEST(LedgerRule, ButNotDeliveredBytesOnceTheirKeeperHasHadASecondsReachToARelay) {
  Drive drive = drive_with_report();
  drive.run.duration = 9s;
  answer(drive, at(9s), 0, true);
  drive.add(record::KeptEntry{at(9s), kReceiver, kSender, {kStream, kHome, 50'000, 0}});
  drive.add(CarFault{at(3s), kSender, CarTrouble::kUplinkStalled, kNever});
  EXPECT_THAT(drive.broken(), only(kIncomplete));
  for (MeteredDatagram& datagram : drive.all<MeteredDatagram>()) datagram.fate = CellularFate::kLost;
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(LedgerRule, SoIsAKilledCarsLastSecondAndNoMore) {
  Drive drive = drive_with_report();
  answer(drive, at(9s), 0, true);
  CarFault& kill = drive.add(CarFault{at(3900ms), kSender, CarTrouble::kKilled, kNever});
  EXPECT_THAT(drive.broken(), nothing());
  kill.at += 1ms;
  EXPECT_THAT(drive.broken(), only(kIncomplete));
}

TEST(LedgerRule, ALedgerThatNeverAnswersIsNotComplete) {
  Drive drive = drive_with_report();
  drive.settle_ledger = false;
  EXPECT_THAT(drive.broken(), only(kNoAnswer));
  drive.fault({at(3900ms), SiteId{7}, SiteTrouble::kBlackout, kNever});
  EXPECT_THAT(drive.broken(), only(kNoAnswer)) << "a blackout takes no relay away";
  drive.fault({at(3900ms), SiteId{7}, SiteTrouble::kKilled, kNever});
  EXPECT_THAT(drive.broken(), nothing());
}

}  // namespace
}  // namespace sidelink::lab::check
