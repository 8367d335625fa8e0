#include "relay/spending.h"

namespace sidelink::relay {
namespace {

constexpr double kNearShare = 0.8;

auto first_from(const CarTotals& totals, uint32_t car) {
  return std::ranges::lower_bound(totals, CarId{car}, {}, &CarTotals::value_type::first);
}

int64_t total_of(const CarTotals& totals, CarId car) {
  const auto found = first_from(totals, raw(car));
  return found != totals.end() && found->first == car ? found->second : 0;
}

int64_t count_enrolled(const wire::CredentialList& list, const wire::CarRange& cars) {
  return std::distance(list.members().lower_bound({wire::Role::kCar, cars.first}),
                       list.members().upper_bound({wire::Role::kCar, cars.last}));
}

}  // namespace

Spending::Spending(const wire::Slips& slips, const wire::CredentialList* enrolled, Readings readings)
    : rank_(slips.settings_rank()), readings_(std::move(readings)) {
  const CarTotals& totals = *readings_.newest;
  for (const auto& [name, given] : slips.pools()) {
    Pool pool{name, given.limit};
    for (const wire::CarRange& cars : given.cars) {
      int64_t seen = 0;
      for (auto each = first_from(totals, cars.first); each != totals.end() && raw(each->first) <= cars.last;
           ++each, ++seen)
        pool.spent += each->second;
      pool.cars += std::max(seen, enrolled == nullptr ? 0 : count_enrolled(*enrolled, cars));
    }
    for (const wire::CarRange& cars : given.cars) lay(cars, pool);
    pools_.push_back(std::move(pool));
  }
}

void Spending::lay(const wire::CarRange& cars, const Pool& pool) {
  const auto split = [&](uint64_t first) {
    return terms_.try_emplace(first, std::prev(terms_.upper_bound(first))->second).first;
  };
  const auto end = split(uint64_t{cars.last} + 1);
  for (auto run = split(cars.first); run != end; ++run) {
    Terms& terms = run->second;
    terms.step = terms.step == 0 ? pool.step() : std::min(terms.step, pool.step());
    terms.closed = terms.closed || pool.spent >= pool.limit;
  }
}

std::optional<Bytes> Spending::news_for(CarId car, const wire::Holdings& held) const {
  if (!held.month || held.settings_version != rank_) return {};
  const auto [step, closed] = std::prev(terms_.upper_bound(raw(car)))->second;
  const wire::MonthWord word{.rank = rank_,
                             .month = readings_.month,
                             .spent = total_of(*readings_.newest, car),
                             .step = step,
                             .ceiling = closed ? 0 : total_of(*readings_.earlier, car) + step,
                             .closed = closed};
  return held.month->is_met_by(word) ? std::optional(encode(word)) : std::nullopt;
}

Spending::Cars Spending::count_cars(const wire::Slips& slips, double month_share_gone) const {
  Cars cars;
  for (const auto& [car, bytes] : *readings_.newest) {
    const std::optional<double> limit = slips.value_of(car, wire::Setting::kCarLimit);
    if (!limit) continue;
    const auto spent = static_cast<double>(bytes);
    cars.near_limit += spent >= kNearShare * *limit ? 1 : 0;
    cars.at_limit +=
        spent >= *limit - static_cast<double>(wire::reserve_in_limit(std::llround(*limit))) ? 1 : 0;
    cars.heading_past += spent > month_share_gone * *limit ? 1 : 0;
  }
  return cars;
}

}  // namespace sidelink::relay
