// A jam whose cars all stall together, as on a machine that is starved. See journal/stalled-cars.md.
#include <fmt/format.h>

#include "sim/known_breach.h"

namespace sidelink::lab::sim {
namespace {

// `stalls` has the times of an event that strikes every car.
std::string jam_with(const std::string& stalls) {
  std::string events;
  for (int car = 0; car < 36; ++car)
    events += fmt::format(R"({{do = "pause_car", convoy = {}, car = {}, {}}},)", car / 12, car % 12, stalls);
  return fmt::format(R"(
    duration_s = 10
    video = {{built_in = true, adaptive = true, capture_ms = 8, encode_ms = 6, decode_ms = 2.5}}
    direct.delay_ms = [0.3, 0.9]
    convoys = [{{count = 3, channel = 3, chain = true, cars = 12, receivers = 1, beacons = true, start_s = [0, 2]}}]
    events = [{}])",
                     events);
}

// No picture is lost, but each is so late that no key frame is sent.
const std::string kSlowMotion = "at_s = 4, for_s = 0.1, every_s = 0.101, times = 40";

TEST(StalledCars, AStreamThatGoesOnKeepsItsPlace) {
  expect_no_breach(jam_with(kSlowMotion), "failover.yielded_early", 3);
}

TEST(KnownBugOfStalledCars, FramesThatAreTooLateToBeSentAreCountedAsDue) {
  expect_known_breach(jam_with(kSlowMotion), "ledger.video_figures", 5);
}

TEST(KnownBugOfStalledCars, NoStreamWaitsBesideRoomAsTheyAllBeginAgain) {
  expect_known_breach(jam_with("at_s = 3, for_s = 0.35, every_s = 0.7, times = 8"),
                      "failover.waited_though_channel_had_room", 20);
}

}  // namespace
}  // namespace sidelink::lab::sim
