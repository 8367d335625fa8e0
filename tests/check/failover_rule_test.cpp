// Records that break each clause of promise 5, and their nearest neighbours that do not.
#include "check/drive.h"
#include "lab/check/repair_path.h"

namespace sidelink::lab::check {
namespace {

const SiteFault kKill{at(2s), kHome, SiteTrouble::kKilled, at(15s)};

Drive drive_with(const SiteFault& fault) {
  Drive drive(20s);
  drive.fault(fault);
  return drive;
}

double failover_ms(Drive& drive) { return drive.judge().summary["failover_ms_max"]; }

TEST(FailoverRule, ARoundTripIsDueWithinTwoSecondsOfEachKindOfFault) {
  const SiteFault pause{at(2s), kHome, SiteTrouble::kPaused, at(15s)};
  const SiteFault cut{at(2s), kHome, SiteTrouble::kCut, at(15s), true, {kNeighbour}, true};
  for (const SiteFault& fault : {kKill, pause, cut}) {
    Drive in_time = drive_with(fault);
    in_time.round_trip(at(3980ms));
    EXPECT_THAT(in_time.broken(), nothing());
    EXPECT_EQ(failover_ms(in_time), 2000);
    Drive late = drive_with(fault);
    late.round_trip(at(3981ms));
    EXPECT_THAT(late.broken(), only(kNoRepairPath));
  }
}

TEST(FailoverRule, TheVerdictSaysWhatTheSlowestRecoveryLeavesOut) {
  Drive drive = drive_with(kKill);
  drive.fault({at(2s), kNeighbour, SiteTrouble::kKilled, at(6s)});
  for (Duration begun = 6280ms; begun < 20s; begun += 3s) drive.round_trip(at(begun));
  EXPECT_THAT(drive.judge().verdict, testing::ContainsRegex("took 300 ms. That leaves out .* was 4300 ms"));

  Drive one = drive_with(kKill);
  for (Duration begun = 2280ms; begun < 20s; begun += 3s) one.round_trip(at(begun));
  EXPECT_THAT(one.judge().verdict, testing::HasSubstr("took 300 ms.\n"));

  Drive for_good(6s);
  for (const SiteId site : {kHome, kNeighbour}) for_good.fault({at(2s), site, SiteTrouble::kKilled, kNever});
  EXPECT_THAT(for_good.judge().verdict, testing::ContainsRegex("No recovery was completed.* was 40.. ms"));
}

TEST(FailoverRule, ARoundTripThatBeganBeforeTheFaultProvesNothing) {
  Drive drive = drive_with(kKill);
  drive.round_trip(at(1999ms));
  EXPECT_THAT(drive.broken(), only(kNoRepairPath));
}

TEST(FailoverRule, ASourceBelowItsFloorIsOwedAPathToo) {
  Drive drive = drive_with(kKill);
  for (Captured& frame : drive.all<Captured>()) frame.bytes /= 2;
  drive.round_trip(at(3981ms));
  EXPECT_EQ(drive.judge().summary["cellular"]["streams_below_floor"], 1);
  EXPECT_THAT(drive.broken(), only(kNoRepairPath));
}

TEST(FailoverRule, MovesToANeighbourAreCountedByWhatExplainsThem) {
  Drive drive = drive_with(kKill);
  const auto beat = [&](Duration when, SiteId relay) {
    drive.send(at(when), kSender, Direction::kUp, CellularKind::kUpload, 60).relay = relay;
    for (const SiteId called : {kHome, kNeighbour})
      drive.send(at(when), kSender, Direction::kUp, CellularKind::kHeartbeat, 60).relay = called;
  };
  for (const Duration when : {100ms, 1000ms, 3000ms}) {
    beat(when, kNeighbour);
    beat(when + 100ms, kNeighbour);
    beat(when + 200ms, kHome);
  }
  const auto failovers = drive.judge().summary["failovers"];
  EXPECT_EQ(failovers["with_fault"], 1);
  EXPECT_EQ(failovers["without_fault"], 2);
  EXPECT_EQ(failovers["first_attaches"], 1);
}

TEST(FailoverRule, EveryLegMustBeDelivered) {
  for (int leg = 0; leg < 4; ++leg) {
    Drive drive = drive_with(kKill);
    drive.round_trip(at(2500ms));
    drive.all<MeteredDatagram>()[leg].fate = CellularFate::kLost;
    EXPECT_THAT(drive.broken(), only(kNoRepairPath)) << "leg " << leg;
  }
}

TEST(FailoverRule, TheAnswerMustBeToThatMessage) {
  Drive drive = drive_with(kKill);
  drive.round_trip(at(2500ms));
  drive.all<MeteredDatagram>()[1].arrival += 1ms;
  EXPECT_THAT(drive.broken(), only(kNoRepairPath));
  drive.all<MeteredDatagram>()[1].arrival -= 1ms;
  drive.all<MeteredDatagram>()[2].exchange = drive.all<MeteredDatagram>()[3].exchange = 9;
  EXPECT_THAT(drive.broken(), only(kNoRepairPath));
}

TEST(FailoverRule, AMessageThatIsPassedOnTwiceCountsFromItsFirstArrival) {
  for (const Duration delay : {0ms, 1ms}) {
    Drive drive = drive_with(kKill);
    drive.round_trip(at(2500ms));
    MeteredDatagram copy = drive.all<MeteredDatagram>()[1];
    drive.all<MeteredDatagram>()[1].arrival += 100ms;
    copy.at += 1ms;
    copy.arrival += delay;
    drive.all<MeteredDatagram>().insert(drive.all<MeteredDatagram>().begin() + 2, copy);
    EXPECT_EQ(drive.broken().empty(), delay == 0ms);
  }
}

TEST(FailoverRule, OneDatagramCanCarryTheMessagesOfSeveralReceivers) {
  for (const uint16_t ours : {0, 9}) {
    Drive drive = drive_with(kKill);
    drive.round_trip(at(2500ms));
    for (const size_t leg : {1, 2}) {
      MeteredDatagram& datagram = drive.all<MeteredDatagram>()[leg];
      datagram.receivers.insert(datagram.receivers.begin(), CarId{77});
      datagram.further_exchanges = {ours};
    }
    EXPECT_EQ(drive.broken().empty(), ours == 0);
  }
}

TEST(FailoverRule, TheTimeRunsFromWhenAPathFirstExists) {
  const SiteFault neighbour_too{at(2s), kNeighbour, SiteTrouble::kKilled, at(6s)};
  const SiteFault outage{at(1s), kHome, SiteTrouble::kCellOutage, at(6s)};
  for (const SiteFault& obstacle : {neighbour_too, outage}) {
    Drive drive = drive_with(kKill);
    drive.fault(obstacle);
    drive.round_trip(at(8100ms));
    EXPECT_THAT(drive.broken(), only(kNoRepairPath));
    drive.round_trip(at(7s));
    EXPECT_THAT(drive.broken(), nothing());
    EXPECT_EQ(failover_ms(drive), 1020);
  }
}

TEST(FailoverRule, ADeadFallbackDoesNotRestartTheClockWhileAnotherIsAlive) {
  Drive drive = drive_with(kKill);
  drive.run.neighbours = {{kNeighbour, SiteId{2}}, {kHome}, {kHome}};
  drive.fault({at(3s), SiteId{2}, SiteTrouble::kKilled, at(15s)});
  drive.round_trip(at(4500ms));
  EXPECT_THAT(drive.broken(), only(kNoRepairPath));
}

// The stream's relay dies at 2 s. A third answers the sender at 2.8 s and dies at 2.9 s, and is then called
// so often. The path is proved through the neighbour at 4.52 s.
const SiteId kThird{2};
Drive drive_with_a_second_failure(int calls) {
  Drive drive = drive_with(kKill);
  drive.run.neighbours = {{kNeighbour, kThird}, {kHome}, {kHome}};
  drive.fault({at(2900ms), kThird, SiteTrouble::kKilled, at(15s)});
  drive.send(at(2800ms), kSender, Direction::kDown, CellularKind::kHandshake).relay = kThird;
  for (int call = 0; call < 3; ++call) {
    drive.send(at(2910ms + call * 80ms), kSender, Direction::kUp, CellularKind::kHeartbeat).relay =
        call < calls ? kThird : kNeighbour;
  }
  return drive;
}

TEST(FailoverRule, AFailureOfTheRelayThatTheStreamMovedToHasItsOwnTwoSecondsAndIsListed) {
  Drive drive = drive_with_a_second_failure(2);
  drive.round_trip(at(4881ms));
  EXPECT_THAT(drive.broken(), only(kNoRepairPath));
  drive.round_trip(at(4880ms));
  const Judgement judgement = drive.judge();
  EXPECT_THAT(drive.broken(), nothing());
  EXPECT_EQ(judgement.summary["set_aside"][0]["clause"], kSecondFailure.clause);
}

TEST(FailoverRule, NeitherARelayThatWasOnlyTriedNorOneThatHadFailedRestartsTheClock) {
  Drive tried = drive_with_a_second_failure(1);
  tried.round_trip(at(4500ms));
  EXPECT_THAT(tried.broken(), only(kNoRepairPath));
  Drive failed = drive_with_a_second_failure(2);
  failed.fault({at(2700ms), kThird, SiteTrouble::kLagging, at(15s)});
  failed.round_trip(at(4500ms));
  EXPECT_THAT(failed.broken(), only(kNoRepairPath));
}

TEST(FailoverRule, APathNeedsOneRelayThatBothCarsCanReach) {
  const SiteId far{2};
  const SiteId beyond{3};
  Drive drive = drive_with(kKill);
  drive.run.neighbours = {{kNeighbour, far}, {kHome}, {kHome, beyond}, {far}};
  drive.add(Moved{at(1s), kReceiver, far});
  EXPECT_THAT(drive.broken(), only(kNoRepairPath));
  drive.fault({at(2s), far, SiteTrouble::kKilled, at(19s)});
  drive.round_trip(at(16900ms));
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(FailoverRule, AnotherSitesFaultAffectsAStreamOnlyOnceItGoesThere) {
  Drive drive = drive_with({at(2s), kNeighbour, SiteTrouble::kKilled, at(15s)});
  EXPECT_THAT(drive.broken(), nothing());
  drive.add(Moved{at(9s), kSender, kNeighbour});
  EXPECT_THAT(drive.broken(), only(kNoRepairPath));
}

TEST(FailoverRule, AStreamThatEndsSoonNeedsNoPath) {
  Drive drive = drive_with({at(18500ms), kHome, SiteTrouble::kKilled, at(30s)});
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(FailoverRule, DirectVideoGoesOn) {
  Drive drive = drive_with(kKill);
  drive.round_trip(at(2500ms));
  drive.lose(100);
  drive.of<Captured>(101).reference = 100;
  drive.withhold(101);
  EXPECT_THAT(drive.broken(), nothing());
  drive.withhold(102);
  EXPECT_THAT(drive.broken(), only(kDirectInterrupted));
}

TEST(FailoverRule, InTimeLeavesRoomForTheLinksLeastDelayAndOnRealProcessesTwoMilliseconds) {
  Drive drive = drive_with(kKill);
  drive.round_trip(at(2500ms));
  drive.lose(100);
  Instant& arrival = drive.of<DirectFrame>(100).receptions[0].stragglers[0].arrival;
  for (const auto& [mode, latest] : {std::pair{"sim", 48500us}, {"run", 46500us}}) {
    drive.run.mode = mode;
    arrival = capture_of(100) + latest;
    EXPECT_THAT(drive.broken(), only(kDirectInterrupted));
    arrival += 1us;
    EXPECT_THAT(drive.broken(), nothing());
  }
}

TEST(FailoverRule, InTimeLeavesRoomForJustWhatTheSimulatorChargesForDecoding) {
  Drive drive = drive_with(kKill);
  drive.round_trip(at(2500ms));
  drive.lose(100);
  GroupInfo& group = drive.run.groups.front();
  group.decode_time = 2ms;
  group.fps = 30;
  Instant& arrival = drive.of<DirectFrame>(100).receptions[0].stragglers[0].arrival;
  for (const auto& [own_encoder, size, latest] :
       {std::tuple{false, 2.0, 46500us}, {true, 0.5, 46500us}, {true, 1.0, 46500us}, {true, 2.0, 45400us}}) {
    group.own_encoder = own_encoder;
    group.video_bytes_per_s = drive.of<Captured>(100).bytes * group.fps / size;
    arrival = capture_of(100) + latest - 1us;
    EXPECT_THAT(drive.broken(), only(kDirectInterrupted)) << size;
    arrival += 2us;
    EXPECT_THAT(drive.broken(), nothing()) << size;
  }
}

TEST(FailoverRule, NewStreamsStart) {
  Drive drive = drive_with({at(0s), kHome, SiteTrouble::kKilled, at(15s)});
  drive.round_trip(at(1500ms));
  for (FrameNumber frame = 0; frame < 50; ++frame) drive.withhold(frame);
  EXPECT_THAT(drive.broken(), only(kNeverStarted));
  for (FrameNumber frame = 0; frame < 45; ++frame) drive.lose(frame, 10);
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(FailoverRule, StreamsStartAndDirectVideoGoesOnWithNoFaultToo) {
  Drive withheld;
  withheld.withhold(50);
  EXPECT_THAT(withheld.broken(), only(kDirectInterrupted));
  Drive silent;
  silent.keep_back(0, 100);
  EXPECT_THAT(silent.broken(), only(kNeverStarted));
}

TEST(FailoverRule, OnRealProcessesTheyDoSoWithGeneratedFramesASecondAfterAnyStall) {
  Drive silent;
  silent.run.mode = "run";
  silent.keep_back(0, 100);
  EXPECT_THAT(silent.broken(), only(kNeverStarted));
  Drive drive;
  drive.run.mode = "run";
  drive.withhold(50);
  drive.add(CarFault{at(900ms), kSender, CarTrouble::kStalled, at(990ms)});
  EXPECT_THAT(drive.broken(), only(kDirectInterrupted));
  drive.all<CarFault>().back().until += 20ms;
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(FailoverRule, TheSimulatorsDecoderGetsOnlyTheTimeThatItIsCharged) {
  Drive drive;
  drive.of<Captured>(50).reference = 49;
  drive.lose(50);
  drive.of<DirectFrame>(50).receptions[0].stragglers[0].arrival = capture_of(50) + 46ms;
  EXPECT_THAT(drive.broken(), only(kDirectInterrupted));
}

// The link's least delay is 1.5 ms, so no car could show a frame that came after 48.5 ms.
TEST(FailoverRule, AStreamMustStartThoughItsFramesComeTooNearTheirDeadlineToBeShown) {
  const auto arriving_after = [](Duration age) {
    Drive drive;
    for (FrameNumber frame = 0; frame <= 100; ++frame) {
      drive.lose(frame);
      drive.of<DirectFrame>(frame).receptions[0].stragglers[0].arrival = capture_of(frame) + age;
    }
    return drive.broken();
  };
  for (const Duration age : {48500us, 48501us, 50000us})
    EXPECT_THAT(arriving_after(age), only(kNeverStarted)) << age.count();
  EXPECT_THAT(arriving_after(50001us), nothing());
}

TEST(FailoverRule, TheTimeRunsOnThroughAHandoff) {
  Drive drive = drive_with(kKill);
  drive.add(Moved{at(3s), kReceiver, kNeighbour, 50ms});
  drive.round_trip(at(3981ms));
  EXPECT_THAT(drive.broken(), only(kNoRepairPath));
}

TEST(FailoverRule, AChainedStreamStartsAtAKeyFrame) {
  Drive drive = drive_with({at(0s), kHome, SiteTrouble::kKilled, at(15s)});
  drive.all<SourceStarted>()[0].chained = true;
  drive.round_trip(at(1500ms));
  for (FrameNumber frame = 0; frame < 100; ++frame) drive.withhold(frame);
  for (FrameNumber frame = 1; frame < 100; ++frame) drive.of<Captured>(frame).reference = frame - 1;
  EXPECT_THAT(drive.broken(), nothing());
  drive.of<Captured>(50).reference.reset();
  EXPECT_THAT(drive.broken(), only(kNeverStarted));
}

TEST(FailoverRule, AFrameCountsOnceHoweverManyFaultsOverlap) {
  Drive drive = drive_with(kKill);
  drive.fault({at(2100ms), kHome, SiteTrouble::kCut, at(15s), true});
  drive.round_trip(at(2500ms));
  for (FrameNumber frame = 100; frame < 220; frame += 4) drive.lose(frame);
  EXPECT_EQ(drive.judge().summary["failovers"]["rescues"]["any of the faults"]["repairable"], 30);
}

TEST(FailoverRule, APathThatRescuesNothingIsNoPath) {
  Drive drive = drive_with(kKill);
  drive.round_trip(at(2500ms));
  drive.rescue(40);   // before the fault
  drive.rescue(400);  // after it
  for (FrameNumber frame = 100; frame < 176; frame += 4) drive.lose(frame);
  EXPECT_THAT(drive.broken(), nothing());
  drive.lose(176);
  EXPECT_THAT(drive.broken(), only(kNoRescues));
  drive.rescue(301);
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(FailoverRule, ReceiversWithFewChancesAreJudgedTogether) {
  Findings findings;
  findings.failover.rescues["a fault"] = {49, 0};
  conclude_rescues({}, findings);
  EXPECT_THAT(findings.violations, nothing());
  findings.failover.rescues["a fault"] = {50, 0};
  conclude_rescues({}, findings);
  EXPECT_EQ(findings.violations["failover"]["no_rescues"].count, 1);
}

// One frame is rescued. From 4 s on, every fifth lacks a packet. Those of the first 2 s are not held against
// anyone.
Drive drive_with_easy_losses(FrameNumber count) {
  Drive drive(20s);
  drive.round_trip(at(1s));
  drive.rescue(90);
  for (FrameNumber loss = 0; loss < 10 + count; ++loss) drive.lose(100 + 5 * loss);
  return drive;
}

TEST(FailoverRule, RescuesMayNotStopThoughNoRelayIsKnownToHaveFailed) {
  EXPECT_THAT(drive_with_easy_losses(19).broken(), nothing());
  Drive drive = drive_with_easy_losses(20);
  EXPECT_THAT(drive.broken(), only(kRescuesStopped));
  drive.rescue(201);
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(FailoverRule, AReceiverWithTwentyEasyChancesIsOwedARescueAndSoAreAllWithFifty) {
  Drive drive(20s);
  drive.round_trip(at(1s));
  for (FrameNumber loss = 0; loss < 19; ++loss) drive.lose(100 + 2 * loss);
  const Judgement judgement = drive.judge();
  EXPECT_THAT(drive.broken(), nothing());
  EXPECT_EQ(judgement.summary["failovers"]["rescues"]["the start"]["repairable"], 19);
  drive.lose(140);
  EXPECT_THAT(drive.broken(), only(kRescuesStopped));
}

TEST(FailoverRule, ABreakInThePathForgivesNoChanceThatWasWastedBeforeIt) {
  Drive drive = drive_with_easy_losses(35);
  drive.add(CarFault{at(8010ms), kSender, CarTrouble::kUplinkStalled, at(8020ms)});
  EXPECT_THAT(drive.broken(), only(kRescuesStopped));
}

// The cap earns 4,000 bytes in each 200 ms.
Drive drive_that_spends(uint32_t bytes) {
  Drive drive = drive_with_easy_losses(60);
  for (Duration when = 200ms; when < 20s; when += 200ms) drive.spend(at(when), bytes);
  return drive;
}

TEST(FailoverRule, RescuesAreOwedWhileTheCapCanPayForOneAndForAFailover) {
  EXPECT_THAT(drive_that_spends(3'750).broken(), only(kRescuesStopped));
}

// This cap earns 500 bytes in each 200 ms, so a repair and a failover take over 15% of it.
TEST(FailoverRule, RescuesAreOwedUntilMostOfASmallCapIsSpent) {
  for (const uint32_t bytes : {410, 440}) {
    Drive drive(30s);
    drive.run.budget_share = 0.01;
    drive.round_trip(at(1s));
    for (FrameNumber loss = 0; loss < 40; ++loss) drive.lose(400 + 5 * loss);
    for (Duration when = 200ms; when < 30s; when += 200ms) drive.spend(at(when), bytes);
    EXPECT_EQ(testing::Value(drive.broken(), testing::Contains("failover.rescues_stopped")), bytes == 410);
  }
}

TEST(FailoverRule, AChanceIsEasyOnlyIfTheEncoderLeavesTimeForARepair) {
  Drive drive = drive_with_easy_losses(20);
  drive.run.groups[0].capture_time = 6ms;
  drive.run.groups[0].encode_time = 20ms;
  EXPECT_THAT(drive.broken(), only(kRescuesStopped));
  drive.run.groups[0].encode_time = 22ms;
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(FailoverRule, AChanceIsNotEasyIfAPromptRequestWaitedTooLongForASharedChannel) {
  const auto broken = [](bool shared, Duration asked, Duration heard) {
    Drive drive = drive_with_easy_losses(20);
    if (shared) drive.add(Crowd{at(0s), kSender});
    DirectMessage& request = drive.ask(200);
    request.at = capture_of(200) + asked;
    request.fates[0].arrival = capture_of(200) + heard;
    return drive.broken();
  };
  EXPECT_THAT(broken(true, 14ms, 45ms), nothing());
  EXPECT_THAT(broken(true, 14ms, 30ms), only(kRescuesStopped));
  EXPECT_THAT(broken(true, 30ms, 45ms), only(kRescuesStopped));
  EXPECT_THAT(broken(false, 14ms, 45ms), only(kRescuesStopped));
}

TEST(FailoverRule, AChanceStaysEasyIfItsFirstRequestWasLostAndASecondCameLate) {
  Drive drive = drive_with_easy_losses(20);
  drive.add(Crowd{at(0s), kSender});
  drive.ask(200).fates[0].arrival = kNever;
  DirectMessage& again = drive.ask(200);
  again.at = capture_of(200) + 43ms;
  again.fates[0].arrival = capture_of(200) + 45ms;
  EXPECT_THAT(drive.broken(), only(kRescuesStopped));
}

TEST(FailoverRule, AChanceIsNotEasyIfASharedChannelHeldBackTheFramesOtherPackets) {
  for (const bool shared : {false, true}) {
    Drive drive = drive_with_easy_losses(20);
    if (shared) drive.add(Crowd{at(0s), kSender});
    drive.of<DirectFrame>(200).receptions[0].stragglers.push_back({1, 9, capture_of(200) + 40ms});
    EXPECT_EQ(drive.broken().empty(), shared);
  }
}

TEST(FailoverRule, NoRescueIsOwedWithoutRoomUnderTheCapOrAWorkingRelay) {
  EXPECT_THAT(drive_that_spends(3'880).broken(), nothing());
  Drive unserved = drive_with_easy_losses(20);
  unserved.fault({at(3s), kHome, SiteTrouble::kRepairsDropped, kNever});
  EXPECT_THAT(unserved.broken(), only(kRescuesStopped));
  unserved.fault({at(3s), kNeighbour, SiteTrouble::kRepairsDropped, kNever});
  EXPECT_THAT(unserved.broken(), nothing());
}

TEST(FailoverRule, RoomUnderTheCapIsReckonedFromTheVideoAndNotFromItsFloor) {
  Drive drive = drive_with_easy_losses(20);
  drive.all<SourceStarted>()[0].floor_bytes_per_s /= 4;
  for (Duration when = 1s; when < 20s; when += 1s) drive.spend(at(when), 4'000);
  EXPECT_THAT(drive.broken(), only(kRescuesStopped));
}

// The relay drops repairs from 1 s on, and the first that it gets is sent at 4.016 s.
Drive drive_that_loses_a_repair(Instant mended = at(15s)) {
  Drive drive = drive_with({at(1s), kHome, SiteTrouble::kRepairsDropped, mended});
  drive.lose(100);
  drive.ask(100);
  MeteredDatagram& upload = drive.upload(100);
  upload.fate = CellularFate::kLost;
  upload.arrival = kNever;
  return drive;
}

TEST(FailoverRule, ARelayThatLosesRepairsIsTimedFromTheFirstThatItLoses) {
  Drive drive = drive_that_loses_a_repair();
  drive.round_trip(at(5997ms));
  EXPECT_THAT(drive.broken(), only(kNoRepairPath));
  drive.round_trip(at(5996ms));
  EXPECT_THAT(drive.broken(), nothing());
  EXPECT_EQ(failover_ms(drive), 2000);
}

TEST(FailoverRule, AFloodedRelayIsTimedFromTheFirstUploadThatItLeavesUnserved) {
  Drive drive = drive_with({at(1s), kHome, SiteTrouble::kFlooded, at(15s)});
  drive.rescue(50);
  EXPECT_THAT(drive.broken(), nothing());
  drive.lose(100);
  drive.ask(100);
  drive.upload(100);
  drive.round_trip(at(5997ms));
  EXPECT_THAT(drive.broken(), only(kNoRepairPath));
  drive.round_trip(at(5996ms));
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(FailoverRule, ARelayThatLosesRepairsIsClearedOnlyByARepairOrOnceItHasMended) {
  const auto probe_it = [](Drive& drive) {
    drive.round_trip(at(5s));
    for (MeteredDatagram& datagram : drive.all<MeteredDatagram>()) datagram.relay = kHome;
  };
  Drive drive = drive_that_loses_a_repair();
  probe_it(drive);
  EXPECT_THAT(drive.broken(), only(kNoRepairPath));
  drive.rescue(130);
  EXPECT_THAT(drive.broken(), nothing());
  Drive mended = drive_that_loses_a_repair(at(4500ms));
  probe_it(mended);
  EXPECT_THAT(mended.broken(), nothing());
}

TEST(FailoverRule, ARepairThatArrivesThroughAnotherRelayProvesThePath) {
  Drive drive = drive_that_loses_a_repair();
  drive.rescue(130);
  for (MeteredDatagram& datagram : drive.all<MeteredDatagram>())
    if (datagram.at > at(5s)) datagram.relay = kNeighbour;
  EXPECT_THAT(drive.broken(), nothing());
  drive.all<MeteredDatagram>().back().arrival = at(6017ms);
  EXPECT_THAT(drive.broken(), testing::Contains("failover.no_repair_path"));
}

TEST(FailoverRule, ARelayThatAnswersTooLateForAnyRepairHasFailed) {
  Drive drive = drive_with({at(2s), kHome, SiteTrouble::kLagging, at(15s)});
  drive.round_trip(at(2500ms));
  EXPECT_THAT(drive.broken(), nothing());
  for (MeteredDatagram& datagram : drive.all<MeteredDatagram>()) datagram.relay = kHome;
  EXPECT_THAT(drive.broken(), only(kNoRepairPath));
}

// The relay dies at once, and the receiver hears that many frames and then nothing until 4.01 s. A frame
// earns 800 bytes.
Drive drive_that_goes_deaf(FrameNumber heard) {
  Drive drive = drive_with({at(50ms), kHome, SiteTrouble::kKilled, at(15s)});
  for (FrameNumber frame = heard; frame < 100; ++frame) drive.lose(frame, 10);
  return drive;
}

TEST(FailoverRule, TheCapWinsUntilTheNextDirectDatagramAndIsListed) {
  Drive drive = drive_that_goes_deaf(3);
  drive.round_trip(at(5991ms));
  EXPECT_THAT(drive.broken(), only(kNoRepairPath));
  drive.round_trip(at(5990ms));
  const Judgement judgement = drive.judge();
  EXPECT_THAT(drive.broken(), nothing());
  EXPECT_EQ(judgement.summary["set_aside"][0]["clause"], "cap_wins");
  EXPECT_THAT(judgement.verdict, testing::HasSubstr("before its stream could pay"));
}

// The relay dies at once. The receiver hears one packet of each frame, and has no round trip for 4 s.
Drive drive_that_hears_little() {
  Drive drive = drive_with({at(50ms), kHome, SiteTrouble::kKilled, at(15s)});
  for (FrameNumber frame = 0; frame < 100; ++frame) drive.lose(frame, 9);
  drive.round_trip(at(4100ms));
  return drive;
}

TEST(FailoverRule, AReceiverThatHasJoinedIsOwedAPathThoughItHasShownNothing) {
  Drive drive = drive_that_hears_little();
  drive.ask(5);
  EXPECT_THAT(drive.broken(), only(kNoRepairPath));
}

TEST(FailoverRule, SoIsOneThatHearsItsSenderAndHasNotJoined) {
  EXPECT_THAT(drive_that_hears_little().broken(), only(kNoPathBeforeJoining));
}

TEST(FailoverRule, TheCapDoesNotWinOnceTheVideoHeardCouldPay) {
  Drive later = drive_that_goes_deaf(4);
  later.round_trip(at(4100ms));
  EXPECT_THAT(later.broken(), only(kNoRepairPath));
  Drive told = drive_that_goes_deaf(3);
  told.round_trip(at(4100ms));
  told.add(DirectMessage{at(1s), kSender, DirectKind::kNotice, kStream, {}, {{kReceiver, at(1002ms)}}});
  EXPECT_THAT(told.broken(), only(kNoRepairPath));
}

TEST(FailoverRule, AViewerHasARoundTripEveryFourSecondsThoughNoRelayHasFailed) {
  for (const Duration gap : {3900ms, 4100ms}) {
    Drive drive(8s);
    drive.has_all_round_trips = true;
    for (const Duration begun : {Duration{1s}, 1s + gap}) drive.round_trip(at(begun));
    if (gap < 4s) {
      EXPECT_THAT(drive.broken(), nothing());
      continue;
    }
    EXPECT_THAT(drive.broken(), only(kPathLost));
    drive.add(CarFault{at(3s), kReceiver, CarTrouble::kUplinkStalled, at(3100ms)});
    EXPECT_THAT(drive.broken(), nothing());
  }
}

}  // namespace
}  // namespace sidelink::lab::check
