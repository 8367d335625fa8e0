#include "lab/sim/unavoidable.h"

#include <fmt/core.h>

#include <cmath>

#include "lab/link/direct.h"

namespace sidelink::lab::sim {
namespace {

// Strangers that prove themselves need three datagrams, each after the last: an offer, a join and a welcome.
// An ideal join tries so often, which takes 3% of the air, or 1% among other streams.
constexpr double kTriesPerS = 90;
constexpr double kTriesPerSShared = 30;
constexpr double kChanceMin = 0.01;

constexpr Duration kStep = 1ms;

}  // namespace

std::optional<std::string> why_unavoidable(const Scenario& scenario, const check::LateJoin& join) {
  const CarPlace sender = place_of(scenario, join.sender);
  const CarPlace receiver = place_of(scenario, join.receiver);
  const ConvoyPlan plan = plan_convoy(scenario, sender.convoy);
  DirectConditions radio(scenario, plan);
  // The round trip's four legs must follow the join.
  const RunTime until =
      join.due.time_since_epoch() - 4 * from_ms(scenario.groups[plan.group].cellular.leg_delay_ms.low);
  double running_s = 0;
  double passing_s = 0;
  for (RunTime time = join.from.time_since_epoch(); time < until; time += kStep) {
    const auto is_paused = [&](const CarPlace& car) {
      return plan.cars[car.position].suffers(Fault::kPauseCar, time);
    };
    if (is_paused(sender) || is_paused(receiver)) continue;
    running_s += to_seconds(kStep);
    passing_s += to_seconds(kStep) * (1 - radio.loss_chance(sender.position, receiver.position, time));
  }
  const double passes =
      passing_s * (neighbours_of(scenario, sender.convoy).contended ? kTriesPerSShared : kTriesPerS);
  const double chance = std::exp(-passes) * (1 + passes + passes * passes / 2);
  if (running_s == 0 || chance < kChanceMin) return {};
  return fmt::format(
      "the radio between cars {} and {} lost {:.0f}% from {:.3f} to {:.3f} s, which defeats {:.0f}% of ideal "
      "joins",
      raw(join.sender), raw(join.receiver), 100 * (1 - passing_s / running_s),
      to_seconds(join.from.time_since_epoch()), to_seconds(until), 100 * chance);
}

}  // namespace sidelink::lab::sim
