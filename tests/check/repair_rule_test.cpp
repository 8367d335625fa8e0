// Records that break each clause of promise 2, and their nearest neighbours that do not.
#include "check/drive.h"

namespace sidelink::lab::check {
namespace {

TEST(OnceRule, ASecondCopyEvenIfTheFirstWasLost) {
  Drive drive;
  drive.rescue(50);
  MeteredDatagram& lost = drive.repair(50, 21ms);
  lost.fate = CellularFate::kLost;
  lost.arrival = kNever;
  lost.relay = kNeighbour;
  EXPECT_THAT(drive.broken(), only(kSentTwice));
}

TEST(OnceRule, ASecondGrantOfEitherKind) {
  for (const CellularKind kind : {CellularKind::kUpload, CellularKind::kRelease}) {
    Drive drive;
    drive.rescue(50);
    drive.upload(50, 18ms).kind = kind;
    EXPECT_THAT(drive.broken(), only(kGrantedTwice));
  }
}

TEST(OnceRule, AnUploadNeedsAnEarlierRequestForThatPacketFromThatReceiver) {
  const std::vector<std::function<void(DirectMessage&)>> spoilers{
      [](DirectMessage& request) { request.at += 3ms; },
      [](DirectMessage& request) { request.car = kBystander; },
      [](DirectMessage& request) {
        request.packets = {{50, 1, 9}};
      },
      [](DirectMessage& request) {
        request.packets = {{49, 0, 0}};
      },
  };
  for (const auto& spoil : spoilers) {
    Drive drive;
    drive.rescue(50);
    spoil(drive.all<DirectMessage>().back());
    EXPECT_THAT(drive.broken(), only(kUnasked));
  }
}

TEST(OnceRule, ARequestForAWholeFrameOverCellularIsARequest) {
  Drive drive;
  drive.lose(50, 10);
  drive.upload(50, 30ms).packets = {{50, 9, 9}};
  EXPECT_THAT(drive.broken(), only(kUnasked));
  drive.send(capture_of(50) + 15ms, kReceiver, Direction::kUp, CellularKind::kFeedback).packets = {
      {50, 0, PacketRange::kToTheEnd}};
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(OnceRule, ARelaySendsToAReceiverThatNeverAsked) {
  Drive drive;
  drive.repair(50);
  EXPECT_THAT(drive.broken(), only(kUnasked));
}

void resend(Drive& drive, Duration age, CarId car = kSender) {
  drive.run.direct_resend = true;
  const Instant sent = capture_of(50) + age;
  drive.add(DirectMessage{sent, car, DirectKind::kResend, kStream, {{50, 0, 0}}, {{kReceiver}}});
}

TEST(OnceRule, AResendNeedsARequestThatHadReachedTheCarThatItWasPutTo) {
  const std::vector<std::function<void(DirectMessage&)>> spoilers{
      [](DirectMessage& request) { request.fates[0].arrival = kNever; },
      [](DirectMessage& request) { request.at = capture_of(50) + 5ms; },
      [](DirectMessage& request) { request.to = kBystander; },
      [](DirectMessage& request) {
        request.packets[0] = {50, 1, 9};
      },
  };
  for (const auto& spoil : spoilers) {
    Drive drive;
    drive.lose(50);
    spoil(drive.ask(50));
    resend(drive, 16ms);
    EXPECT_THAT(drive.broken(), only(kBlindResend));
  }
}

TEST(OnceRule, NothingIsResentWhileResendsAreOff) {
  Drive drive;
  drive.lose(50);
  drive.ask(50);
  resend(drive, 16ms);
  EXPECT_THAT(drive.broken(), nothing());
  drive.run.direct_resend = false;
  EXPECT_THAT(drive.broken(), only(kBlindResend));
}

TEST(OnceRule, ASecondResendNeedsARequestMadeAfterTheFirstCouldHaveCome) {
  for (const Duration later : {0ms, 3ms, 4ms}) {
    Drive drive;
    drive.lose(50);
    drive.ask(50);
    resend(drive, 16ms);
    DirectMessage& again = drive.ask(50);
    again.at += later;
    again.fates[0].arrival += later;
    resend(drive, 25ms);
    EXPECT_EQ(drive.broken().empty(), later == 4ms);
  }
}

TEST(OnceRule, OnlyAHaltBeforeTheFirstCopyLetsAnEarlierRequestCount) {
  for (const Duration halted : {13ms, 20ms}) {
    Drive drive;
    drive.lose(50);
    drive.ask(50);
    resend(drive, 16ms);
    DirectMessage& again = drive.ask(50);
    again.at += 3ms;
    again.fates[0].arrival += 3ms;
    resend(drive, 25ms);
    drive.add(
        CarFault{capture_of(50) + halted, kSender, CarTrouble::kStalled, capture_of(50) + halted + 3ms});
    EXPECT_EQ(drive.broken().empty(), halted == 13ms);
  }
}

TEST(OnceRule, AnUploadForNoOne) {
  Drive drive;
  drive.upload(50).receivers.clear();
  EXPECT_THAT(drive.broken(), only(kUnasked));
}

TEST(OnceRule, ARepairOfNothing) {
  Drive drive;
  drive.repair(50).packets = {{50, 10, 10}};
  EXPECT_THAT(drive.broken(), only(kUnknownPacket));
}

Drive drive_with_request() {
  Drive drive;
  drive.lose(50);
  drive.ask(50);
  return drive;
}

TEST(LateSentRule, AnUploadNeedsTimeForTwoLegs) {
  Drive drive = drive_with_request();
  MeteredDatagram& upload = drive.upload(50, 46ms);
  EXPECT_THAT(drive.broken(), nothing());
  upload.at += 1us;
  EXPECT_THAT(drive.broken(), only(kLateUplink));
}

TEST(LateSentRule, ARelayNeedsTimeForOne) {
  Drive drive = drive_with_request();
  MeteredDatagram& repair = drive.repair(50, 48ms);
  EXPECT_THAT(drive.broken(), nothing());
  repair.at += 1us;
  EXPECT_THAT(drive.broken(), only(kLateDownlink));
}

TEST(LateSentRule, AStallExcusesOnlyTheBatchThatItCaught) {
  const auto broken = [](SiteId site, Duration stall_from, Duration stall_until) {
    Drive drive = drive_with_request();
    drive.repair(50, 70ms);
    drive.fault({capture_of(50) + stall_from, site, SiteTrouble::kStalled, capture_of(50) + stall_until});
    return drive.broken();
  };
  EXPECT_THAT(broken(kHome, 30ms, 69ms), nothing());
  EXPECT_THAT(broken(kHome, 49ms, 69ms), only(kLateDownlink)) << "it was late before the stall";
  EXPECT_THAT(broken(kHome, 30ms, 60ms), only(kLateDownlink)) << "it had time to read the clock again";
  EXPECT_THAT(broken(kNeighbour, 30ms, 69ms), only(kLateDownlink));
}

TEST(LateSentRule, AFrozenSendersBatchIsListedApart) {
  Drive drive = drive_with_request();
  drive.upload(50, 70ms);
  drive.add(CarFault{capture_of(50) + 17ms, kSender, CarTrouble::kPaused, capture_of(50) + 70ms});
  const Judgement judgement = drive.judge();
  EXPECT_TRUE(judgement.passed);
  EXPECT_EQ(judgement.summary["late_sent_excused"].size(), 1);
}

TEST(LateSentRule, AWholeStaleQueueIsNotABatch) {
  Drive drive;
  drive.of<DirectFrame>(90).packets = 65;
  drive.lose(90, 65);
  drive.ask(90).packets = {{90, 0, 64}};
  for (uint16_t packet = 0; packet < 65; ++packet) drive.repair(90, 70ms).packets = {{90, packet, packet}};
  drive.fault({capture_of(90) + 20ms, kHome, SiteTrouble::kStalled, capture_of(90) + 70ms});
  EXPECT_THAT(drive.broken(), only(kSecondBatch));
}

TEST(OnceRule, AtMostHalfOfASecondsPacketsAreRepaired) {
  Drive drive(20s);
  drive.run.groups[0].generated = false;
  drive.resize(300, 360, 1120);
  for (FrameNumber frame = 330; frame < 342; ++frame) drive.rescue(frame);
  EXPECT_THAT(drive.broken(), nothing());
  drive.rescue(355);
  EXPECT_THAT(drive.broken(), nothing());
  drive.rescue(354);
  EXPECT_THAT(drive.broken(), only(kOverHalf));
}

// From 2 s to 6 s the receiver's leg takes this long. A request leaves 43 ms at most, and the other leg
// takes 2.
Drive drive_with_slow_leg(Duration delay) {
  Drive drive(8s);
  for (Instant slot = at(2s); slot < at(6s); slot += kLegSlot)
    drive.add(LegDelays{slot, kReceiver, delay, delay});
  return drive;
}

void repair_in_vain(Drive& drive, std::initializer_list<FrameNumber> frames) {
  for (const FrameNumber frame : frames) {
    drive.lose(frame);
    drive.ask(frame);
    drive.upload(frame);
  }
}

TEST(LateSentRule, HopelessRepairsStopAfterASecondOrFiveFramesWhicheverIsLater) {
  Drive many = drive_with_slow_leg(42ms);
  repair_in_vain(many, {50, 53, 56, 59, 62, 65, 68, 74});
  EXPECT_THAT(many.broken(), nothing());
  repair_in_vain(many, {75});
  EXPECT_THAT(many.broken(), only(kHopeless));

  Drive few = drive_with_slow_leg(42ms);
  repair_in_vain(few, {45, 60, 80, 100, 120, 130, 160});
  EXPECT_THAT(few.broken(), nothing());
  repair_in_vain(few, {140});
  EXPECT_THAT(few.broken(), only(kHopeless));
}

TEST(LateSentRule, APathThatCouldJustBeInTimeIsNotHopeless) {
  Drive drive = drive_with_slow_leg(41ms);
  repair_in_vain(drive, {60, 80, 100, 120, 130, 140});
  EXPECT_THAT(drive.broken(), nothing());
}

}  // namespace
}  // namespace sidelink::lab::check
