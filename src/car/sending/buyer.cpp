#include "car/sending/buyer.h"

namespace sidelink::car {
namespace {

// A repair is refused if its chance of arriving in time is below this.
constexpr double kChanceMin = 0.1;

// Late repairs are billed too. Even with budget to spare, only this share of it may be expected to go on
// them, and only half of what is left of that on any one frame.
constexpr double kWasteShare = 0.19;

// A stream's income is the budget that its video earns. A burst that is under way is expected to take the
// income of this long, by small frames that earn nothing or by large repairs.
constexpr Duration kBurstTakes = 2 * kFreeze;

// Running dry loses a few cheap frames, but in a burst it also freezes the view.
constexpr double kBurstHarm = 2;

// In a burst, a frame of fixed size may cost only what the stream earns in kBurstPriceMax, so that some
// budget is left to prevent a freeze. Most outages are short, so in an outage a frame that is wholly lost may
// cost more, until little budget is left.
constexpr Duration kBurstPriceMax = kFreeze;
constexpr Duration kOutagePriceMax = 5 * kBurstPriceMax;
constexpr Duration kPlenty = 3 * kBurstPriceMax;

// A small frame also spares the receivers outside the burst a fade, about this often.
constexpr double kFadeChance = 0.1;

// Resends leave most of the budget idle, which is no reason to pay more bytes than this for a frame.
constexpr double kPriceBesideResends = 100'000;

constexpr double kChanceAtPace = 0.8;

bool in_burst(const Buyer::Link& link) { return link.burst_loss > 0; }
bool expects_resend(const Ask* ask) { return ask->radio_chance > 0; }

}  // namespace

Asks Buyer::choose(const SentFrame& frame, const Asks& asks, Instant now) {
  absl::InlinedVector<Deal, kReceiversMax> singles;
  for (Ask* ask : asks) {
    // A frame that comes a little late still serves those that refer to it, unless the burst takes them too.
    const double later = ask->in_burst ? std::min(frame.dependants, 2.0) : frame.dependants;
    const double value =
        (worth(ask->since_shown) * ask->chance + later * std::sqrt(ask->chance)) * (1 - ask->radio_chance);
    if (ask->chance < kChanceMin) {
      ask->refuse(Counter::kRefusedLate, context_.counters);
      continue;
    }
    if (ask->value == 0) ask->value = value;
    singles.push_back({{ask}, value, ask->chance});
  }
  if (singles.empty()) return {};

  pace_.earn(budget_.lasting_bytes_per_s(), now);
  const double frame_price = std::max(price(frame, asks, now), paced_price(asks, now));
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
    deal.bytes = frame.cost(deal.asks, context_.prices(budget_));
    const double profit = deal.value * frame_price - static_cast<double>(deal.bytes);
    const double gain = std::max(profit, std::ranges::all_of(deal.asks, &Ask::overdue) ? deal.value : 0);
    if (gain <= gain_best) continue;
    if (const std::optional<Counter> against = objection(frame, deal, room_for(frame, deal, now))) {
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
  if (is_paced(now)) pace_.spend(static_cast<double>(best.bytes));
  return best.asks;
}

bool Buyer::worth_shrinking(Duration interval, Instant now) {
  if (std::ranges::none_of(links_, in_burst)) return false;
  const double frame_price = market_price(now) * market_.usual_value();
  const auto available = static_cast<double>(budget_.available_for_repairs(now));
  double gain = 0;
  for (const Link& link : links_) {
    const double arrived = worth(link.since_shown) * frame_price;
    if (!in_burst(link)) {
      gain += kFadeChance * frame_price;
      continue;
    }
    const double damaged = 1 - std::pow(1 - link.burst_loss, kSmallestFramePackets);
    const double repair_bytes = kSmallestFramePackets * link.burst_loss / damaged * 2 * leg_bytes();
    gain += std::lerp(arrived, available > repair_bytes ? std::max(0.0, arrived - repair_bytes) : 0, damaged);
  }
  return gain > income(interval);
}

double Buyer::market_price(Instant now) {
  const bool burst = std::ranges::any_of(links_, in_burst);
  const Duration taken = burst ? kBurstTakes : 0us;
  Market::Supply supply{};
  for (size_t i = 0; i < supply.size(); ++i) {
    const Duration horizon = Market::kHorizons[i];
    supply[i] = static_cast<double>(budget_.available_within(horizon, now)) - kept_against_freezes() -
                income(std::min(horizon, taken));
  }
  return market_.price(supply, now, burst ? kBurstHarm : 1);
}

// The most to pay for each frame rescued.
double Buyer::price(const SentFrame& frame, const Asks& asks, Instant now) {
  const double market = market_price(now);
  if (std::ranges::any_of(asks, expects_resend)) return std::min(market, kPriceBesideResends);
  if (!std::ranges::all_of(asks, &Ask::in_burst)) return market;
  // The burst has more frames to come, and the smallest never costs more than this.
  if (can_shrink_) return std::min(market, 2 * kSmallestFramePackets * leg_bytes());
  if (frame.small) return market;
  const Ask& first = *asks.front();
  const bool outage = first.burst_loss > kOutageLoss && first.wanted.size() == frame.packets.size();
  if (outage && static_cast<double>(budget_.available_within(kPlenty, now)) > income(kPlenty))
    return income(kOutagePriceMax);
  return std::min(market, income(kBurstPriceMax));
}

// What is not spent at its pace is lost, so one packet with a good chance is always worth buying.
double Buyer::paced_price(const Asks& asks, Instant now) const {
  return is_paced(now) && std::ranges::none_of(asks, expects_resend) ? 2 * leg_bytes() / kChanceAtPace : 0;
}

int64_t Buyer::room_for(const SentFrame& frame, const Deal& deal, Instant now) const {
  const double hunger = (*std::ranges::max_element(deal.asks, {}, &Ask::hunger))->hunger;
  const double ahead = (*std::ranges::min_element(deal.asks, {}, &Ask::packets_ahead))->packets_ahead;
  const int64_t left_for_others = std::llround(2 * ahead * leg_bytes());
  if (!is_paced(now)) return budget_.available_for_rescue(hunger, now) - left_for_others;
  // A collision takes a packet from all receivers, and once it is uploaded, each further one is half price.
  const int64_t room = budget_.available_at_pace(hunger, now);
  if (frame.upload_count(deal.asks) == 0) return room;
  const auto paced = std::min(room, static_cast<int64_t>(pace_.available(hunger)));
  return std::max(paced, budget_.available_for_rescue(0, now)) - left_for_others;
}

std::optional<Counter> Buyer::objection(const SentFrame& frame, const Deal& deal, int64_t available) const {
  if (deal.bytes > available) return Counter::kRefusedBudget;
  if (std::ranges::none_of(deal.asks, &Ask::overdue) &&
      deal.waste() > waste_left_ * std::min(1.0, deal.value / 2))
    return Counter::kRefusedLate;

  const bool all_in_burst = std::ranges::all_of(deal.asks, &Ask::in_burst);
  const wire::CellRoom room = path_.room();
  const double uploads =
      static_cast<double>(frame.upload_count(deal.asks)) / static_cast<double>(deal.asks.size());
  const bool crowded = (all_in_burst && draw(frame) >= wire::burst_share(room)) ||
                       uploads > wire::uploads_max(room) + draw(frame);
  if (uploads > 0 && crowded) return Counter::kRefusedCrowded;
  return {};
}

// From 0 to 1, and the same each time that the frame is asked about.
double Buyer::draw(const SentFrame& frame) const {
  return static_cast<double>(mix(raw(context_.writer) + frame.number) >> 11) * 0x1p-53;
}

void Buyer::learn_from(const SentFrame& frame, Instant now) {
  const double earned = context_.policy().budget_share * static_cast<double>(frame.sealed_bytes);
  waste_left_ = std::min(waste_left_ + kWasteShare * earned, kWasteShare * income(3 * kBudgetWindow));

  for (const Ask& ask : frame.asks) {
    double bytes = 0;
    for (size_t index = 0; index < frame.packets.size(); ++index) {
      if (!ask.lost[index]) continue;
      const auto sharers =
          std::ranges::count_if(frame.asks, [&](const Ask& other) { return other.lost[index]; });
      const auto leg =
          static_cast<double>(context_.prices(budget_).billed_down(frame.packets[index].bytes.size()));
      bytes += leg + leg / static_cast<double>(sharers);
    }
    // A burst says little of the demand beyond its own end.
    if (bytes > 0 && ask.value > 0 && !ask.in_burst) market_.observe(bytes, ask.value, now);
  }
}

double Buyer::leg_bytes() const {
  return static_cast<double>(wire::kDatagramBytesMax + context_.own_header_bytes);
}

// One packet's repair for every receiver. It is hidden from the market, so only frames of great worth get it.
double Buyer::kept_against_freezes() const { return static_cast<double>(1 + links_.size()) * leg_bytes(); }

bool Buyer::large_refused(const SentFrame& frame, bool shrinking, Instant now) const {
  const auto whole = static_cast<int64_t>(2 * frame.packets.size() * wire::kDatagramBytesMax);
  const int64_t bytes = !can_shrink_ ? whole : shrinking ? std::llround(kept_against_freezes()) : 0;
  return budget_.below_floor() || draw(frame) >= 4 * wire::burst_share(path_.room()) ||
         budget_.available_for_repairs(now) < bytes;
}

}  // namespace sidelink::car
