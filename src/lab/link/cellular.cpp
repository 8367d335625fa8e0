#include "lab/link/cellular.h"

#include <algorithm>

namespace sidelink::lab {
namespace {

enum Purpose : uint8_t { kDelay, kLoss, kDuplicate };

// A stall that never ends holds a datagram for this long.
constexpr Duration kHeldMax = 1h;

EpisodeLaw held_delays(const CellularSpec& spec) {
  return {.time_share = 1,
          .length_ms = {spec.hold_ms, spec.hold_ms},
          .exponential = true,
          .value = spec.leg_delay_ms};
}

}  // namespace

CellularLeg::CellularLeg(const Scenario& scenario, const ConvoyPlan& plan, uint32_t position)
    : spec_(&scenario.groups[plan.group].cellular),
      car_(&plan.cars[position]),
      dice_(Dice(scenario.seed).of("cellular")[plan.index][position]),
      spikes_(dice_.of("spikes"), {spec_->traces.empty() ? spec_->spike_share : 0, spec_->spike_length_ms}),
      delays_{Timeline(dice_.of("up"), held_delays(*spec_)),
              Timeline(dice_.of("down"), held_delays(*spec_))} {
  if (!spec_->traces.empty()) {
    trace_ = spec_->traces[dice_.of("trace").below(spec_->traces.size())].get();
    trace_offset_ = Duration(dice_.of("offset").below(trace_->length().count()));
  }
  for (const Event& event : scenario.events) {
    if (event.fault == Fault::kCellOutage) outages_.push_back(&event);
  }
}

Dice CellularLeg::dice_for(uint64_t purpose, Way way, RunTime entered, uint32_t turn) const {
  return dice_[purpose * 2 + raw(way)][entered.count()][turn];
}

Duration CellularLeg::delay(Way way, RunTime entered) { return delay(way, entered, 0); }

Duration CellularLeg::delay(Way way, RunTime entered, uint32_t turn) {
  return usual_delay(way, entered, turn) + added_delay(way, {entered, entered + 1us});
}

// The least that the car's faults add throughout the span.
Duration CellularLeg::added_delay(Way way, Span span) const {
  Duration slowed{};
  Duration held{};
  for (const Event* event : car_->faults) {
    if (event->at > span.from || event->until < span.until) continue;
    if (event->fault == Fault::kSlowLeg) slowed += from_ms(event->ms);
    if (event->fault == Fault::kStallUplink && way == Way::kUp)
      held = std::max(held, std::min<Duration>(event->until - span.until, kHeldMax));
  }
  return slowed + held;
}

Duration CellularLeg::least_delay(Way way, Span span) {
  Duration least = kEndOfTime;
  for (RunTime time = span.from; time < span.until;) {
    const DelayFloor floor = floor_from(way, time);
    least = std::min(least, floor.delay);
    time = floor.span.until;
  }
  return least + added_delay(way, span);
}

Duration CellularLeg::usual_delay(Way way, RunTime entered, uint32_t turn) {
  double ms = 0;
  if (trace_ != nullptr) {
    ms = trace_->at(entered + trace_offset_);
  } else if (in_spike(entered)) {
    ms = spec_->spike_ms;
  } else if (spec_->hold_ms > 0) {
    ms = delays_[raw(way)].at(entered);
  } else {
    ms = dice_for(kDelay, way, entered, turn).within(spec_->leg_delay_ms);
  }
  return std::max(kHopDelayMin, from_ms(ms));
}

DelayFloor CellularLeg::floor_from(Way way, RunTime time) {
  if (trace_ != nullptr)
    return {{time, time + trace_->left_of_row(time + trace_offset_)}, usual_delay(way, time, 0)};
  if (spec_->hold_ms <= 0) return {{time, kEndOfTime}, spec_->leg_delay_min()};
  const Duration present = usual_delay(way, time, 0);
  const RunTime redrawn = in_spike(time) ? kEndOfTime : delays_[raw(way)].holds_until();
  return {{time, std::min(redrawn, spikes_.holds_until())}, present};
}

bool CellularLeg::in_spike(RunTime time) { return spikes_.at(time) > 0; }

bool CellularLeg::lost(Way way, RunTime entered, uint32_t turn) const {
  return dice_for(kLoss, way, entered, turn).chance(spec_->loss);
}

bool CellularLeg::duplicated(Way way, RunTime entered, uint32_t turn) const {
  return dice_for(kDuplicate, way, entered, turn).chance(spec_->duplicate_share);
}

bool CellularLeg::in_cell_outage(RunTime time) const {
  return std::ranges::any_of(
      outages_, [&](const Event* event) { return event->covers(time) && event->names(car_->site_at(time)); });
}

bool CellularLeg::modem_up(RunTime time) const {
  return !car_->in_handoff_outage(time) && !in_cell_outage(time);
}

uint32_t CellularLeg::address_at(RunTime time) const {
  return spec_->handoff_new_address ? static_cast<uint32_t>(car_->handoffs_begun(time)) : 0;
}

}  // namespace sidelink::lab
