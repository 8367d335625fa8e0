#include "lab/sim/clock_stories.h"

#include <array>
#include <cmath>

#include "lab/scenario/draw.h"
#include "lab/scenario/wall_clocks.h"

namespace sidelink::lab::sim {

void add_clock_stories(Scenario& scenario, double trouble_s) {
  const Dice dice = Dice(scenario.seed).of("clock stories");
  if (dice.of("midnight").chance(0.5))
    scenario.midnight_at =
        std::chrono::seconds{dice.of("at").below(static_cast<size_t>(scenario.duration_s))};
  if (wrong_clock_count(scenario) > 0 || !dice.of("wrong").chance(0.6)) return;

  constexpr double kDayMs = 86'400e3;
  const double to_1970_ms = -to_ms(simulated_start(scenario).time_since_epoch()) + 20e3;
  const std::array errors_ms{to_1970_ms, -400 * kDayMs, -3 * kDayMs, -kDayMs,     -60e3,
                             60e3,       kDayMs,        2 * kDayMs,  400 * kDayMs};
  Event step{.fault = Fault::kClockStep, .ms = errors_ms.at(dice.of("by").below(errors_ms.size()))};
  const Group& group = scenario.groups.front();
  if (dice.of("relay").chance(0.5)) {
    step.fault = Fault::kRelayClockStep;
    step.sites = {group.sites.front()};
  } else {
    step.convoy = dice.of("convoy").below(group.count);
    step.car = dice.of("car").below(group.cars);
  }

  // It is wrong from the start or goes wrong, and may be set right later.
  const auto moment = [&](const char* name, double from_s) {
    return from_ms(std::floor(1e3 * dice.of(name).within({from_s, trouble_s})));
  };
  if (dice.of("later").chance(0.5)) step.at = moment("from", 0);
  scenario.events.push_back(step);
  if (!dice.of("mended").chance(0.5)) return;
  step.at = moment("until", to_seconds(step.at));
  step.ms = -step.ms;
  scenario.events.push_back(step);
}

}  // namespace sidelink::lab::sim
