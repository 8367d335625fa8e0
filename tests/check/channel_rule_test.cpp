// Records of streams that wait for a place on a shared channel, or yield one, rightly and wrongly.
#include "check/drive.h"

namespace sidelink::lab::check {
namespace {

void add_crowd(Drive& drive, Duration until, bool full) {
  for (Duration time = kCrowdSlot; time <= until; time += kCrowdSlot)
    drive.add(Crowd{.at = at(time), .car = kSender, .streams_in_earshot = full ? 20U : 2U, .full = full});
}

// The stream is sent until `ends`, and then waits for the 2 s that remain.
Drive yielding(Duration warns, Duration ends) {
  Drive drive(ends + 2s);
  add_crowd(drive, ends + 2s, true);
  drive.keep_back(static_cast<FrameNumber>(ends / kInterval + 1),
                  static_cast<FrameNumber>((ends + 2s) / kInterval));
  drive.add(Claimed{at(0s), kSender, Standing::kSending});
  drive.add(Claimed{at(warns), kSender, Standing::kYielding});
  drive.add(Claimed{at(ends + kInterval + 5ms), kSender, Standing::kWaiting});
  return drive;
}

TEST(ChannelRule, AStreamYieldsOnlyAfterThirtySecondsAndFiveOfWarning) {
  EXPECT_THAT(yielding(25s, 30s).broken(), nothing());
  EXPECT_THAT(yielding(24s, 29s).broken(), only(kYieldedEarly));
  EXPECT_THAT(yielding(30s, 34s).broken(), only(kYieldedEarly));
}

TEST(ChannelRule, AnIdleStreamGivesWayAtOnceOnlyWhileAnUrgentOneWaits) {
  for (const Duration waited_at : {10'250ms, 5'000ms}) {
    Drive drive = yielding(10s, 10s);
    drive.add(Air{.at = at(waited_at), .car = kSender, .may_give_way = true});
    EXPECT_EQ(drive.broken().empty(), waited_at > 10s);
  }
}

TEST(ChannelRule, PicturesAreSkippedOnlyOnAFullChannelAndNeverTwoInARowAndCountAsMissed) {
  Drive drive;
  drive.run.groups[0].fps = 30;
  drive.add(Skipped{capture_of(10) + 1ms, kSender, true});
  EXPECT_THAT(drive.broken(), only(kSkippedWithRoom));
  drive.add(Air{.at = capture_of(10), .car = kSender, .tight = true});
  EXPECT_THAT(drive.broken(), nothing());
  const auto frames = drive.judge().summary["frames"];
  EXPECT_EQ(frames["due"].get<int>() - frames["shown"].get<int>(), 1);
  EXPECT_EQ(frames["unsent_share"], frames["missed_share"]);
  drive.add(Skipped{capture_of(10) + 34ms, kSender, true});
  EXPECT_THAT(drive.broken(), only(kSkippedTooMany));
}

TEST(ChannelRule, ACarsLimitExcusesSkipsOnlyWhileItBinds) {
  Drive drive;
  drive.run.groups[0].fps = 30;
  drive.run.groups[0].station_share = 0.03;
  for (const Duration later : {1ms, 34ms}) drive.add(Skipped{capture_of(10) + later, kSender, true});
  EXPECT_THAT(drive.broken(), only(kSkippedWithRoom));
  drive.add(Air{.at = capture_of(10), .car = kSender, .tight = true});
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(ChannelRule, AFrameIsAskedToFitOnePacketOnlyOnAFullChannel) {
  Drive drive;
  drive.add(Air{.at = capture_of(9), .car = kSender});
  drive.add(SizeAsked{capture_of(10), kSender, 10, kSqueezedFrameBytes, true});
  EXPECT_THAT(drive.broken(), only(kSqueezedWithRoom));
  drive.add(Air{.at = capture_of(10), .car = kSender, .squeezed = true});
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(ChannelRule, NoCarSendsForMoreThanItsLimit) {
  Drive drive;
  drive.run.groups[0].station_share = 0.03;
  drive.add(Air{.at = at(1s), .car = kSender, .sent_most = 29'990us});
  EXPECT_THAT(drive.broken(), nothing());
  drive.add(Air{.at = at(2s), .car = kSender, .sent_most = 30'010us});
  EXPECT_THAT(drive.broken(), only(kOverStationLimit));
}

TEST(ChannelRule, OnlyAFullChannelExcusesAStreamThatDoesNotStart) {
  for (const bool full : {true, false}) {
    Drive drive(8s);
    drive.fault({at(0s), SiteId{1}, SiteTrouble::kKilled, at(8s)});
    add_crowd(drive, 8s, full);
    drive.keep_back(0, 99);
    drive.add(Claimed{at(0s), kSender, Standing::kWaiting});
    drive.add(Claimed{capture_of(100), kSender, Standing::kSending});
    if (full) {
      EXPECT_THAT(drive.broken(), nothing());
      EXPECT_EQ(drive.judge().summary["frames"]["causes"]["channel_full"], 100);
    } else {
      EXPECT_THAT(drive.broken(), testing::UnorderedElementsAre("failover.stream_did_not_start",
                                                                "failover.waited_though_channel_had_room"));
    }
  }
}

// The stream says until then that it waits, on a channel that was last full at 2 s.
Drive waiting_until(FrameNumber placed) {
  Drive drive(8s);
  add_crowd(drive, 8s, true);
  for (Crowd& crowd : drive.all<Crowd>()) crowd.full = crowd.at <= at(2s);
  drive.keep_back(0, placed - 1);
  drive.add(Claimed{at(0s), kSender, Standing::kWaiting});
  drive.add(Claimed{capture_of(placed), kSender, Standing::kSending});
  return drive;
}

TEST(ChannelRule, AChannelIsNotFullOnceItsCountsHaveShownRoom) {
  EXPECT_THAT(waiting_until(55).broken(), nothing());
  EXPECT_THAT(waiting_until(65).broken(), only(kWaitedWithRoom));
}

TEST(ChannelRule, AStreamOnAFullChannelStartsOrSaysThatItWaitsWithNoFaultToo) {
  Drive drive;
  add_crowd(drive, 4s, true);
  drive.keep_back(0, 49);
  EXPECT_THAT(drive.broken(), only(kNeverStarted));
}

void add_places(Drive& drive, Duration from, Duration until, Places places) {
  places.car = kSender;
  for (places.at = at(from + kCrowdSlot); places.at <= at(until); places.at += kCrowdSlot) drive.add(places);
}

TEST(ChannelRule, AStreamWaitsAMinuteForEachRoundOfPlacesWhateverItsCarSaysMeanwhile) {
  const auto waiting = [](Duration span, uint32_t streams_waiting) {
    Drive drive(span);
    add_crowd(drive, span, true);
    add_places(drive, 0s, span, {.places = 3, .streams_heard = 3, .streams_waiting = streams_waiting});
    drive.keep_back(0, static_cast<FrameNumber>(span / kInterval));
    drive.add(Claimed{at(0s), kSender, Standing::kWaiting});
    drive.add(Claimed{at(30s), kSender, Standing::kIdle});
    drive.add(Claimed{at(31s), kSender, Standing::kWaiting});
    return drive.broken();
  };
  EXPECT_THAT(waiting(59s, 3), nothing());
  EXPECT_THAT(waiting(61s, 3), only(kStarved));
  EXPECT_THAT(waiting(119s, 4), nothing());
  EXPECT_THAT(waiting(121s, 4), only(kStarved));
}

TEST(ChannelRule, NoStreamStartsWhereEveryPlaceIsTaken) {
  const auto starting = [](uint32_t heard) {
    Drive drive(4s);
    add_crowd(drive, 4s, true);
    add_places(drive, 0s, 4s, {.places = 3, .streams_heard = heard});
    drive.keep_back(0, 49);
    drive.add(Claimed{at(0s), kSender, Standing::kWaiting});
    drive.add(Claimed{capture_of(50), kSender, Standing::kSending});
    return drive.broken();
  };
  EXPECT_THAT(starting(2), nothing());
  EXPECT_THAT(starting(3), only(kStartedWhenFull));
}

TEST(ChannelRule, NoStreamStaysOnAnOverfullChannelBeyondItsTenureAndItsWarning) {
  const auto staying = [](Duration overfull_from, Duration until) {
    Drive drive(until);
    add_crowd(drive, until, true);
    add_places(drive, 0s, overfull_from, {.places = 3, .streams_heard = 2});
    add_places(drive, overfull_from, until, {.places = 3, .streams_heard = 3});
    drive.add(Claimed{at(0s), kSender, Standing::kSending});
    return drive.broken();
  };
  EXPECT_THAT(staying(2s, 35s), nothing());
  EXPECT_THAT(staying(2s, 36s), only(kStayedWhenOverfull));
  EXPECT_THAT(staying(40s, 45s), nothing());
  EXPECT_THAT(staying(40s, 46s), only(kStayedWhenOverfull));
}

constexpr FrameNumber kWithheld = 200;  // captured at 8 s

// A frame that was whole with `spare` left is not shown. The receiver sends feedback
// every 250 ms. Each takes 4 ms, where the link's least delay is 1.5 ms, and a notice answers it.
Drive withholding(Duration spare) {
  Drive drive(9s);
  add_crowd(drive, 9s, false);
  drive.lose(kWithheld);
  drive.of<DirectFrame>(kWithheld).receptions[0].stragglers[0].arrival =
      capture_of(kWithheld) + kFrameDeadline - spare;
  for (Instant sent = at(0s); sent < at(9s); sent += 250ms) {
    drive.add(DirectMessage{sent, kReceiver, DirectKind::kFeedback, kStream, {}, {{kSender, sent + 4ms}}});
    drive.add(
        DirectMessage{sent + 5ms, kSender, DirectKind::kNotice, kStream, {}, {{kReceiver, sent + 9ms}}});
  }
  return drive;
}

// The best feedback is 42 ms old, so 200 ppm between the clocks are 8 microseconds.
TEST(ChannelRule, TheDoubtFollowsTheClocksTrueDriftBothWays) {
  const auto broken = [](Duration spare, double receivers_ppm) {
    Drive drive = withholding(spare);
    drive.run.convoys[0].drifts_ppm = {0, receivers_ppm};
    return drive.broken();
  };
  EXPECT_THAT(broken(4025us, 0), only(kDirectInterrupted));
  EXPECT_THAT(broken(4025us, 200), nothing());
  EXPECT_THAT(broken(4015us, 0), nothing());
  EXPECT_THAT(broken(4015us, -200), only(kDirectInterrupted));
}

// The margin is 4 ms for the feedback, and 20 microseconds of drift.
TEST(ChannelRule, AFrameMayBeWithheldOnlyForTheWaitThatItsFeedbackHad) {
  EXPECT_THAT(withholding(4000us).broken(), nothing());
  EXPECT_EQ(withholding(4000us).judge().summary["set_aside"][0]["clause"], "clock_in_doubt");
  EXPECT_THAT(withholding(4050us).broken(), only(kDirectInterrupted));

  Drive unshared = withholding(4000us);
  unshared.all<Crowd>().clear();
  EXPECT_THAT(unshared.broken(), only(kDirectInterrupted));
  unshared.of<DirectFrame>(kWithheld).receptions[0].stragglers[0].arrival += 550us;
  EXPECT_THAT(unshared.broken(), nothing());
}

TEST(ChannelRule, WhileARelayIsDownNoDoubtOfClocksExcusesAWithheldFrame) {
  for (const Duration spare : {4000us, 4050us}) {
    Drive drive = withholding(spare);
    drive.fault({at(0s), kNeighbour, SiteTrouble::kKilled, at(9s)});
    EXPECT_THAT(drive.broken(), only(spare == 4ms ? kWithheldInDoubt : kDirectInterrupted));
  }
}

TEST(ChannelRule, OneQuickFeedbackEndsTheExcuseOnceANoticeHasFollowedIt) {
  for (const bool followed : {true, false}) {
    Drive drive = withholding(3ms);
    const Instant sent = followed ? at(7900ms) : at(8010ms);
    drive.add(DirectMessage{sent, kReceiver, DirectKind::kFeedback, kStream, {}, {{kSender, sent + 1500us}}});
    EXPECT_EQ(drive.broken().size(), followed ? 1 : 0);
  }
}

TEST(ChannelRule, ANoticeToAnotherReceiverTellsThisOneNothing) {
  Drive drive = withholding(3ms);
  drive.add(
      DirectMessage{at(7900ms), kReceiver, DirectKind::kFeedback, kStream, {}, {{kSender, at(7901500us)}}});
  for (DirectMessage& message : drive.all<DirectMessage>()) {
    if (message.kind == DirectKind::kNotice) message.to = message.at > at(7900ms) ? kBystander : kReceiver;
  }
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(ChannelRule, UntilANoticeComesTheDoubtIsThatOfTheJoin) {
  for (const Duration join_took : {1500us, 4000us}) {
    Drive drive = withholding(7ms);
    for (DirectMessage& message : drive.all<DirectMessage>())
      if (message.kind == DirectKind::kNotice) message.fates[0].arrival = kNever;
    drive.add(DirectMessage{at(0s), kReceiver, DirectKind::kJoin, kStream, {}, {{kSender, at(join_took)}}});
    drive.add(DirectMessage{
        at(5ms), kSender, DirectKind::kWelcome, kStream, {}, {{kReceiver, at(7ms)}}, kReceiver});
    EXPECT_EQ(drive.broken().empty(), join_took == 4ms) << "8 s of drift are 4 ms";
  }
}

TEST(ChannelRule, AFeedbackFromBeforeTheViewingBoundsNoClock) {
  for (const Duration when : {-10ms, 10ms}) {
    Drive drive = withholding(7ms);
    for (DirectMessage& message : drive.all<DirectMessage>())
      if (message.kind == DirectKind::kFeedback && message.at > at(1s)) message.fates[0].arrival = kNever;
    drive.add(DirectMessage{
        at(when), kReceiver, DirectKind::kFeedback, kStream, {}, {{kSender, at(when + 1500us)}}});
    EXPECT_EQ(drive.broken().size(), when < 0us ? 0 : 1);
  }
}

// No exchange is completed after the first second, so the bound has drifted by over 3.5 ms.
TEST(ChannelRule, AStaleClockBoundIsExcusedIfMessagesWereLostButNotIfTheyWereNeverSent) {
  for (const DirectKind kind : {DirectKind::kFeedback, DirectKind::kNotice}) {
    const auto missing = [&](const DirectMessage& message) {
      return message.kind == kind && message.at > at(1s);
    };
    Drive drive = withholding(7ms);
    for (DirectMessage& message : drive.all<DirectMessage>())
      if (missing(message)) message.fates[0].arrival = kNever;
    EXPECT_THAT(drive.broken(), nothing());
    std::erase_if(drive.all<DirectMessage>(), missing);
    EXPECT_THAT(drive.broken(), only(kDirectInterrupted));
  }
}

}  // namespace
}  // namespace sidelink::lab::check
