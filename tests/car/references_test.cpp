// What the sender tells its encoder of the receivers, when one is not heard, loses much, or was misled.
#include "base/random.h"
#include "car/common/config.h"
#include "support/known_bug.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

constexpr Coverage kHardScene{640, 360, {0, 160, 640, 64}, Narrowing::kHardPicture};

class References : public TripTest {
 protected:
  void SetUp() override { start(0); }

  void start(double floor_bytes_per_s, Duration reduced_hold = 0us) {
    start_source({.floor_bytes_per_s = floor_bytes_per_s,
                  .nominal_bytes_per_s = 24'000 / 0.033,
                  .reduced_hold = reduced_hold});
  }

  void start_source(SourceInfo source, bool repair = false) {
    Plan plan = Trip::plan();
    plan.policy->repair = repair;
    trip.emplace(plan);
    source.codec = Codec::kTiles;
    trip->car(kSender).start_streaming(source);
    trip->run(4s);
  }

  // Of so many frames, those of which the encoder is told that.
  int count(int frames, const std::function<bool(const ReferenceState&)>& told) {
    int found = 0;
    for (int n = 0; n < frames; ++n) {
      trip->run_to_next_frame();
      found += told(trip->car(kSender).references(trip->now() + Trip::plan().step)) ? 1 : 0;
      trip->run(1ms);
    }
    return found;
  }

  // The scene is too hard for a frame whose reference is over `reach` frames old, and for the `hold` frames
  // after one. Each frame is 'r' if it is reduced, and '-' if not.
  std::string frames_of_a_hard_scene(int length, int reach, int hold) {
    std::string frames;
    int left = 0;
    count(length, [&](const ReferenceState& state) {
      const bool hard = state.key_wanted || (state.decoded & ((1U << reach) - 1)) == 0;
      left = hard ? hold + 1 : state.whole_wanted ? 0 : std::max(0, left - 1);
      trip->camera.coverage = left > 0 ? kHardScene : Coverage{};
      frames += left > 0 ? 'r' : '-';
      return false;
    });
    return frames;
  }

  // The far receiver gets no frame whole. A key frame of the usual size has that coverage. Each frame is
  // 'r' if it is reduced, 'k' if it is a whole key frame, and '-' if it builds on one that is lost there.
  std::string minute_with_a_bad_link(const Coverage& of_key) {
    spoil_far_link();
    std::string frames;
    count(1800, [&](const ReferenceState& state) {
      Coverage& coverage = trip->camera.coverage;
      coverage = state.small ? kHardScene : needs_key(state) ? of_key : Coverage{};
      if (state.small) coverage.cause = state.cause;
      frames += !coverage.whole() ? 'r' : needs_key(state) ? 'k' : '-';
      return false;
    });
    return frames.substr(frames.find_first_not_of('-'));
  }

  void spoil_far_link() {
    trip->hears = [this](CarId car, const Datagram& datagram) {
      return car != kFar || datagram.kind() != Kind::kVideo || entropy.next() % 100 >= 40;
    };
  }

  // The source reduces small frames and key frames, and so many after each.
  void expect_limits_kept_with_a_tail(int tail) {
    spoil_far_link();
    expect_limits_kept(tail);
  }

  void expect_limits_kept(int tail) {
    std::string frames;
    int left = 0;
    count(4000, [&](const ReferenceState& state) {
      left = state.small || needs_key(state) ? 1 + tail : std::max(0, left - 1);
      trip->camera.coverage = left > 0 ? kHardScene : Coverage{};
      if (state.small) trip->camera.coverage.cause = state.cause;
      frames += left > 0 ? 'r' : '-';
      return false;
    });
    EXPECT_EQ(frames.find(std::string(150, 'r')), std::string::npos);
    EXPECT_EQ(frames.find(std::string(700, '-')), std::string::npos) << "the far receiver is shut out";
    ptrdiff_t most = 0;
    for (size_t first = 0; first < frames.size(); ++first)
      most = std::max(most, std::ranges::count(frames.substr(first, 1818), 'r'));
    EXPECT_GT(most, 300);
    EXPECT_LT(most, 454);  // 15 s
  }

  static bool needs_key(const ReferenceState& state) {
    return state.key_wanted || (state.decoded & 0xff) == 0;
  }
  static bool is_small(const ReferenceState& state) { return state.small; }

  SeededEntropy entropy{1};
};

TEST_F(References, NoFrameIsBuiltOnWhileNoReceiverIsHeard) {
  EXPECT_EQ(count(10, needs_key), 0);
  trip->drops = [](const Datagram& datagram) { return datagram.kind() == Kind::kFeedback; };
  trip->run(500ms);
  EXPECT_EQ(count(45, needs_key), 45);
}

TEST_F(References, OneBadLinkCostsTheOthersDetailForOnlyAQuarterOfAMinute) {
  const std::string frames = minute_with_a_bad_link(kHardScene);
  EXPECT_GT(std::ranges::count(frames, 'r'), 300);
  EXPECT_LT(std::ranges::count(frames, 'r'), 450);
  EXPECT_EQ(frames.find(std::string(150, 'r')), std::string::npos);
}

TEST_F(References, TheLimitsHoldForASourceThatHoldsItsReducedPictureForTwoSeconds) {
  start(0, 2s);
  expect_limits_kept_with_a_tail(60);
}

TEST_F(References, TheLimitsHoldForASourceThatTakesSomeFramesToRecover) { expect_limits_kept_with_a_tail(3); }

TEST_F(References, TheLimitsHoldBesideAReceiverThatLosesNothingButWhoseFeedbackIsLate) {
  for (const Duration lag : {300ms, 600ms}) {
    start(0);
    trip->extra_delay = [=](const Datagram& datagram) {
      return datagram.path == Datagram::Path::kDirect && Street::car_at(datagram.from) == kFar ? lag : 0us;
    };
    expect_limits_kept(0);
  }
}

TEST_F(References, FeedbackThatIsAQuarterOfASecondLateCostsNoKeyFrameAndNoFrame) {
  trip->extra_delay = [](const Datagram& datagram) {
    return datagram.path == Datagram::Path::kDirect && Street::car_at(datagram.from) == kFar ? 250ms : 0ms;
  };
  const FrameNumber first = trip->run_to_next_frame();
  EXPECT_EQ(count(4000, [](const ReferenceState& state) { return state.small || needs_key(state); }), 0);
  // After that the drift that is allowed for has used up the time to spare.
  EXPECT_THAT(trip->missed(kFar, first, first + 1818), IsEmpty());
}

TEST_F(References, TheLimitsHoldBesideAReceiverThatIsHeardOnlyOverCellularOrNotAtAll) {
  for (const bool cellular : {true, false}) {
    start_source({.floor_bytes_per_s = 6'000 / 0.033, .nominal_bytes_per_s = 24'000 / 0.033}, true);
    trip->drops = [=](const Datagram& datagram) {
      return Street::car_at(datagram.from) == kFar && (datagram.path == Datagram::Path::kDirect || !cellular);
    };
    const std::string frames = frames_of_a_hard_scene(cellular ? 1818 : 330, 4, 30);
    EXPECT_EQ(frames.find(std::string(151, 'r')), std::string::npos) << cellular;
    EXPECT_GT(std::ranges::count(frames, 'r'), 0);
    EXPECT_LT(std::ranges::count(frames, 'r'), 454);
  }
}

// It gives 10 frames a second, and those that refer back by over three come out reduced.
struct SlowCamera : References {
  void SetUp() override {
    start_source({.floor_bytes_per_s = 6'000 / 0.033, .nominal_bytes_per_s = 24'000 / 0.033}, true);
    trip->camera.period = [] { return 100ms; };
    trip->run(4s);
  }

  static bool is_far_radio(const Datagram& datagram) {
    return Street::car_at(datagram.from) == kFar && datagram.path == Datagram::Path::kDirect;
  }

  void expect_limits_kept_for_a_minute() {
    const std::string frames = frames_of_a_hard_scene(600, 3, 10);
    EXPECT_EQ(frames.find(std::string(51, 'r')), std::string::npos) << frames;
    EXPECT_GT(std::ranges::count(frames, 'r'), 0);
    EXPECT_LE(std::ranges::count(frames, 'r'), 150);
  }
};

// A round of cellular has fewer frames than an encoder keeps.
TEST_F(SlowCamera, TheLimitsHoldBesideAReceiverThatIsHeardOnlyOverCellular) {
  trip->drops = is_far_radio;
  expect_limits_kept_for_a_minute();
}

TEST_F(SlowCamera, TheLimitsHoldBesideAReceiverWhoseFeedbackIsLate) {
  trip->extra_delay = [](const Datagram& datagram) { return is_far_radio(datagram) ? 450ms : 0ms; };
  expect_limits_kept_for_a_minute();
}

TEST_F(References, AReceiverThatJoinsIsServedAtOnceThoughAnotherHasSpentTheRation) {
  minute_with_a_bad_link(kHardScene);
  for (uint32_t car = 4; car < 8; ++car) {
    trip->add_car(CarId{car}, kSender, SiteId{0});
    count(12, needs_key);
    EXPECT_GT(trip->frames_shown(CarId{car}), 0);
    trip->car(CarId{car}).unwatch(kSender, trip->now());
    count(20, needs_key);
  }
}

TEST_F(References, TheWholePictureIsAskedForOnceTheOthersAreToBeSpared) {
  const auto whole_wanted = [](const ReferenceState& state) { return state.whole_wanted; };
  EXPECT_EQ(count(30, whole_wanted), 0);
  minute_with_a_bad_link(kHardScene);
  EXPECT_GT(count(300, whole_wanted), 100);
}

TEST_F(References, ASourceThatCannotShrinkIsNotMadeToGiveOnlyLargeKeyFrames) {
  start_source({.fixed_bytes_per_s = 24'000 / 0.033});
  spoil_far_link();
  EXPECT_LT(count(1800,
                  [&](const ReferenceState& state) {
                    trip->camera.bytes = [key = needs_key(state)](FrameNumber) {
                      return key ? 60'000 : 24'000;
                    };
                    return needs_key(state);
                  }),
            450);
}

TEST_F(References, NoReceiverIsLeftBehindWhileKeyFramesShowTheWholePicture) {
  EXPECT_EQ(std::ranges::count(minute_with_a_bad_link({}), '-'), 0);
}

TEST_F(References, AReceiverThatIsLeftBehindStillGetsAFrameEverySecondOrSo) {
  EXPECT_EQ(minute_with_a_bad_link(kHardScene).find(std::string(40, '-')), std::string::npos);
}

using KnownBugOfReferences = References;

TEST_F(KnownBugOfReferences, NoReceiverIsLeftBehindInADetailedScene) {
  const std::string frames = minute_with_a_bad_link(kHardScene);
  known_bug([&] { EXPECT_EQ(std::ranges::count(frames, '-'), 0); });
}

TEST_F(References, APictureThatTheCameraDropsIsNoBurstOfLoss) {
  start(6'000 / 0.033);  // with no floor, no frame is ever made small
  trip->run(8s);
  trip->camera.period = [n = 0]() mutable { return ++n % 10 == 0 ? 66ms : 33ms; };
  EXPECT_EQ(count(200, is_small), 0);
}

}  // namespace
}  // namespace sidelink::test
