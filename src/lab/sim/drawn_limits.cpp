#include "lab/sim/drawn_limits.h"

#include <fmt/format.h>

#include "lab/scenario/draw.h"
#include "lab/scenario/wall_clocks.h"

namespace sidelink::lab::sim {
namespace {

using enum wire::Setting;

WallTime true_time(const Scenario& scenario, RunTime now) {
  return simulated_start(scenario) + days_skipped(scenario, now) +
         std::chrono::floor<std::chrono::seconds>(now);
}

}  // namespace

DrawnLimits::DrawnLimits(const Scenario& scenario) {
  const Dice dice = Dice(scenario.seed).of("limits");
  if (dice.of("has own").chance(0.6))
    car_limit = wire::reserve_in_limit(0) + static_cast<int64_t>(dice.of("own").below(250'000));
  if (dice.of("has total").chance(0.4))
    total_limit = 1 + static_cast<int64_t>(dice.of("total").below(200'000) * scenario.car_count());
  const bool stops = (!car_limit && !total_limit) || dice.of("stops").chance(0.4);
  for (uint32_t car = 1; stops && car <= scenario.car_count(); ++car) {
    if (dice.of("stopped")[car].chance(0.5)) stopped.push_back({car, car});
  }
  stopped_from = from_seconds(dice.of("from").unit() * scenario.duration_s / 2);
  stopped_until = stopped_from + from_seconds(dice.of("for").unit() * scenario.duration_s / 2);
  // Two clocks that are wrong alike can start a month.
  in_one_month =
      wrong_clock_count(scenario) < 2 && wire::month_of(true_time(scenario, -1min)) ==
                                             wire::month_of(true_time(scenario, scenario.duration() + 1min));
}

std::string DrawnLimits::describe() const {
  std::string text;
  if (car_limit) text += fmt::format("Each car had a limit of {} bytes.\n", *car_limit);
  if (total_limit) text += fmt::format("The fleet had a limit of {} bytes.\n", *total_limit);
  for (const wire::CarRange& cars : stopped)
    text += fmt::format("Car {} was stopped from {:.0f} to {:.0f} s.\n", cars.first,
                        std::ceil(to_seconds(stopped_from)), std::ceil(to_seconds(stopped_until)));
  return text;
}

std::string DrawnLimits::breaches(const check::Convoy& convoy) const {
  if (!car_limit || !in_one_month) return {};
  std::map<CarId, int64_t> bytes;
  for (const record::MeteredDatagram& each : convoy.all<record::MeteredDatagram>())
    bytes[each.car] += check::billed(each) ? each.bytes : 0;
  std::string text;
  for (const auto& [car, spent] : bytes) {
    if (spent > *car_limit)
      text += fmt::format("limit: {} was billed {} bytes\n", convoy.name_of(car), spent);
  }
  return text;
}

void LimitKeeper::sign(bool stopped) {
  stopped_ = stopped;
  const WallTime date = kSimulatedMidnight + ++version_ * 1s;
  const wire::SigningKeys& keys = product_.fleet_keys();
  slips_ = std::make_shared<wire::Slips>();
  for (uint32_t car = 1; car <= scenario_.car_count(); ++car) {
    wire::Settings values;
    if (limits_.car_limit) values[kCarLimit] = static_cast<double>(*limits_.car_limit);
    if (limits_.total_limit) values[kPooled] = 1;
    if (stopped && std::ranges::count(limits_.stopped, car, &wire::CarRange::first) > 0) values[kRepair] = 0;
    slips_->add(
        wire::settings_slips(values, std::array{wire::CarRange{car, car}}, version_, keys, date).front());
  }
  if (limits_.total_limit)
    slips_->add(wire::pool_slips({{"", {*limits_.total_limit, {{0, UINT32_MAX}}}}}, date, keys).front());
}

void LimitKeeper::read(RunTime now, const ledger::Layout& layout, const ledger::AskSite& ask) {
  const wire::Month month = wire::month_of(true_time(scenario_, now));
  relay::CarTotals totals;
  for (uint32_t car = 1; car <= scenario_.car_count(); ++car) {
    const auto lines = read_bill(layout, {.day_first = first_day(month), .car = CarId{car}},
                                 {.stream = false, .site = false, .day = false}, ask);
    if (!lines) return;
    if (!lines->empty()) totals.emplace_back(CarId{car}, lines->front().billed.total());
  }
  readings_ = {month, std::make_shared<const relay::CarTotals>(std::move(totals)),
               month == readings_.month ? readings_.newest : nullptr};
}

void LimitKeeper::take_turn(RunTime now, std::span<RelayMachine* const> relays, const ledger::Layout& layout,
                            const ledger::AskSite& ask) {
  const bool stopped = !limits_.stopped.empty() && limits_.stopped_from <= now && now < limits_.stopped_until;
  if (!slips_ || stopped != stopped_) sign(stopped);
  if (now % 2s == 0us && now < scenario_.duration()) read(now, layout, ask);
  const auto spending =
      readings_.earlier ? std::make_shared<const relay::Spending>(*slips_, nullptr, readings_) : nullptr;
  for (RelayMachine* machine : relays) {
    relay::Relay* relay = machine->awake();
    if (relay == nullptr) continue;
    if (std::exchange(versions_given_[relay->incarnation()], version_) != version_) relay->set_slips(slips_);
    relay->set_spending(spending);
  }
}

}  // namespace sidelink::lab::sim
