// What the sender tells its encoder of the receivers, when one is not heard, loses much, or was misled.
#include "base/random.h"
#include "support/known_bug.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

constexpr Coverage kHardScene{640, 360, {0, 160, 640, 64}, Narrowing::kHardPicture};

class References : public TripTest {
 protected:
  void SetUp() override { start(0); }

  void start(double floor_bytes_per_s) {
    Plan plan = Trip::plan();
    plan.policy.repair = false;
    trip.emplace(plan);
    trip->car(kSender).start_streaming({.codec = Codec::kVp8Tiles,
                                        .floor_bytes_per_s = floor_bytes_per_s,
                                        .nominal_bytes_per_s = 24'000 / 0.033});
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

  // The far receiver gets no frame whole. A key frame of the usual size has that coverage. Each frame is
  // 'r' if it is reduced, 'k' if it is a whole key frame, and '-' if it builds on one that is lost there.
  std::string minute_with_a_bad_link(const Coverage& of_key) {
    trip->hears = [this](CarId car, const Datagram& datagram) {
      return car != kFar || datagram.kind() != Kind::kVideo || entropy.next() % 100 >= 40;
    };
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
