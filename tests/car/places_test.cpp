// When a stream may begin on a shared channel, and when it must yield.
#include <deque>

#include "car/sharing.h"
#include "support/known_bug.h"

namespace sidelink::car {
namespace {

TEST_F(Sharing, TheChannelIsNotCalledFullOnceAStreamHasFallenSilent) {
  for (int frame = 0; frame < 60; ++frame, now += kPeriod) {
    hear_offers(1, frame < 40 ? kPlaces : kPlaces - 1, Standing::kSending, 5s);
    if (frame < 40) hear_video(StreamId{kPlaces}, {});
  }
  run(kPeriod, [] {});
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, AStreamWaitsWhileTheChannelIsFullAndBehindThoseThatWaitedLonger) {
  run(2s, [&] { hear_offers(1, 7, Standing::kSending, 5s); });
  EXPECT_EQ(channel.trouble(), SenderTrouble::kChannelFull);
  hear_offers(7, 1, Standing::kIdle);
  run(1s, [&] {
    hear_offers(1, 6, Standing::kSending, 5s);
    hear_offers(30, 3, Standing::kWaiting, 20s);
  });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  run(300ms, [&] { hear_offers(1, 6, Standing::kSending, 5s); });
  EXPECT_EQ(channel.standing(), Standing::kSending) << "the others did not take the place";
}

TEST_F(Sharing, AFreePlaceIsNotLeftToAnOlderStreamThatHasNoRoomWhereItStands) {
  const auto others = [&] {
    hear_offers(1, kPlaces - 1, Standing::kSending, 5s);
    wire::Claim elder{Standing::kWaiting, 8s, kUsualNeed, wire::bit_of(StreamId{50})};
    for (uint64_t stream = 1; stream < kPlaces; ++stream) elder.neighbours |= wire::bit_of(StreamId{stream});
    channel.note_offer(CarId{30}, StreamId{30}, elder, now, now);
  };
  run(2s, [&] {
    others();
    hear_offers(kPlaces, 1, Standing::kSending, 5s);
  });
  ASSERT_EQ(channel.standing(), Standing::kWaiting);
  hear_offers(kPlaces, 1, Standing::kIdle);
  run(300ms, others);
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, APlaceIsFreeAtOnceWhenItsStreamYieldsThoughOthersStillNameThatStream) {
  const auto others = [&] {
    const wire::Claim claim{Standing::kSending, 5s, kUsualNeed, wire::bit_of(StreamId{7})};
    for (uint32_t car = 1; car <= 6; ++car) channel.note_offer(CarId{car}, StreamId{car}, claim, now, now);
  };
  run(2s, [&] {
    others();
    hear_offers(7, 1, Standing::kYielding, 30s);
  });
  ASSERT_EQ(channel.standing(), Standing::kWaiting);
  channel.note_offer(CarId{7}, StreamId{40}, {Standing::kWaiting, {}, kUsualNeed}, now, now);
  run(150ms, others);
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, AStreamThatOthersNameBeforeItsFirstFrameDoesNotCountItselfTwice) {
  channel.note_picture(now, now);
  channel.note_wanted(now);
  channel.note_offered(kOwn);
  hear_offers(1, 6, Standing::kSending);
  channel.note_offer(CarId{1}, StreamId{1}, {Standing::kSending, {}, kUsualNeed, wire::bit_of(kOwn)}, now,
                     now);
  now += kPeriod;
  channel.note_picture(now, now);
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, RoomThatWasOnlyAStallOrDeafnessAdmitsNoStream) {
  const auto full = [&] { hear_offers(1, 7, Standing::kSending, 5s); };
  run(2s, full);
  now += 4s;
  channel.note_picture(now, now);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  now += 200ms;
  channel.note_picture(now, now);
  ASSERT_EQ(channel.standing(), Standing::kSending);
  run(kPeriod, full);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  EXPECT_GT(channel.claim(now).age, 6s) << "it keeps its place in the queue";
}

TEST_F(Sharing, AStreamThatFallsSilentKeepsItsPlaceThroughAFadeButNotForASecond) {
  run(2s, [&] { hear_offers(1, kPlaces, Standing::kSending, 5s); });
  const auto others = [&] { hear_offers(1, kPlaces - 1, Standing::kSending, 5s); };
  run(600ms, others);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  run(200ms, others);
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, AStreamThatABurstHidesKeepsItsPlaceWhileOtherCarsHearIt) {
  const auto others = [&] { hear_offers(1, kPlaces - 1, Standing::kSending, 5s); };
  const auto overhear_report = [&](Duration ago) {
    Bytes feedback;
    ByteWriter out(feedback);
    wire::put_feedback(out, {.sightings = {{StreamId{kPlaces}, kUsualNeed, ago, {.elapsed = 3ms}}}});
    out.put_bytes(std::array<uint8_t, wire::kTagBytes>{});
    channel.overhear({.kind = wire::Kind::kFeedback, .stream = StreamId{1}, .body = feedback}, now);
  };
  run(2s, [&] { hear_offers(1, kPlaces, Standing::kSending, 5s); });
  run(3s, [&] {
    others();
    overhear_report(10ms);
  });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  const Instant killed = now;
  run(800ms, [&] {
    others();
    overhear_report(now - killed);
  });
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, StreamsThatAllFallSilentKeepTheirPlacesForAsLongAsABurstLasts) {
  run(2s, [&] {
    hear_offers(1, kPlaces, Standing::kSending, 5s);
    for (uint64_t stream = 1; stream <= kPlaces; ++stream) hear_video(StreamId{stream}, {});
  });
  run(3900ms, [] {});
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  run(300ms, [] {});
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(KnownBugOfSharing, NoStreamBeginsBesideOneThatABurstHidesAltogether) {
  const auto full = [&] { hear_offers(1, kPlaces, Standing::kSending, 5s); };
  run(2s, full);
  run(2s, [&] { hear_offers(1, kPlaces - 1, Standing::kSending, 5s); });
  run(1s, full);
  known_bug([&] { EXPECT_EQ(channel.standing(), Standing::kWaiting); });
}

// Cars start their cameras together beside so many free places, and hear each other's offers a frame late.
// The most of them that have a place at once.
size_t places_taken(const std::vector<StreamId>& names, uint32_t free) {
  std::deque<SharedChannel> cars;
  Instant now{1h};
  for (const StreamId name : names) {
    SharedChannel& car = cars.emplace_back(ChannelSettings{}, cars.size() + 1);
    car.set_source(kFullRate, true);
    car.note_offered(name);
    car.note_listening(now);
  }
  size_t most = 0;
  for (; now < Instant{1h + 5s}; now += kPeriod) {
    std::vector<wire::Claim> claims;
    claims.reserve(cars.size());
    for (const SharedChannel& car : cars) claims.push_back(car.claim(now));
    for (uint32_t own = 0; own < cars.size(); ++own) {
      SharedChannel& car = cars[own];
      for (uint32_t other = 1; other + free <= kPlaces; ++other)
        car.note_offer(CarId{other}, StreamId{other}, {Standing::kSending, 5s, kUsualNeed}, now, now);
      for (uint32_t other = 0; other < cars.size(); ++other)
        if (other != own) car.note_offer(CarId{20 + other}, names[other], claims[other], now, now);
      car.note_picture(now, now);
      car.note_wanted(now);
    }
    most = std::max<size_t>(most, std::ranges::count_if(cars, &SharedChannel::has_place));
  }
  return most;
}

TEST_F(Sharing, TwoStreamsThatBeginTogetherDoNotBothTakeTheLastPlace) {
  for (uint32_t name = 11; name < 200'000; name += 4096)
    EXPECT_EQ(places_taken({StreamId{10}, StreamId{name}}, 1), 1) << name;
}

TEST_F(Sharing, StreamsThatBeginTogetherTakeJustThePlacesThatAreFree) {
  for (uint32_t free = 2; free <= kPlaces; ++free) {
    for (const uint64_t step : {1, 4096, 30'000}) {
      std::vector<StreamId> names;
      for (uint32_t car = 0; car <= free; ++car) names.push_back(StreamId{10 + car * step});
      EXPECT_EQ(places_taken(names, free), free) << step;
    }
  }
}

TEST_F(Sharing, AFreePlaceIsNotLeftForLongToAStreamWhoseOffersHaveStopped) {
  hear_offers(30, 1, Standing::kWaiting, 5s);
  now += 1s;
  run(600ms, [&] { hear_offers(1, kPlaces - 1, Standing::kSending, 5s); });
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, AStreamKeepsItsTurnIfItsViewerIsNotHeardJustWhenItGetsAPlace) {
  const auto full = [&] { hear_offers(1, kPlaces, Standing::kSending, 5s); };
  const Instant began = now;
  run(2s, full);
  hear_offers(kPlaces, 1, Standing::kIdle);
  for (const Instant until = now + 2s; now < until; now += kPeriod) channel.note_picture(now, now);
  ASSERT_EQ(channel.standing(), Standing::kIdle);
  run(1s, full);
  EXPECT_EQ(channel.claim(now).age, now - began);
}

TEST_F(Sharing, OnAnOverfullChannelTheOldestStreamYieldsThoughNobodyWaits) {
  run(1s, [] {});
  run(30s, [&] { hear_offers(1, 8, Standing::kSending); });
  EXPECT_EQ(channel.standing(), Standing::kYielding);
}

TEST_F(Sharing, AnOverfullChannelThatSeemsToHaveRoomNowAndThenIsStillLeftAfterOneWarning) {
  const auto streams = [&](uint32_t count) {
    return [=, this] { hear_offers(1, count, Standing::kSending); };
  };
  run(1s, [] {});
  run(30s, streams(kPlaces));
  ASSERT_EQ(channel.standing(), Standing::kYielding);
  for (int fade = 0; fade < 2; ++fade) {
    run(1s, streams(kPlaces - 1));
    EXPECT_EQ(channel.standing(), Standing::kYielding);
    run(1500ms, streams(kPlaces));
  }
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

// Stream 1 has the lower name, and warns without having heard that ours does.
struct TwoWarnings : Sharing {
  void run_past_ours(Duration younger_by) {
    channel.note_offered(kOwn);
    run(1s, [] {});
    const Instant began = now - channel.claim(now).age;
    run(began + kTenure + kYieldWarning + 400ms - now, [&] {
      const Duration age = now - began - younger_by;
      hear_offers(1, 1, age < kTenure ? Standing::kSending : Standing::kYielding, age);
      hear_offers(2, kPlaces - 1, Standing::kSending, 1s);
    });
  }
};

TEST_F(TwoWarnings, AnOverfullChannelDoesNotWaitForTheLaterOne) {
  run_past_ours(500ms);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

TEST_F(TwoWarnings, ThatBeginTogetherGoByTheirNames) {
  run_past_ours(100ms);
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, AStreamDoesNotYieldIfTheLastWaitEndsJustBeforeItsWarningDoes) {
  const auto others = [&] { hear_offers(1, kPlaces - 1, Standing::kSending); };
  run(1s, [] {});
  run(34s, [&] {
    others();
    hear_offers(30, 1, Standing::kWaiting);
  });
  ASSERT_EQ(channel.standing(), Standing::kYielding);
  hear_offers(30, 1, Standing::kIdle);
  run(2s, others);
  EXPECT_EQ(channel.standing(), Standing::kSending);
  EXPECT_GT(channel.claim(now).age, 36s);
}

TEST_F(Sharing, AStreamThatCannotNarrowWaitsWhileEveryPlaceIsTaken) {
  channel.set_source(kFullRate, false);
  run(10s, [&] { hear_offers(1, kPlaces, Standing::kSending); });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

TEST_F(Sharing, AStreamThatCannotNarrowDoesNotOverfillTheChannel) {
  channel.set_source(kFullRate, false);
  run(1s, [&] { hear_offers(1, 2, Standing::kSending, 5s, {0.32, 0.32, kPeriod}); });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

TEST_F(Sharing, AStreamThatIsPassedThroughWaitsOnlyIfItsRealFramesHaveNoRoom) {
  channel.set_source(0, false);
  channel.expect_bytes_per_s(kFullRate);
  for (const auto& [bytes, standing] : {std::pair{16'000, Standing::kWaiting}, {4'000, Standing::kSending}}) {
    run(10s, [&, size = bytes] {
      hear_offers(1, 5, Standing::kSending, 5s);
      channel.note_piece({.bytes = Bytes(size)});
    });
    EXPECT_EQ(channel.standing(), standing);
  }
}

TEST_F(Sharing, AStreamThatCannotNarrowTakesTheLastRoomButYieldsToOneThatWaits) {
  channel.set_source(kFullRate, false);
  const auto full = [&] { hear_offers(1, 4, Standing::kSending); };
  run(kPeriod, [&] { hear_offers(1, 4, Standing::kSending, 5s); });
  run(40s, full);
  EXPECT_EQ(channel.claim(now).standing, Standing::kSending);
  EXPECT_GE(channel.claim(now).age, 40s);
  EXPECT_EQ(channel.fair_bytes_per_s(now), std::nullopt);
  bool yielded = false;
  run(8s, [&] {
    full();
    hear_offers(30, 1, Standing::kWaiting);
    yielded = yielded || channel.standing() == Standing::kWaiting;
  });
  EXPECT_TRUE(yielded);
  run(10s, [&] { hear_offers(1, 8, Standing::kSending); });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  hear_offers(1, 8, Standing::kIdle);
  run(200ms, [] {});
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, AStreamWhoseUsualFramesAreTheSmallestWaitsToo) {
  channel.set_source(125'000, true);
  run(2s, [&] { hear_offers(1, kPlaces, Standing::kSending, 5s); });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

// The place is free for a moment only, and the stream that has waited for it offers twice a second.
TEST_F(Sharing, ACarThatHasJustStartedDoesNotJumpTheQueue) {
  for (const bool narrows : {false, true}) {
    SharedChannel fresh({}, 1);
    fresh.set_source(kFullRate, narrows);
    fresh.note_listening(now);
    const Instant began = now;
    for (; now < began + 1s; now += kPeriod) {
      fresh.note_picture(now, now);
      fresh.note_wanted(now);
      for (uint32_t car = 1; car < kPlaces; ++car)
        fresh.note_offer(CarId{car}, StreamId{car}, {Standing::kSending, 10s, kUsualNeed}, now, now);
      if (now > began + 450ms)
        fresh.note_offer(CarId{30}, StreamId{30}, {Standing::kWaiting, 9s, kUsualNeed}, now, now);
      EXPECT_FALSE(fresh.has_place()) << narrows;
    }
  }
}

TEST_F(Sharing, CarsThatStartedTogetherDoNotTakeTheLastPlaceTogether) {
  const auto begins_after = [&](StreamId name) {
    SharedChannel fresh({}, 1);
    fresh.set_source(kFullRate, true);
    fresh.note_listening(now);
    fresh.note_offered(name);
    Instant at = now + 400ms;
    for (; !fresh.has_place() && at < now + 2s; at += 1ms) {
      for (uint32_t car = 1; car < kPlaces; ++car)
        fresh.note_offer(CarId{car}, StreamId{car}, {Standing::kSending, 10s, kUsualNeed}, at, at);
      fresh.note_wanted(at);
    }
    return at - now;
  };
  EXPECT_GT(begins_after(StreamId{150'000}), begins_after(StreamId{50'000}) + 2 * kPeriod);
  EXPECT_LT(begins_after(StreamId{150'000}), 1s);
}

TEST_F(Sharing, AnOverdueStreamThatHasRoomAndHasFallenSilentHoldsNobodyBack) {
  hear_offers(30, 1, Standing::kWaiting, 20s, {0.62, 0.62, kPeriod});
  run(1700ms, [] {});
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, AStreamKeepsItsTurnInTheQueueThoughItsViewerIsNotHeardForAWhile) {
  const auto full = [&] { hear_offers(1, kPlaces, Standing::kSending, 5s); };
  const Instant began = now;
  run(2s, full);
  for (const Instant until = now + 13s; now < until; now += kPeriod) {
    full();
    channel.note_picture(now, now);
  }
  EXPECT_EQ(channel.standing(), Standing::kIdle);
  run(1s, full);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  EXPECT_EQ(channel.claim(now).age, now - began);
}

TEST_F(Sharing, AStreamThatHasKeptItsTurnDoesNotCallAnEmptyChannelFull) {
  run(2s, [&] { hear_offers(1, kPlaces, Standing::kSending, 5s); });
  now += 13s;
  run(kPeriod, [] {});
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, OneNeighbourWithAFastCameraDoesNotMakeTheChannelFull) {
  constexpr wire::Need kFast{0.173, 0.35, kPeriod / 2};
  const uint64_t named = wire::bit_of(StreamId{1}) | wire::bit_of(StreamId{2}) | wire::bit_of(StreamId{3});
  run(1s, [&] {
    hear_offers(1, 3, Standing::kSending, 5s);
    channel.note_offer(CarId{4}, StreamId{4}, {Standing::kSending, 5s, kFast, named}, now, now);
  });
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, OfStreamsThatBeganToWaitTogetherTheLowerNameGoesFirst) {
  channel.note_offered(kOwn);
  const auto crowd = [&](uint32_t streams) {
    hear_offers(1, streams, Standing::kSending, 5s);
    hear_offers(30, 1, Standing::kWaiting);
  };
  run(kPeriod, [&] { hear_offers(1, kPlaces, Standing::kSending, 5s); });
  run(2s, [&] { crowd(kPlaces); });
  hear_offers(kPlaces, 1, Standing::kIdle);
  run(900ms, [&] { crowd(kPlaces - 1); });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

TEST_F(Sharing, TheOldestStreamYieldsAfterItsTenureAndAWarning) {
  run(1s, [] {});
  const auto crowd = [&] {
    hear_offers(1, 6, Standing::kSending);
    hear_offers(30, 1, Standing::kWaiting);
  };
  run(28800ms, crowd);
  EXPECT_EQ(channel.trouble(), SenderTrouble::kNone);
  run(400ms, crowd);
  EXPECT_EQ(channel.trouble(), SenderTrouble::kYielding);
  run(4700ms, crowd);
  EXPECT_TRUE(channel.has_place());
  run(500ms, crowd);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

// Ours and stream 1 yield to a camera of twice the frame rate. That has room only once both have gone.
TEST_F(Sharing, AStreamThatYieldsToOneThatNeedsTwoPlacesDoesNotTakeItsOwnBack) {
  constexpr wire::Need kFast{0.173, 0.35, kPeriod / 2};
  channel.note_offered(kOwn);
  run(1s, [] {});
  run(31s, [&] { hear_offers(1, kPlaces - 1, Standing::kSending); });
  const Instant asked = now;
  const auto others = [&](Standing first, Duration age) {
    hear_offers(1, 1, first, age);
    hear_offers(2, kPlaces - 2, Standing::kSending);
    hear_offers(30, 1, Standing::kWaiting, now - asked, kFast);
  };
  run(kYieldWarning, [&] { others(Standing::kYielding, 31s); });
  ASSERT_EQ(channel.standing(), Standing::kYielding);
  run(600ms, [&] { others(Standing::kYielding, 31s); });
  ASSERT_EQ(channel.standing(), Standing::kWaiting);
  run(kPeriod, [&] { others(Standing::kWaiting, 0s); });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

TEST_F(Sharing, ARepeatedClaimMovesOnlyAStreamThatItNamesAndThatIsInItsWay) {
  const auto repeat = [&](uint32_t others, StreamId named) {
    return [=, this] {
      hear_offers(1, others, Standing::kSending);
      const uint64_t bits = wire::bit_of(named) | wire::bit_of(StreamId{1});
      channel.note_repeated(CarId{30}, StreamId{30}, {Standing::kWaiting, 20s, kUsualNeed, bits}, now, now);
    };
  };
  run(31s, [] {});
  run(4s, repeat(1, kOwn));
  EXPECT_EQ(channel.standing(), Standing::kSending) << "names are only six bits";
  run(4s, repeat(kPlaces - 1, StreamId{2}));
  EXPECT_EQ(channel.standing(), Standing::kSending);
  run(1s, repeat(kPlaces - 1, kOwn));
  EXPECT_EQ(channel.standing(), Standing::kYielding);
}

TEST_F(Sharing, NoStreamYieldsInPlaceOfAnOlderOneOrOnceNobodyWaits) {
  run(1s, [] {});
  run(40s, [&] {
    hear_offers(1, 5, Standing::kSending);
    hear_offers(6, 1, Standing::kYielding, 2min);
    hear_offers(30, 1, Standing::kWaiting);
  });
  EXPECT_EQ(channel.standing(), Standing::kSending);
  run(1s, [&] {
    hear_offers(1, 6, Standing::kSending);
    hear_offers(30, 2, Standing::kWaiting);
  });
  EXPECT_EQ(channel.standing(), Standing::kYielding);
  run(10s, [&] { hear_offers(1, 6, Standing::kSending); });
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, AStreamYieldsInPlaceOfAnOlderOneThatDoesNotHearWhoWaits) {
  const auto others = [&] {
    hear_offers(1, 1, Standing::kSending, 2min);
    hear_offers(2, kPlaces - 2, Standing::kSending, 1s);
  };
  run(1500ms, [] {});
  run(31s, others);
  const auto line = [&] {
    others();
    hear_offers(30, 1, Standing::kWaiting);
  };
  run(1s, line);
  EXPECT_EQ(channel.standing(), Standing::kSending);
  run(1s, line);
  EXPECT_EQ(channel.standing(), Standing::kYielding);
  run(5500ms, line);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

TEST_F(Sharing, NoStreamTakesThePlaceThatAnOverdueOneNeedsThoughThereIsRoomWhereItStands) {
  uint64_t named = 0;
  for (uint64_t stream = 1; stream <= kPlaces; ++stream) named |= wire::bit_of(StreamId{stream});
  const auto overdue = [&] {
    channel.note_offer(CarId{30}, StreamId{30}, {Standing::kWaiting, 20s, kUsualNeed, named}, now, now);
  };
  run(30s, overdue);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  named = 1;
  run(200ms, overdue);
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

TEST_F(Sharing, AnEmptyChannelIsLeftToAnOverdueStreamThatNeedsAllOfIt) {
  run(1s, [&] { hear_offers(30, 1, Standing::kWaiting, 20s, {0.62, 0.62, kPeriod}); });
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
}

TEST_F(Sharing, AnOverdueStreamDoesNotWaitForOneThatIsTooFarToHearIt) {
  int pictures = 0;
  const auto edge = [&](bool far_offer_heard) {
    hear_offers(1, far_offer_heard ? kPlaces : kPlaces - 1, Standing::kSending, 5s);
    if (++pictures % 4 == 0) hear_video(StreamId{kPlaces}, {});
  };
  for (int round = 0; round < 2; ++round) {
    run(kPeriod, [&] { edge(true); });
    run(9s, [&] { edge(false); });
    EXPECT_EQ(channel.standing(), round == 0 ? Standing::kWaiting : Standing::kSending);
  }
}

TEST_F(Sharing, ACarThatHasJustStartedListensForThreePicturesAndHeedsVideoWhoseOffersItLacks) {
  channel.note_listening(now);
  const auto videos = [&] {
    for (uint64_t stream = 1; stream <= kPlaces; ++stream) hear_video(StreamId{stream}, {});
  };
  run(kPeriod, [] {});
  EXPECT_EQ(channel.standing(), Standing::kIdle);
  run(2s, videos);
  EXPECT_EQ(channel.standing(), Standing::kWaiting);
  run(1200ms, videos);
  EXPECT_EQ(channel.standing(), Standing::kSending) << "that video may be forged";

  SharedChannel alone({}, 1);
  alone.set_source(kFullRate, true);
  alone.note_listening(now);
  alone.note_wanted(now + 3 * kPeriod);
  EXPECT_TRUE(alone.has_place());
}

TEST_F(Sharing, AStreamThatIsReportedToHaveBegunIsNotAsOldAsItsIdleOffer) {
  run(1s, [] {});
  hear_offers(1, 1, Standing::kIdle, 1h);
  now += 500ms;
  run(1s, [] {});
  channel.note_sightings(std::array{wire::Sighting{StreamId{1}, kUsualNeed, 1ms, {.elapsed = 5ms}}}, now);
  const auto crowd = [&] { hear_offers(1, kPlaces - 1, Standing::kSending); };
  run(31s, crowd);
  hear_offers(30, 1, Standing::kWaiting);
  run(100ms, crowd);
  EXPECT_EQ(channel.standing(), Standing::kYielding);
}

TEST_F(Sharing, AStreamThatIsKnownOnlyByReportDoesNotHoldUpTheLastPlace) {
  const auto crowd = [&] {
    hear_offers(1, kPlaces - 2, Standing::kSending, 10s);
    channel.note_sightings(std::array{wire::Sighting{StreamId{40}, kUsualNeed, 1ms, {.elapsed = 5ms}}}, now);
  };
  run(1s, crowd);
  EXPECT_EQ(channel.standing(), Standing::kSending);
}

}  // namespace
}  // namespace sidelink::car
