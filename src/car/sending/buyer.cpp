#include "car/sending/buyer.h"

namespace sidelink::car {
namespace {

constexpr double kChanceMin = 0.25;

// Late repairs are billed too. Even with budget to spare, only this share of it may be expected to go on
// them.
constexpr double kWasteShare = 0.19;
constexpr double kWasteSavedSeconds = 30;

// A purchase raises the price of the next, so a large one is judged at a lower price than a small one.
constexpr double kSizeDiscount = 0.26;

// Unless there is plenty, an ordinary frame of a long burst may cost only so much, to leave some against a
// freeze.
constexpr double kLongBurstSeconds = 1.5;
constexpr double kPlentySeconds = 5.5;
constexpr double kBurstPriceSeconds = 0.5;

}  // namespace

double Buyer::chance(const SentFrame& frame, const Ask& ask, Instant now) const {
  const RoundTrip& ours = link_.round_trip();
  const Duration down = ask.down_delay > 0us ? ask.down_delay : ours.mean() / 2;
  return chance_in_time({ours.up(now) + down, ours.deviation()}, frame.time_left(ask, now));
}

Asks Buyer::choose(const SentFrame& frame, const Asks& asks, double upkeep_bytes_per_s, Instant now) {
  absl::InlinedVector<Deal, kReceiversMax> singles;
  for (Ask* ask : asks) {
    const double in_time = chance(frame, *ask, now);
    // A frame that comes a little late still serves those that refer to it, unless the burst takes them too.
    const double later = ask->in_burst ? std::min(frame.dependants, 2.0) : frame.dependants;
    const double value = worth(ask->since_shown) * in_time + later * std::sqrt(in_time);
    if (ask->value == 0) {
      ask->value = value;
      ask->chance = in_time;
    }
    if (in_time >= kChanceMin) {
      singles.push_back({{ask}, value, in_time});
    } else {
      ask->refuse(Counter::kRefusedLate, context_.counters);
    }
  }
  if (singles.empty()) return {};

  Market::Supply supply{};
  Market::Supply waste_supply{};
  for (size_t i = 0; i < supply.size(); ++i) {
    const Duration horizon = Market::kHorizons[i];
    supply[i] = static_cast<double>(budget_.available_within(horizon, upkeep_bytes_per_s, now));
    waste_supply[i] = waste_left_ + kWasteShare * budget_.income_per_s() * to_seconds(horizon);
  }
  const Limits limits{budget_.available_for_repairs(upkeep_bytes_per_s, now),
                      waste_market_.price(waste_supply, now)};
  const double price = market_.price(supply, now);
  Deal best;
  double gain_best = 0;
  Counter reason = Counter::kRefusedPrice;
  for (unsigned set = 1; set < 1U << singles.size(); ++set) {
    Deal deal;
    for (size_t i = 0; i < singles.size(); ++i) {
      if ((set >> i & 1) == 0) continue;
      deal.asks.push_back(singles[i].asks.front());
      deal.value += singles[i].value;
      deal.chance += singles[i].chance / std::popcount(set);
    }
    deal.bytes = frame.cost(deal.asks, context_);
    const auto bytes = static_cast<double>(deal.bytes);
    const double share_of_available = bytes / std::max(bytes, static_cast<double>(limits.available));
    const double gain = deal.value * price * std::exp(-kSizeDiscount * share_of_available) - bytes;
    if (gain <= gain_best) continue;
    if (const std::optional<Counter> against = objection(frame, deal, limits)) {
      reason = *against;
    } else {
      best = deal;
      gain_best = gain;
    }
  }
  for (const Deal& single : singles) {
    if (std::ranges::count(best.asks, single.asks.front()) == 0)
      single.asks.front()->refuse(reason, context_.counters);
  }
  waste_left_ -= best.waste();
  return best.asks;
}

std::optional<Counter> Buyer::objection(const SentFrame& frame, const Deal& deal,
                                        const Limits& limits) const {
  const bool in_burst = std::ranges::all_of(deal.asks, &Ask::in_burst);
  if (deal.bytes > limits.available) return Counter::kRefusedBudget;
  if (deal.waste() > std::min(waste_left_, limits.waste_price * deal.value)) return Counter::kRefusedLate;
  const bool saving = in_burst && market_.burst_seconds() > kLongBurstSeconds &&
                      static_cast<double>(limits.available) < kPlentySeconds * budget_.income_per_s();
  if (saving && static_cast<double>(deal.bytes) > kBurstPriceSeconds * budget_.income_per_s() * deal.value)
    return Counter::kRefusedPrice;

  const wire::Room room = link_.room();
  const double uploads =
      static_cast<double>(frame.upload_count(deal.asks)) / static_cast<double>(deal.asks.size());
  const bool crowded =
      (in_burst && draw(frame) >= wire::burst_share(room)) || uploads > wire::uploads_max(room) + draw(frame);
  if (uploads > 0 && crowded) return Counter::kRefusedCrowded;
  return {};
}

// From 0 to 1, and the same each time that the frame is asked about.
double Buyer::draw(const SentFrame& frame) const {
  return static_cast<double>(mix(raw(context_.writer) + frame.number) >> 11) * 0x1p-53;
}

void Buyer::learn_from(const SentFrame& frame, Instant now) {
  const double share = kWasteShare * context_.policy().budget_share;
  for (const SentPacket& packet : frame.packets)
    waste_left_ += share * static_cast<double>(packet.bytes.size());
  waste_left_ = std::min(waste_left_, kWasteShare * budget_.income_per_s() * kWasteSavedSeconds);

  for (const Ask& ask : frame.asks) {
    double bytes = 0;
    for (size_t index = 0; index < frame.packets.size(); ++index) {
      if (!ask.lost[index]) continue;
      const auto sharers =
          std::ranges::count_if(frame.asks, [&](const Ask& other) { return other.lost[index]; });
      const auto leg = static_cast<double>(context_.billed_down(frame.packets[index].bytes.size()));
      bytes += leg + leg / static_cast<double>(sharers);
    }
    if (bytes == 0 || ask.chance < kChanceMin) continue;
    market_.observe(bytes, ask.value, ask.in_burst, now);
    waste_market_.observe(std::max(1.0, bytes * (1 - ask.chance)), ask.value, ask.in_burst, now);
  }
}

bool Buyer::holding(const SentFrame& frame, double upkeep_bytes_per_s, Instant now) const {
  const auto bytes = static_cast<int64_t>(2 * frame.packets.size() * wire::kDatagramBytesMax);
  return budget_.below_floor() || draw(frame) >= 4 * wire::burst_share(link_.room()) ||
         budget_.available_for_repairs(upkeep_bytes_per_s, now) < bytes;
}

}  // namespace sidelink::car
