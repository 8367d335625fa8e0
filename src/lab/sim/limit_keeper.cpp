#include "lab/sim/limit_keeper.h"

#include "lab/scenario/wall_clocks.h"

namespace sidelink::lab::sim {

using enum wire::Setting;

void LimitKeeper::sign(bool stopped) {
  stopped_ = stopped;
  const WallTime date = kSimulatedMidnight + ++version_ * 1s;
  const wire::SigningKeys& keys = product_.fleet_keys();
  slips_ = std::make_shared<wire::Slips>();
  for (uint32_t car = 1; car <= scenario_.car_count(); ++car) {
    wire::Settings values;
    if (limits_.car_bytes > 0) values[kCarLimit] = static_cast<double>(limits_.car_bytes);
    if (limits_.total_bytes > 0) values[kPooled] = 1;
    if (stopped && std::ranges::count(limits_.stopped, CarId{car}) > 0) values[kRepair] = 0;
    slips_->add(
        wire::settings_slips(values, std::array{wire::CarRange{car, car}}, version_, keys, date).front());
  }
  if (limits_.total_bytes > 0)
    slips_->add(wire::pool_slips({{"", {limits_.total_bytes, {{0, UINT32_MAX}}}}}, date, keys).front());
}

void LimitKeeper::read(RunTime now, const ledger::Layout& layout, const ledger::AskSite& ask) {
  const wire::Month month = wire::month_of(simulated_time(scenario_, now));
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
  const bool stopped = !limits_.stopped.empty() && limits_.stopped_from <= recorded(now) &&
                       recorded(now) < limits_.stopped_until;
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
