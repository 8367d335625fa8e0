#include "lab/sim/road.h"

namespace sidelink::lab::sim {
namespace {

constexpr Duration kDecodeTime = 3ms;  // of one 720p frame

}  // namespace

Road::Road(uint32_t number, Stage& stage, record::Recorder& recorder, uint32_t first, uint32_t stride)
    : Partition(number), stage_(stage), stride_(stride) {
  for (uint32_t index = first; index < stage.scenario.convoy_count(); index += stride) {
    Convoy& convoy =
        convoys_.emplace_back(stage.scenario, index, static_cast<Network&>(*this), stage.shares, recorder);
    for (uint32_t position = 0; position < convoy.plan().cars.size(); ++position) {
      const CarPlan& car = convoy.plan().cars[position];
      stage.cars[raw(car.id)] = {&car, this};
      convoy.seat(
          position,
          vehicles_.emplace_back(
              stage.scenario, convoy.plan(), position, stage.product, convoy.host(position), recorder,
              VehicleOptions{.wall_at_start = simulated_start(stage.scenario), .decode_time = kDecodeTime}));
    }
    floors_.emplace_back();
    needed_.emplace_back();
  }
}

void Road::uplink(Uplink uplink) {
  Partition& site = *stage_.sites[raw(uplink.cell)];
  const RunTime due = uplink.at_cell;
  post(site, due, std::move(uplink));
}

// The earliest that anything which enters one of the convoy's legs from then on can leave it.
RunTime Road::earliest_exit(size_t slot, Way way, RunTime from) {
  if (from < RunTime{} || convoys_[slot].shares_airtime()) return from + stage_.window;
  DelayFloor& floor = floors_[slot][raw(way)];
  if (!floor.span.covers(from)) floor = convoys_[slot].floor_from(way, from);
  return std::min(from + floor.delay, floor.span.until + stage_.window);
}

void Road::reschedule(size_t slot) {
  const RunTime wake = convoys_[slot].next_wake();
  needed_[slot] = wake == kEndOfTime ? kEndOfTime : earliest_exit(slot, Way::kUp, wake);
}

void Road::run(Agenda<Letter>& letters, RunTime end) {
  // A downlink's letter is due no later than the datagram could arrive, so it can be handed over early.
  while (letters.next() < end) {
    const AtConvoy letter = std::get<AtConvoy>(letters.take());
    const size_t slot = place_of(stage_.scenario, letter.datagram.car).convoy / stride_;
    convoys_[slot].downlink(letter.datagram, letter.entered);
    reschedule(slot);
  }
  for (size_t slot = 0; slot < needed_.size(); ++slot) {
    if (needed_[slot] >= end + stage_.window) continue;
    const RunTime horizon = earliest_exit(slot, Way::kDown, end - stage_.window);
    while ((now_ = convoys_[slot].next_wake()) < horizon) convoys_[slot].advance(now_);
    reschedule(slot);
  }
  now_ = end;
}

}  // namespace sidelink::lab::sim
