// What the sender tells its encoder of the receivers, when one is not heard, loses much, or was misled.
#include "base/random.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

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

  static bool needs_key(const ReferenceState& state) {
    return state.key_wanted || (state.decoded & 0xff) == 0;
  }
  static bool is_small(const ReferenceState& state) { return state.small; }
};

TEST_F(References, NoFrameIsBuiltOnWhileNoReceiverIsHeard) {
  EXPECT_EQ(count(10, needs_key), 0);
  trip->drops = [](const Datagram& datagram) { return datagram.kind() == Kind::kFeedback; };
  trip->run(500ms);
  EXPECT_EQ(count(45, needs_key), 45);
}

TEST_F(References, OneBadLinkCostsTheOthersDetailForOnlyAQuarterOfAMinute) {
  SeededEntropy entropy(1);
  trip->hears = [&](CarId car, const Datagram& datagram) {
    return car != kFar || datagram.kind() != Kind::kVideo || entropy.next() % 100 >= 40;
  };
  const int burdened =
      count(1800, [](const ReferenceState& state) { return needs_key(state) || state.small; });
  EXPECT_GT(burdened, 300);
  EXPECT_LT(burdened, 450);
}

TEST_F(References, APictureThatTheCameraDropsIsNoBurstOfLoss) {
  start(6'000 / 0.033);  // with no floor, no frame is ever made small
  trip->run(8s);
  trip->camera.period = [n = 0]() mutable { return ++n % 10 == 0 ? 66ms : 33ms; };
  EXPECT_EQ(count(200, is_small), 0);
}

}  // namespace
}  // namespace sidelink::test
