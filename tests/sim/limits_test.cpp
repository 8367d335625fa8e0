// Limits and stops with cars that are woken only by their own timers, as real ones are.
#include <gmock/gmock.h>

#include "lab/record/archive.h"
#include "lab/scenario/draw.h"
#include "sim/judged_run.h"
#include "wire/month.h"

namespace sidelink::lab::sim {
namespace {

using record::CellularKind;
using record::MeteredDatagram;

// What that car sent and was sent. The first is the sender.
std::vector<MeteredDatagram> run_with(const Scenario& scenario, CarId car = CarId{1}) {
  const ScratchFolder folder;
  EXPECT_TRUE(simulate(scenario, {.folder = folder / "out", .threads = 1}));
  auto all = record::Archive::open(folder / "out").value().read_convoy(0).value().all<MeteredDatagram>();
  std::erase_if(all, [&](const MeteredDatagram& each) { return each.car != car; });
  return {all.begin(), all.end()};
}

// The seed draws which cars are stopped.
Scenario with_only_its_sender_stopped(Scenario scenario, Range stopped_s) {
  scenario.limits = {.stopped_share = 0.5, .stopped_s = stopped_s};
  const auto is_stopped = [&](uint32_t car) { return Dice(scenario.seed).of("stopped")[car].chance(0.5); };
  while (!is_stopped(1) || is_stopped(2)) ++scenario.seed;
  return scenario;
}

size_t count_between(const std::vector<MeteredDatagram>& all, CellularKind kind, Duration from,
                     Duration until) {
  return std::ranges::count_if(all, [&](const MeteredDatagram& each) {
    return each.kind == kind && Instant{from} <= each.at && each.at < Instant{until};
  });
}

TEST(Limits, AStreamThatBeginsStoppedGoesOnThoughNoRequestWakesItsSender) {
  const Scenario scenario = scenario_from(R"(
    duration_s = 20
    direct = {fade_loss = 0, burst_loss = 0}
    events = [{at_s = 5, do = "kill_car", convoy = 0, car = 0, for_s = 1}]
    convoys = [{count = 1, cars = 2}])");
  const std::vector<MeteredDatagram> all = run_with(with_only_its_sender_stopped(scenario, {2, 8}));
  EXPECT_EQ(count_between(all, CellularKind::kNotice, 5s, 8s), 0);
  EXPECT_GT(count_between(all, CellularKind::kNotice, 16s, 20s), 3);
}

// It may have been stopped too, and the relay that it asks first may be dead.
TEST(Limits, AReceiverAsksForItsSettingsAsSoonAsItsSenderHasStopped) {
  const Scenario scenario = scenario_from(R"(
    duration_s = 6
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 1, cars = 2}])");
  const std::vector<MeteredDatagram> all = run_with(with_only_its_sender_stopped(scenario, {2, 6}), CarId{2});
  EXPECT_GT(count_between(all, CellularKind::kHandshake, 2s, 3500ms), 0);
}

TEST(Limits, ASenderStopsAtItsReserveAndGoesOnInTheNextMonth) {
  Scenario scenario = scenario_from(R"(
    duration_s = 30
    midnight_at_s = 25
    direct = {fade_loss = 0.03, burst_loss = 0}
    convoys = [{count = 1, cars = 2}])");
  scenario.limits.car_bytes = wire::reserve_in_limit(0) + 60'000;
  const std::vector<MeteredDatagram> all = run_with(scenario);
  size_t spent = 0;
  for (const MeteredDatagram& each : all) spent += each.at < Instant{25s} ? each.bytes : 0;
  EXPECT_THAT(spent, testing::AllOf(testing::Gt(60'000), testing::Lt(80'000)));
  EXPECT_GT(count_between(all, CellularKind::kUpload, 27s, 30s), 3);
}

}  // namespace
}  // namespace sidelink::lab::sim
