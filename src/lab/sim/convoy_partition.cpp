#include "lab/sim/convoy_partition.h"

namespace sidelink::lab::sim {

ConvoyPartition::ConvoyPartition(uint32_t number, World& world, record::Recorder& recorder,
                                 std::span<const ConvoyRange> convoys)
    : Partition(number), world_(world), needed_(convoys.size()) {
  for (const ConvoyRange& range : convoys) {
    Neighbourhood& neighbours = neighbourhoods_.emplace_back(range.first);
    if (range.contended) neighbours.radio = std::make_unique<SharedRadio>(world.scenario, range, recorder);
    for (uint32_t index = range.first; index < range.end(); ++index) {
      EmulatedConvoy& convoy = *neighbours.convoys.emplace_back(std::make_unique<EmulatedConvoy>(
          world.scenario, index, static_cast<Network&>(*this), world.shares, recorder));
      if (neighbours.radio) neighbours.radio->add(convoy);
      seat_cars(convoy, world, recorder);
    }
  }
}

void ConvoyPartition::seat_cars(EmulatedConvoy& convoy, World& world, record::Recorder& recorder) {
  for (uint32_t position = 0; position < convoy.plan().cars.size(); ++position) {
    const CarPlan& car = convoy.plan().cars[position];
    world.cars[raw(car.id)] = {&car, this, static_cast<uint32_t>(neighbourhoods_.size() - 1)};
    convoy.seat(
        position,
        emulated_.emplace_back(
            world.scenario, convoy.plan(), position, world.product, convoy.host(position), recorder,
            EmulatedCarOptions{.wall_at_start = simulated_start(world.scenario), .virtual_time = true}));
  }
}

RunTime ConvoyPartition::Neighbourhood::next_wakeup() const {
  RunTime wake = radio ? radio->next_wakeup() : kEndOfTime;
  for (const auto& convoy : convoys) wake = std::min(wake, convoy->next_wakeup());
  return wake;
}

void ConvoyPartition::uplink(Uplink uplink) {
  Partition& site = *world_.sites[raw(uplink.cell)];
  const RunTime due = uplink.at_cell;
  post(site, due, std::move(uplink));
}

// The earliest that anything which enters one of the convoys' legs from then on can leave it.
RunTime ConvoyPartition::earliest_exit(Neighbourhood& neighbours, Way way, RunTime from) const {
  EmulatedConvoy& convoy = *neighbours.convoys.front();
  if (from < RunTime{} || neighbours.radio || convoy.shares_airtime()) return from + world_.window;
  DelayFloor& floor = neighbours.floors.at(raw(way));
  if (!floor.span.covers(from)) floor = convoy.floor_from(way, from);
  return std::min(from + floor.delay, floor.span.until + world_.window);
}

void ConvoyPartition::reschedule(size_t slot) {
  const RunTime wake = neighbourhoods_[slot].next_wakeup();
  needed_[slot] = wake == kEndOfTime ? kEndOfTime : earliest_exit(neighbourhoods_[slot], Way::kUp, wake);
}

void ConvoyPartition::run_to(Neighbourhood& neighbours, RunTime horizon) {
  for (RunTime from{}; (from = neighbours.next_wakeup()) < horizon;) {
    const RunTime until =
        neighbours.radio ? std::min(horizon, from + neighbours.radio->lookahead()) : horizon;
    if (neighbours.radio) neighbours.radio->advance(until - 1us);
    for (const auto& convoy : neighbours.convoys) {
      while ((now_ = convoy->next_wakeup()) < until) convoy->advance(now_);
    }
  }
}

void ConvoyPartition::run(Agenda<Letter>& letters, RunTime end) {
  // A downlink's letter is due no later than the datagram could arrive, so it can be handed over early.
  while (letters.next() < end) {
    const AtConvoy letter = std::get<AtConvoy>(letters.take());
    const size_t slot = world_.cars[raw(letter.datagram.car)].neighbourhood;
    Neighbourhood& neighbours = neighbourhoods_[slot];
    const uint32_t convoy = place_of(world_.scenario, letter.datagram.car).convoy;
    neighbours.convoys[convoy - neighbours.first]->downlink(letter.datagram, letter.entered);
    reschedule(slot);
  }
  for (size_t slot = 0; slot < needed_.size(); ++slot) {
    if (needed_[slot] >= end + world_.window) continue;
    run_to(neighbourhoods_[slot], earliest_exit(neighbourhoods_[slot], Way::kDown, end - world_.window));
    reschedule(slot);
  }
  now_ = end;
}

}  // namespace sidelink::lab::sim
