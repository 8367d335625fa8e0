// Limits and stops with cars that are woken only by their own timers, as real ones are.
#include <gmock/gmock.h>

#include "lab/record/archive.h"
#include "lab/sim/drawn_limits.h"
#include "sim/judged_run.h"

namespace sidelink::lab::sim {
namespace {

using record::CellularKind;
using record::MeteredDatagram;

// What the sender sent and was sent.
std::vector<MeteredDatagram> run_with(const Scenario& scenario, const DrawnLimits& limits) {
  const ScratchFolder folder;
  EXPECT_TRUE(simulate(scenario, {.folder = folder / "out", .threads = 1, .limits = &limits}));
  auto all = record::Archive::open(folder / "out").value().read_convoy(0).value().all<MeteredDatagram>();
  std::erase_if(all, [](const MeteredDatagram& each) { return each.car != CarId{1}; });
  return {all.begin(), all.end()};
}

DrawnLimits none_for(const Scenario& scenario) {
  DrawnLimits limits(scenario);
  limits.car_limit = limits.total_limit = std::nullopt;
  limits.stopped.clear();
  return limits;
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
  DrawnLimits limits = none_for(scenario);
  limits.stopped = {{1, 1}};
  limits.stopped_from = 2s;
  limits.stopped_until = 8s;
  const std::vector<MeteredDatagram> all = run_with(scenario, limits);
  EXPECT_EQ(count_between(all, CellularKind::kNotice, 5s, 8s), 0);
  EXPECT_GT(count_between(all, CellularKind::kNotice, 16s, 20s), 3);
}

TEST(Limits, ASenderStopsAtItsReserveAndGoesOnInTheNextMonth) {
  const Scenario scenario = scenario_from(R"(
    duration_s = 30
    midnight_at_s = 25
    direct = {fade_loss = 0.03, burst_loss = 0}
    convoys = [{count = 1, cars = 2}])");
  DrawnLimits limits = none_for(scenario);
  limits.car_limit = wire::reserve_in_limit(0) + 60'000;
  const std::vector<MeteredDatagram> all = run_with(scenario, limits);
  size_t spent = 0;
  for (const MeteredDatagram& each : all) spent += each.at < Instant{25s} ? each.bytes : 0;
  EXPECT_THAT(spent, testing::AllOf(testing::Gt(60'000), testing::Lt(80'000)));
  EXPECT_GT(count_between(all, CellularKind::kUpload, 27s, 30s), 3);
}

}  // namespace
}  // namespace sidelink::lab::sim
