#include "lab/link/direct.h"

#include <algorithm>

#include "base/frame.h"
#include "lab/link/nr_pool.h"
#include "lab/streets/laps.h"

namespace sidelink::lab {
namespace {

constexpr size_t kDriverBytes = 16'000;  // what a car has handed to its kernel, and so cannot drop

uint32_t distance(uint32_t a, uint32_t b) { return std::max(a, b) - std::min(a, b); }

enum Purpose : uint8_t { kCrowding, kDelay, kReorder, kReorderDelay, kDuplicate, kDuplicateDelay };

Duration span_of(Dice dice, Range ms) { return Duration(static_cast<int64_t>(dice.within(ms) * 1e3)); }

}  // namespace

Duration airtime_of(const DirectSpec& spec, size_t datagram_bytes) {
  const size_t header_bytes = spec.nr_v2x ? NrPool::kHeaderBytes : kDirectOverheadBytes;
  const double bits = static_cast<double>(datagram_bytes + header_bytes) * 8;
  const double rate_mbps = spec.nr_v2x ? NrPool(*spec.nr_v2x).rate_mbps() : spec.rate_mbps;
  return std::max(1us, Duration(std::llround(bits / rate_mbps)));
}

DirectConditions::DirectConditions(const Scenario& scenario, const ConvoyPlan& plan)
    : plan_(&plan), range_(scenario.groups[plan.group].reach()) {
  const DirectSpec& spec = scenario.groups[plan.group].direct;
  const auto cause = [&](Dice dice, double of_fades, double of_bursts) {
    if (!spec.traces.empty()) of_fades = of_bursts = 0;
    const double burst_share = spec.burst_loss > 0 ? spec.burst_loss / spec.burst_level.mean() : 0;
    // The shared and the own part overlap at times; this split makes their union the stated share of time.
    const auto part = [&](double whole, double share) {
      return 1 - std::pow(1 - std::min(whole, 1.0), share);
    };
    return Cause{
        Timeline(dice.of("fades"), {part(spec.fade_loss, of_fades), {spec.fade_ms, spec.fade_ms}, true}),
        Timeline(dice.of("bursts"), {part(burst_share, of_bursts),
                                     {spec.burst_s.low * 1e3, spec.burst_s.high * 1e3},
                                     false,
                                     spec.burst_level}),
        dice.of("loss")};
  };
  const Dice dice = Dice(scenario.seed).of("direct")[plan.index];
  const double own_share = 1 - spec.shared;
  for (uint32_t front = 0; front + 1 < plan.cars.size(); ++front) {
    shared_.push_back(cause(dice.of("shared")[front], spec.shared, spec.shared));
    if (spec.at_receiver > 0)
      at_car_.push_back(cause(dice.of("car")[front], 0, own_share * spec.at_receiver));
    for (uint32_t gap = 1; gap <= range_; ++gap) {
      const Dice own = dice.of("own")[front][gap];
      Link& added = links_.emplace_back(Link{cause(own, own_share, own_share * (1 - spec.at_receiver))});
      if (spec.traces.empty()) continue;
      added.trace = spec.traces[own.of("trace").below(spec.traces.size())].get();
      added.trace_offset = Duration(own.of("offset").below(added.trace->length().count()));
    }
  }
  for (const Event& event : scenario.events) {
    if (event.fault == Fault::kBlackout) add_blackout(event);
  }
  if (scenario.groups[plan.group].corner) laps_ = std::make_shared<Laps>(scenario, plan.index);
}

void DirectConditions::add_blackout(const Event& event) {
  if (event.group.value_or(plan_->group) == plan_->group) blackouts_.push_back(&event);
}

DirectConditions::Link& DirectConditions::link(uint32_t a, uint32_t b) {
  return links_[std::min(a, b) * range_ + distance(a, b) - 1];
}

double DirectConditions::blackout_level(uint32_t a, uint32_t b, RunTime time) const {
  double level = laps_ ? laps_->hidden_share(a, b, time) : 0;
  for (const Event* event : blackouts_) {
    if (!event->covers(time) || (event->car != 0 && event->car != a && event->car != b)) continue;
    if (event->names(plan_->cars[a].site_at(time)) || event->names(plan_->cars[b].site_at(time)))
      level = std::max(level, event->level);
  }
  return level;
}

// The first car receives nothing, so no burst is its own.
double DirectConditions::car_level(uint32_t a, uint32_t b, RunTime time) {
  if (at_car_.empty()) return 0;
  const auto kept = [&](uint32_t car) { return car == 0 ? 1 : 1 - at_car_[car - 1].bursts.at(time); };
  return 1 - kept(a) * kept(b);
}

double DirectConditions::loss_chance(uint32_t a, uint32_t b, RunTime on_air) {
  Link& between = link(a, b);
  double kept = (1 - blackout_level(a, b, on_air)) * (1 - car_level(a, b, on_air));
  if (between.trace != nullptr) return 1 - kept * (1 - between.trace->at(on_air + between.trace_offset));
  for (Cause* cause : {&shared_[std::min(a, b)], &between.own})
    kept *= (1 - cause->fades.at(on_air)) * (1 - cause->bursts.at(on_air));
  return 1 - kept;
}

bool DirectConditions::in_burst(uint32_t a, uint32_t b, RunTime time) {
  Link& between = link(a, b);
  if (blackout_level(a, b, time) > 0 || car_level(a, b, time) > 0) return true;
  if (between.trace != nullptr) return between.trace->at(time + between.trace_offset) > 0;
  return shared_[std::min(a, b)].bursts.at(time) > 0 || between.own.bursts.at(time) > 0;
}

bool DirectConditions::lost(uint32_t from, uint32_t to, RunTime on_air) {
  Link& between = link(from, to);
  const auto hits = [&](const Cause& cause, uint64_t salt, double level) {
    return level > 0 && cause.dice[on_air.count()][from * 4 + salt].chance(level);
  };
  if (hits(between.own, 1, blackout_level(from, to, on_air))) return true;
  if (hits(between.own, 3, car_level(from, to, on_air))) return true;
  if (between.trace != nullptr) return hits(between.own, 2, between.trace->at(on_air + between.trace_offset));
  // The shared cause has one draw for all of the sender's listeners, so it takes the same datagrams from
  // each.
  for (Cause* cause : {&shared_[std::min(from, to)], &between.own}) {
    if (cause->fades.at(on_air) > 0 || hits(*cause, 0, cause->bursts.at(on_air))) return true;
  }
  return false;
}

bool waits_too_long(const DirectSpec& spec, Duration wait) {
  return wait > kFrameDeadline + airtime_of(spec, kDriverBytes);
}

DirectChannel::DirectChannel(const Scenario& scenario, const ConvoyPlan& plan)
    : spec_(&scenario.groups[plan.group].direct),
      conditions_(scenario, plan),
      dice_(Dice(scenario.seed).of("channel")[plan.index]),
      range_(scenario.groups[plan.group].reach()),
      radio_free_(plan.cars.size()),
      arrival_last_(plan.cars.size() * (2 * range_ + 1)) {}

DirectChannel::Airing DirectChannel::transmit(uint32_t from, RunTime now, size_t bytes) {
  const RunTime start = std::max(now, radio_free_[from]);
  if (waits_too_long(*spec_, start - now)) return {now, now, true};
  radio_free_[from] = start + airtime_of(*spec_, bytes);
  return {start, radio_free_[from]};
}

DirectChannel::Reception DirectChannel::receive(uint32_t from, uint32_t to, Airing airing,
                                                double airtime_excess) {
  if (airing.dropped || conditions_.lost(from, to, airing.start)) return {};
  const uint32_t pair = pair_of(from, to);
  const Dice dice = dice_[pair][airing.start.count()];
  if (airtime_excess > 0 && dice[kCrowding].chance(spec_->crowding * airtime_excess)) return {};
  arrival_last_[pair] = std::max(arrival_last_[pair], airing.end + span_of(dice[kDelay], spec_->delay_ms));
  return disorder(arrival_last_[pair], dice);
}

DirectChannel::Reception DirectChannel::receive_shared(uint32_t from, uint32_t to, RunTime on_air,
                                                       RunTime heard) {
  if (heard == kEndOfTime || conditions_.lost(from, to, on_air)) return {};
  return disorder(heard, dice_[pair_of(from, to)][on_air.count()]);
}

DirectChannel::Reception DirectChannel::disorder(RunTime arrival, Dice dice) const {
  Reception reception{arrival};
  if (dice[kReorder].chance(spec_->reorder_share))
    reception.arrival += span_of(dice[kReorderDelay], spec_->reorder_ms);
  if (spec_->duplicate_share > 0 && dice[kDuplicate].chance(spec_->duplicate_share))
    reception.duplicate = reception.arrival + span_of(dice[kDuplicateDelay], spec_->delay_ms);
  return reception;
}

}  // namespace sidelink::lab
