// Two convoys and one place, where the sender that waits is heard only by its own viewer.
#include "car/common/config.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

struct UnheardSender : TripTest {
  static constexpr CarId kWeak{4}, kItsViewer{5};

  void SetUp() override {
    Plan plan;
    plan.camera.bytes = [](FrameNumber) { return 4'000; };
    plan.camera.floor_bytes_per_s = 0.9 * 4'000 / 0.033;
    plan.policy->channel.share = 0.12;
    trip.emplace(plan);
    trip->drops = [this](const Datagram& datagram) {
      if (datagram.path == Datagram::Path::kDirect) sent.push_back(datagram);
      return false;
    };
    run(1s);
    trip->add_car(kWeak, kWeak, SiteId{0});
    trip->add_car(kItsViewer, kWeak, SiteId{0});
  }

  void run(Duration span) {
    for (const Instant end = trip->now() + span; trip->now() < end; trip->run(1ms)) {
      for (const Datagram& datagram : std::exchange(sent, {})) carry_across(datagram);
    }
  }

  void carry_across(const Datagram& datagram) {
    const CarId from = Street::car_at(datagram.from);
    const auto hear = [&](CarId car) { trip->car(car).on_direct(datagram.bytes, trip->now(), trip->now()); };
    if (from == kItsViewer) {
      hear(kSender);
    } else if (from == kWeak) {
      if (heard) hear(kSender);
    } else if (trip->car_identities.contains(kItsViewer)) {
      hear(kWeak);
      hear(kItsViewer);
    }
  }

  std::vector<Datagram> sent;
  bool heard = false;
};

TEST_F(UnheardSender, OneHasAPlaceWithinAMinute) {
  run(25s);
  ASSERT_EQ(trip->car(kItsViewer).watch_state(kWeak), car::WatchState::kChannelFull);
  EXPECT_TRUE(trip->car(kSender).offers(trip->now()).empty()) << "a repeated offer cannot be joined";
  run(35s);
  EXPECT_GT(trip->frames_shown(kItsViewer), 600);
}

TEST_F(UnheardSender, OneThatIsHeardNeedsNoHelp) {
  heard = true;
  run(45s);
  EXPECT_GT(trip->frames_shown(kItsViewer), 100);
}

}  // namespace
}  // namespace sidelink::test
