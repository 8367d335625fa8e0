#include "lab/sim/convoy_partition.h"

namespace sidelink::lab::sim {

ConvoyPartition::ConvoyPartition(uint32_t number, World& world, record::Recorder& recorder, uint32_t first,
                                 uint32_t stride)
    : Partition(number), world_(world), stride_(stride) {
  for (uint32_t index = first; index < world.scenario.convoy_count(); index += stride) {
    EmulatedConvoy& convoy =
        convoys_.emplace_back(world.scenario, index, static_cast<Network&>(*this), world.shares, recorder);
    for (uint32_t position = 0; position < convoy.plan().cars.size(); ++position) {
      const CarPlan& car = convoy.plan().cars[position];
      world.cars[raw(car.id)] = {&car, this};
      convoy.seat(
          position,
          emulated_.emplace_back(
              world.scenario, convoy.plan(), position, world.product, convoy.host(position), recorder,
              EmulatedCarOptions{.wall_at_start = simulated_start(world.scenario), .virtual_time = true}));
    }
    floors_.emplace_back();
    needed_.emplace_back();
  }
}

void ConvoyPartition::uplink(Uplink uplink) {
  Partition& site = *world_.sites[raw(uplink.cell)];
  const RunTime due = uplink.at_cell;
  post(site, due, std::move(uplink));
}

// The earliest that anything which enters one of the convoy's legs from then on can leave it.
RunTime ConvoyPartition::earliest_exit(size_t slot, Way way, RunTime from) {
  if (from < RunTime{} || convoys_[slot].shares_airtime()) return from + world_.window;
  DelayFloor& floor = floors_[slot][raw(way)];
  if (!floor.span.covers(from)) floor = convoys_[slot].floor_from(way, from);
  return std::min(from + floor.delay, floor.span.until + world_.window);
}

void ConvoyPartition::reschedule(size_t slot) {
  const RunTime wake = convoys_[slot].next_wakeup();
  needed_[slot] = wake == kEndOfTime ? kEndOfTime : earliest_exit(slot, Way::kUp, wake);
}

void ConvoyPartition::run(Agenda<Letter>& letters, RunTime end) {
  // A downlink's letter is due no later than the datagram could arrive, so it can be handed over early.
  while (letters.next() < end) {
    const AtConvoy letter = std::get<AtConvoy>(letters.take());
    const size_t slot = place_of(world_.scenario, letter.datagram.car).convoy / stride_;
    convoys_[slot].downlink(letter.datagram, letter.entered);
    reschedule(slot);
  }
  for (size_t slot = 0; slot < needed_.size(); ++slot) {
    if (needed_[slot] >= end + world_.window) continue;
    const RunTime horizon = earliest_exit(slot, Way::kDown, end - world_.window);
    while ((now_ = convoys_[slot].next_wakeup()) < horizon) convoys_[slot].advance(now_);
    reschedule(slot);
  }
  now_ = end;
}

}  // namespace sidelink::lab::sim
