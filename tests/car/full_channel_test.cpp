// A channel past its capacity: the room that is really there, half the frame rate, urgent views, and a car's
// limit.
#include "car/sharing.h"

namespace sidelink::car {
namespace {

using wire::Wish;

constexpr wire::Need kLeanNeed{0.032, 0.32, kPeriod, 0.052};  // of a scene that takes two packets
constexpr uint32_t kLeanPlaces = 21;

struct FullChannel : Sharing {
  FullChannel() { channel.set_source(kFullRate, true, 0, true); }

  void hear(uint32_t first, uint32_t count, Standing standing, Wish wish, Duration age = {},
            std::optional<double> foreign_load = {}) {
    for (uint32_t car = first; car < first + count; ++car) {
      const wire::Claim claim{
          .standing = standing, .age = age, .need = kLeanNeed, .wish = wish, .foreign_load = foreign_load};
      channel.note_offer(CarId{car}, StreamId{car}, claim, now, now);
    }
  }

  // Of the pictures of one second, in such a scene.
  int count_skipped(const std::function<void()>& neighbours) {
    int skipped = 0;
    run(990ms, [&] {
      neighbours();
      skipped += channel.skips(now) ? 1 : 0;
      channel.note_asked(kSqueezedFrameBytes);
      for (int lesson = 0; lesson < 100; ++lesson) channel.note_piece({.bytes = Bytes(kLeanFrameBytes)});
    });
    return skipped;
  }
};

TEST_F(FullChannel, ReceiversAcknowledgeAsOftenAtHalfTheFrameRate) {
  hear(1, 10, Standing::kSending, Wish::kOrdinary);
  EXPECT_EQ(channel.frames_per_feedback(kPeriod, now), 2);
  EXPECT_EQ(channel.frames_per_feedback(2 * kPeriod, now), 1);
}

TEST_F(FullChannel, EverySecondPictureIsSkippedOnlyWhileTheSmallestFramesDoNotFit) {
  const auto roomy = [&] { hear(100, 11, Standing::kSending, Wish::kOrdinary); };
  const auto full = [&] { hear(100, 14, Standing::kSending, Wish::kOrdinary); };
  run(2s, roomy);
  EXPECT_EQ(count_skipped(roomy), 0);
  count_skipped(full);
  EXPECT_EQ(count_skipped(full), 15);
  EXPECT_NEAR(to_ms(channel.claim(now).need.period), 2 * to_ms(kPeriod), 0.1);
  run(5s, roomy);
  EXPECT_EQ(count_skipped(roomy), 0);
}

TEST_F(FullChannel, AnEasySceneTakesOnePacketAFrameOnlyOnAFullChannelAndSkipsNone) {
  run(2s, [&] { hear(100, 11, Standing::kSending, Wish::kOrdinary); });
  EXPECT_GT(fair_mbps(), 0.5);
  run(2s, [&] { hear(100, 14, Standing::kSending, Wish::kOrdinary); });
  EXPECT_NEAR(fair_mbps(), 0.25, 0.005);
  EXPECT_FALSE(channel.halved());
}

TEST_F(FullChannel, AHalvedStreamTakesUpItsFullRateOnceItsSceneIsEasy) {
  const auto full = [&] { hear(100, 14, Standing::kSending, Wish::kOrdinary); };
  run(2s, full);
  count_skipped(full);
  ASSERT_TRUE(channel.halved());
  run(6s, [&] {
    full();
    const size_t bytes = (channel.halved() ? 2 : 1) * kSqueezedFrameBytes;
    channel.note_asked(bytes);
    channel.note_piece({.reference = 0, .bytes = Bytes(bytes)});
  });
  EXPECT_FALSE(channel.halved());
}

TEST_F(FullChannel, AStreamThatHasNotBegunClaimsWhatItsKeyFramesForetell) {
  const auto claim_after = [&](size_t bytes, bool begun, int frames) {
    for (int frame = 0; frame < frames; ++frame) {
      channel.note_asked(kSqueezedFrameBytes, begun);
      channel.note_piece({.reference = begun ? std::optional(0U) : std::nullopt, .bytes = Bytes(bytes)});
    }
    return channel.claim(now).need.load_least;
  };
  const double plain = claim_after(3600, false, 1);
  EXPECT_NEAR(plain, kLeanNeed.load_least, 0.002);
  EXPECT_GT(claim_after(8000, false, 1), 1.8 * plain);
  EXPECT_NEAR(claim_after(kSqueezedFrameBytes, true, 60), plain, 0.002);
}

TEST_F(FullChannel, ALoneStreamShrinksOnlyWhereOtherTrafficFillsTheChannelAndSoonKnowsThat) {
  run(5s, [&] { channel.air().note_reading(0.4, now); });
  EXPECT_EQ(fair_mbps(), 4);
  now += 3s;
  run(300ms, [&] { channel.air().note_reading(0.68, now); });
  EXPECT_LT(fair_mbps(), 1);
}

TEST_F(FullChannel, FirstReadingsCostNoStreamItsLeastRate) {
  const auto colliding = [&] {
    hear(100, 6, Standing::kSending, Wish::kOrdinary);
    channel.air().note_video(1200);
    channel.air().note_reading(0.5, now);
  };
  run(1s, colliding);
  EXPECT_GT(fair_mbps(), 0.5);
  run(1s, colliding);
  EXPECT_LT(fair_mbps(), 0.3);
}

TEST_F(FullChannel, NoticesToItsFirstReceiverHoldNoneUpOnceOthersHaveJoined) {
  const auto others = [&] { hear(100, 12, Standing::kSending, Wish::kOrdinary); };
  run(1s, others);
  Ration ration;
  channel.set_viewers(1);
  while (channel.admits(Sort::kNotice, ration, now)) continue;
  channel.set_viewers(3);
  EXPECT_FALSE(channel.admits(Sort::kNotice, ration, now));
  run(150ms, others);
  EXPECT_TRUE(channel.admits(Sort::kNotice, ration, now));
}

TEST(AirGauge, FirstReadingsAreNotBelievedWhileStreamsCollide) {
  AirGauge gauge({});
  Instant now{1h};
  for (int reading = 0; reading < 4; ++reading, now += 100ms) {
    gauge.note_video(1200);
    gauge.note_reading(0.9, now);
  }
  EXPECT_EQ(gauge.foreign_load(now), std::nullopt);
}

// The video that the radio sensed meanwhile was dropped at the socket.
TEST(AirGauge, AStallDoesNotMakeVideoPassForOtherTraffic) {
  AirGauge gauge({});
  Instant now{1h};
  for (int reading = 0; reading < 50; ++reading) {
    for (int packet = 0; packet < 60; ++packet) gauge.note_video(1200);
    gauge.note_reading(0.5, now += 100ms);
  }
  const double before = gauge.foreign_load(now).value();
  gauge.note_reading(0.5, now += 900ms);
  EXPECT_NEAR(gauge.foreign_load(now).value(), before, 0.01);
}

TEST(AirGauge, ReadingsThatBecomeRareAreFollowedAgain) {
  AirGauge gauge({});
  Instant now{1h};
  for (int reading = 0; reading < 50; ++reading) gauge.note_reading(0.07, now += 100ms);
  for (int reading = 0; reading < 30; ++reading) gauge.note_reading(0.35, now += 1s);
  EXPECT_NEAR(gauge.foreign_load(now).value(), 0.5, 0.02);
}

TEST_F(FullChannel, StallsThatFollowEachOtherDoNotPassForASlowerCamera) {
  run(1s, [] {});
  for (int stall = 0; stall < 5; ++stall) {
    now += 4 * kPeriod;
    run(kPeriod, [] {});
    EXPECT_NEAR(to_ms(channel.period()), to_ms(kPeriod), 0.1);
    run(2 * kPeriod, [] {});
  }
}

TEST_F(FullChannel, AWaitingStreamDoesNotClaimWhatTheLastOneTookInTrouble) {
  const auto claim_after_keys = [&](bool begun) {
    for (int frame = 0; frame < 60; ++frame) {
      channel.note_asked(kSqueezedFrameBytes, begun);
      channel.note_piece({.bytes = Bytes(3600)});
    }
    return channel.claim(now).need.load_least;
  };
  const double fresh = claim_after_keys(false);
  ASSERT_GT(claim_after_keys(true), 1.5 * fresh);
  EXPECT_EQ(claim_after_keys(false), fresh);
}

TEST(AirGauge, ManyStreamsTogetherResendNoMoreThanOneWould) {
  const auto burst_of = [](size_t streams) {
    AirGauge gauge({});
    gauge.set_streams(streams);
    const Instant now{1h};
    gauge.note_reading(0.45, now);
    Ration ration;
    size_t packets = 0;
    while (gauge.take(ration, 1, 1200, 1, now)) ++packets;
    return streams * packets;
  };
  EXPECT_GT(burst_of(20), 100);
  EXPECT_LE(burst_of(20), burst_of(1));
}

TEST_F(FullChannel, NoMoreStreamsSkipThanMust) {
  const auto before_ours = [&] { hear(1, 14, Standing::kSending, Wish::kOrdinary); };
  run(2s, before_ours);
  EXPECT_EQ(count_skipped(before_ours), 0);
}

TEST_F(FullChannel, AnotherEncoderIsNeverAskedToSkipOrForUnderFourPackets) {
  run(1s, [] {});
  channel.set_source(kFullRate, true);
  EXPECT_EQ(count_skipped([&] { hear(100, 18, Standing::kSending, Wish::kOrdinary); }), 0);
  EXPECT_NEAR(fair_mbps(), 1.056, 0.01);
}

TEST_F(FullChannel, OtherTrafficTakesPlacesButOneCarsWordDoesNot) {
  const auto around = [&](double foreign_load) {
    hear(1, 14, Standing::kSending, Wish::kOrdinary, {}, foreign_load);
    hear(15, 1, Standing::kIdle, Wish::kOrdinary, {}, 1.0);
  };
  run(3s, [&] { around(0.5); });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  run(1s, [&] { around(0.1); });
  EXPECT_TRUE(channel.has_place());
}

TEST(AirGauge, VideoThatIsDecodedIsNoForeignLoad) {
  AirGauge gauge({});
  Instant now{1h};
  for (int reading = 0; reading < 50; ++reading, now += 100ms) {
    for (int packet = 0; packet < 60; ++packet) gauge.note_video(1200);
    gauge.note_reading(0.5, now);
  }
  EXPECT_NEAR(gauge.foreign_load(now).value(), 0.3, 0.02);
  EXPECT_EQ(gauge.foreign_load(now + 3s), std::nullopt);
}

TEST_F(FullChannel, TheLastPlaceIsKeptForAnUrgentViewWhichGoesBeforeTheQueue) {
  const auto others = [&] {
    hear(100, kLeanPlaces - 1, Standing::kSending, Wish::kOrdinary);
    hear(1, 3, Standing::kWaiting, Wish::kOrdinary, 10s);
  };
  run(3s, others);
  ASSERT_EQ(channel.standing(), Standing::kWaiting);
  channel.set_wish(Wish::kUrgent);
  run(2 * kPeriod, others);
  EXPECT_TRUE(channel.has_place());
}

TEST_F(FullChannel, AStreamSaysAtOnceThatItWaitsIfTheFreePlacesAreSpokenFor) {
  run(2 * kPeriod, [&] {
    hear(100, kLeanPlaces - 4, Standing::kSending, Wish::kOrdinary, 10s);
    hear(1, 8, Standing::kWaiting, Wish::kOrdinary, 5s);
  });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

TEST_F(FullChannel, OnlyAnIdleViewGivesWayAndOnlyToAnUrgentOne) {
  run(2s, [] {});
  const auto with_one_waiting = [&](Wish wish) {
    return [this, wish] {
      hear(100, kLeanPlaces - 1, Standing::kSending, Wish::kOrdinary);
      hear(1, 1, Standing::kWaiting, wish);
    };
  };
  run(2s, with_one_waiting(Wish::kUrgent));
  EXPECT_TRUE(channel.has_place());
  channel.set_wish(Wish::kIdle);
  run(2s, with_one_waiting(Wish::kOrdinary));
  EXPECT_TRUE(channel.has_place());
  run(kPeriod, with_one_waiting(Wish::kUrgent));
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

TEST_F(FullChannel, UrgencyRunsOutWhereOthersNeedTheRoomAndIsEarnedBack) {
  channel.set_wish(Wish::kUrgent);
  run(100s, [] {});
  EXPECT_EQ(channel.wish(), Wish::kUrgent);
  int urgent = 0;
  int pictures = 0;
  const auto contended = [&] {
    hear(100, kLeanPlaces - 1, Standing::kSending, Wish::kOrdinary);
    // It asks anew every 10 s, and so has a place just as often as it is let in as urgent.
    if (++pictures % 300 == 0) channel.leave(now);
    urgent += channel.has_place() ? 1 : 0;
  };
  run(100s, contended);
  urgent = pictures = 0;
  run(400s, contended);
  EXPECT_NEAR(1.0 * urgent / pictures, 0.25, 0.03);
}

TEST(StationLimit, NoSecondHasMoreThanItsShare) {
  StationLimit limit(0.03);
  SeededEntropy draws(78);
  std::deque<std::pair<Instant, Duration>> second;
  Duration most{};
  for (Instant now{1h}; now < Instant{1h + 20s}; now += Duration(draws.next() % 8000)) {
    if (const Duration airtime(100 + draws.next() % 2000); limit.take(airtime, now))
      second.emplace_back(now, airtime);
    std::erase_if(second, [&](const auto& each) { return now - each.first > 1s; });
    Duration sum{};
    for (const auto& [at, airtime] : second) sum += airtime;
    most = std::max(most, sum);
  }
  EXPECT_LE(most, 30ms);
  EXPECT_GT(most, 29ms);
}

TEST(StationLimit, AFallDoesNotSilenceACarForWhatItSentBefore) {
  StationLimit limit(0.03);
  const Instant now{1h};
  ASSERT_TRUE(limit.take(15ms, now));
  limit.note_busy(0.65);
  EXPECT_TRUE(limit.take(2ms, now + 100ms));
  EXPECT_FALSE(limit.take(1ms, now + 100ms)) << "only half of the 5.4 ms were left";
}

TEST(StationLimit, FallsOnABusyChannel) {
  StationLimit limit(0.03);
  const double quiet = limit.video_share();
  limit.note_busy(0.62);
  EXPECT_EQ(limit.video_share(), quiet);
  limit.note_busy(0.65);
  EXPECT_NEAR(limit.video_share() / quiet * 0.03, 0.0054, 0.0001);
}

}  // namespace
}  // namespace sidelink::car
