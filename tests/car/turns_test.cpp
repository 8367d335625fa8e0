// When frames and short messages go on a shared channel.
#include "car/sharing.h"
#include "support/known_bug.h"

namespace sidelink::car {
namespace {

TEST_F(Sharing, ALoneStreamNeverWaitsAndIsNotNarrowed) {
  run(1s, [&] { hear_offers(1, 50, Standing::kIdle); });
  EXPECT_EQ(wait_of_frame(), 0us);
  EXPECT_EQ(channel.fair_bytes_per_s(now), std::nullopt);
  EXPECT_EQ(channel.frames_per_feedback(kPeriod, now), 1);
}

TEST_F(Sharing, AFrameWaitsForATurnThatHasBegunAndForOneThatIsForeseen) {
  run(1s, [&] { hear_offers(1, 1, Standing::kSending); });
  hear_video(StreamId{1}, {.elapsed = 1ms, .left = 6ms});
  const Instant heard = now;
  EXPECT_NEAR(to_ms(wait_of_frame()), 6.6, 0.2);
  // Its next frame has been ready for 3 ms, though nothing of it has been heard.
  now = heard + kPeriod + 1400us;
  EXPECT_NEAR(to_ms(wait_of_frame()), 5.2, 0.2);
  // It will be ready only after ours.
  now = heard + 2 * kPeriod - 5ms;
  EXPECT_EQ(wait_of_frame(), 0us);
}

TEST_F(Sharing, WithTurnsOffNothingWaitsButSharesStillApply) {
  SharedChannel scheduled({.turns = false}, 1);
  scheduled.set_source(kFullRate, true);
  scheduled.note_wanted(now);
  for (const uint32_t car : {1, 2, 3})
    scheduled.note_offer(CarId{car}, StreamId{car}, {Standing::kSending, {}, kUsualNeed}, now, now);
  scheduled.overhear({.kind = wire::Kind::kVideo, .stream = StreamId{1}, .mark = {.left = 6ms}}, now);
  EXPECT_FALSE(scheduled.hold({.capture = now, .bytes = Bytes(5000)}, 0, now));
  EXPECT_EQ(scheduled.next_gap(now), now);
  EXPECT_LT(scheduled.fair_bytes_per_s(now).value(), 0.6 * kFullRate);
}

TEST_F(Sharing, ForgedVideoCountsForNothingWithoutASignedPlace) {
  run(1s, [&] { hear_offers(1, 30, Standing::kIdle); });
  for (uint64_t stream = 1; stream < 60; ++stream) hear_video(StreamId{stream}, {.left = 30ms});
  EXPECT_EQ(channel.status(now).streams, 1);
  EXPECT_EQ(wait_of_frame(), 0us);
}

TEST_F(Sharing, ForgedMarksOfARealStreamNeverHoldAFramePastItsTime) {
  run(1s, [&] { hear_offers(1, 1, Standing::kSending); });
  SeededEntropy entropy(7);
  Duration most{};
  const auto span = [&] { return Duration(entropy.next() % static_cast<uint64_t>(most.count())); };
  const auto forge = [&] { hear_video(StreamId{1}, {span(), span(), most}); };
  Duration longest{};
  for (int frame = 0; frame < 200; ++frame, now += kPeriod) {
    hear_offers(1, 1, Standing::kSending);
    most = 1ms * (1 + frame % 38);
    forge();
    longest = std::max(longest, wait_of_frame(forge));
  }
  EXPECT_GT(longest, 10ms);
  EXPECT_LT(longest, 38ms) << "4 ms had gone, and 5,000 bytes take 3 ms";
  EXPECT_EQ(channel.fair_bytes_per_s(now), std::nullopt);
}

TEST_F(KnownBugOfSharing, AForgedMarkDelaysNoFrame) {
  run(1s, [&] { hear_offers(1, 1, Standing::kSending); });
  Duration longest{};
  for (int frame = 0; frame < 30; ++frame, now += kPeriod) {
    hear_offers(1, 1, Standing::kSending);
    const auto forge = [&] { hear_video(StreamId{1}, {5ms, 5ms, 15ms}); };
    forge();
    longest = std::max(longest, wait_of_frame(forge));
  }
  known_bug([&] { EXPECT_EQ(longest, 0us); });
}

TEST_F(Sharing, ATriggeredCameraBetweenTwoThatAreInStepWithItIsMoved) {
  std::array<Neighbour, 2> others;
  const Turn own{now, now, now + 3ms, 3ms};
  for (size_t i = 0; i < others.size(); ++i) {
    others[i].need = kUsualNeed;
    others[i].turn = own.after(i == 0 ? 100us : -100us);
  }
  EXPECT_NE(shift_to_clear(others, kOwn, own, kPeriod, now), 0us);
}

// The least time between two of them, once each has followed its advice for 10 s. Each sees the others' turns
// late by `error`.
Duration least_spacing(std::vector<Instant> ready, Duration error, SeededEntropy& entropy) {
  constexpr Duration kLength = 3ms;
  std::vector<StreamId> names(ready.size());
  for (StreamId& name : names) name = StreamId{entropy.next()};
  const auto turn_at = [&](Instant at) { return Turn{at, at, at + kLength, kLength}; };
  for (int picture = 0; picture < 300; ++picture) {
    const std::vector<Instant> last = ready;
    for (size_t own = 0; own < last.size(); ++own) {
      std::vector<Neighbour> others;
      for (size_t other = 0; other < last.size(); ++other) {
        if (other != own) others.push_back({.need = kUsualNeed, .turn = turn_at(last[other] + error)});
      }
      ready[own] += kPeriod + shift_to_clear(others, names[own], turn_at(last[own]), kPeriod, last[own]);
    }
  }
  Duration least = kPeriod;
  for (size_t a = 0; a < ready.size(); ++a) {
    for (size_t b = 0; b < ready.size(); ++b) {
      if (a != b) least = std::min(least, ((ready[a] - ready[b]) % kPeriod + kPeriod) % kPeriod);
    }
  }
  return least;
}

TEST(TriggeredCameras, ComeApartIfOneRateIsAMultipleOfTheOther) {
  constexpr Duration kLength = 6ms;
  for (const Duration other_period : {kPeriod / 2, 2 * kPeriod, 3 * kPeriod}) {
    for (const Duration offset : {-2ms, 0ms, 2ms}) {
      const std::array periods{kPeriod, other_period};
      std::array ready{Instant{1h}, Instant{1h} + offset};
      const auto turn_of = [&](size_t camera) {
        const Instant last = ready.at(camera) - periods.at(camera);
        return Turn{last, last, last + kLength, kLength};
      };
      while (ready[0] < Instant{1h} + 10s) {
        const size_t own = ready[0] <= ready[1] ? 0 : 1;
        const std::array other{Neighbour{.need = {.period = periods.at(1 - own)}, .turn = turn_of(1 - own)}};
        ready.at(own) += periods.at(own) +
                         shift_to_clear(other, StreamId{own}, turn_of(own), periods.at(own), ready.at(own));
      }
      const Duration cycle = std::ranges::min(periods);
      const Duration apart = std::chrono::abs(ready[0] - ready[1]) % cycle;
      EXPECT_GE(std::min(apart, cycle - apart), kLength)
          << to_ms(other_period) << " ms, " << to_ms(offset) << " ms";
    }
  }
}

TEST(TriggeredCameras, ThatBeginInStepComeApart) {
  SeededEntropy entropy(1);
  for (const size_t cameras : {2, 3, 6}) {
    for (const Duration error : {-300us, 0us, 300us}) {
      for (int round = 0; round < 20; ++round) {
        std::vector<Instant> ready(cameras, Instant{1h});
        for (Instant& each : ready) each += Duration(entropy.next() % (round % 2 == 0 ? 1 : 200));
        EXPECT_GE(least_spacing(ready, error, entropy), 3ms)
            << cameras << " cameras, " << to_ms(error) << " ms";
      }
    }
  }
}

TEST_F(Sharing, AMessageWaitsForAGapButNoLongerThanItMay) {
  hear_offers(1, 6, Standing::kSending);
  hear_video(StreamId{2}, {.left = 3ms});
  GapWait wait;
  wait.begin(now, kUrgentWaitMax);
  EXPECT_FALSE(channel.gap_has_come(wait, now));
  EXPECT_GT(wait.at, now + 2ms);
  EXPECT_TRUE(channel.gap_has_come(wait, now = wait.at));
  EXPECT_FALSE(wait.is_begun());

  hear_video(StreamId{3}, {.left = 20ms});
  wait.begin(now, kUrgentWaitMax);
  EXPECT_FALSE(channel.gap_has_come(wait, now));
  EXPECT_EQ(wait.at, now + kUrgentWaitMax);
}

TEST_F(Sharing, ADatagramThatIsKeptForAGapHasNoCopies) {
  EXPECT_FALSE(channel.keep_for_gap(Bytes{1}, kRoutineWaitMax, now));
  hear_offers(1, 2, Standing::kSending);
  hear_video(StreamId{2}, {.left = 3ms});
  for (const uint8_t byte : {1, 1, 2}) EXPECT_TRUE(channel.keep_for_gap(Bytes{byte}, kRoutineWaitMax, now));
  std::vector<Bytes> sent;
  channel.pass(sent, 0, now);
  EXPECT_TRUE(sent.empty());
  channel.pass(sent, 0, channel.next_wakeup());
  EXPECT_EQ(sent, (std::vector{Bytes{1}, Bytes{2}}));
}

TEST_F(Sharing, AStormOfLesserRequestsIsRationedAndLeavesRoomForACheapOneEvery200Ms) {
  Ration ration;
  int lesser = 0;
  for (int ms = 1; ms <= 2000; ++ms, now += 1ms) {
    hear_offers(1, kPlaces, Standing::kSending);
    lesser += channel.admits(Sort::kLesserRequest, ration, now) ? 1 : 0;
    if (ms % 200 == 0) {
      EXPECT_TRUE(channel.admits(Sort::kRequest, ration, now)) << ms;
    }
  }
  EXPECT_LT(lesser, 15);
  EXPECT_GT(channel.status(now).datagrams_dropped, 1900);
}

TEST_F(Sharing, FeedbackInABurstIsRationedAndNotKeptForLater) {
  hear_offers(1, kPlaces, Standing::kSending);
  hear_video(StreamId{2}, {.left = 3ms});
  Ration ration;
  int sent = 0;
  for (int tries = 0; tries < 20; ++tries) sent += channel.admits(Sort::kFeedback, ration, now) ? 1 : 0;
  EXPECT_EQ(sent, 6);
  EXPECT_EQ(channel.status(now).datagrams_dropped, 14);
  EXPECT_EQ(channel.next_wakeup(), kNever);
}

TEST_F(Sharing, OnlyAtVoicePriorityDoesARequestGoIntoALongTurn) {
  for (const bool priority : {true, false}) {
    SharedChannel other({.priority = priority}, 1);
    other.note_offer(CarId{1}, StreamId{1}, {Standing::kSending, {}, kUsualNeed}, now, now);
    other.overhear({.kind = wire::Kind::kVideo, .stream = StreamId{1}, .mark = {.left = 8ms}}, now);
    EXPECT_EQ(other.request_wait_max(now), priority ? 0us : kUrgentWaitMax);
    EXPECT_EQ(other.request_wait_max(now + 6ms), kUrgentWaitMax);
  }
}

TEST_F(Sharing, ATriggeredCameraIsMovedClearOfItsNeighbourAndThenLeftAlone) {
  Instant theirs = now;
  Duration moved{};
  for (now += 4ms; moved < 10ms && theirs < Instant{1h + 5s}; theirs += kPeriod) {
    const Instant own = std::exchange(now, theirs + 1ms);
    hear_offers(1, 1, Standing::kSending);
    hear_video(StreamId{1}, {.elapsed = 400us, .left = 7600us});
    now = own;
    run(kPeriod, [] {});
    const Duration shift = channel.capture_shift(own);
    EXPECT_LE(std::chrono::abs(shift), 200us);
    now += shift;
    moved += shift;
  }
  EXPECT_NEAR(to_ms(moved), 6.5, 0.6) << "their turn ends 4 ms after ours was ready";
}

TEST_F(Sharing, ALoneStreamIsOnlyMindedIfItsPacketsWaitForAccess) {
  EXPECT_TRUE(channel.could_collide(700us, now));
  EXPECT_FALSE(channel.could_collide(420us, now));
  EXPECT_FALSE(SharedChannel({.turns = false}, 1).could_collide(700us, now));
  hear_offers(1, 2, Standing::kSending);
  EXPECT_TRUE(channel.could_collide(420us, now));
}

}  // namespace
}  // namespace sidelink::car
