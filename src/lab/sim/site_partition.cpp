#include "lab/sim/site_partition.h"

namespace sidelink::lab::sim {

SitePartition::SitePartition(SiteId site, const World& world, record::Recorder& recorder)
    : Partition(raw(site)),
      site_(site),
      world_(world),
      recorder_(recorder),
      machine_(world.scenario, world.product, site),
      figures_{site} {}

void SitePartition::run(Agenda<Letter>& letters, RunTime end) {
  for (RunTime now{}; (now = std::min(letters.next(), machine_.next_wakeup())) < end;) {
    while (letters.next() == now) open(now, letters.take());
    if (machine_.next_wakeup() > now) continue;
    turn_ = 0;
    for (relay::Send& send : machine_.advance(now)) route(now, send);
  }
}

void SitePartition::open(RunTime now, Letter letter) {
  if (const auto* arrived = std::get_if<AtRelay>(&letter)) {
    ++figures_.datagrams;
    machine_.receive(now, arrived->from, arrived->bytes);
  } else if (auto* uplink = std::get_if<Uplink>(&letter)) {
    CellDatagram& datagram = uplink->datagram;
    if (const RunTime arrival = world_.cells.carry_up(*uplink, recorder_); arrival != kEndOfTime) {
      post(*world_.sites[raw(datagram.relay)], arrival,
           AtRelay{address_of(datagram.car, datagram.address), std::move(datagram.bytes)});
    }
  } else {
    CellDatagram& datagram = std::get<AtCell>(letter).datagram;
    const RunTime entered = world_.cells.carry_down(datagram, site_, now);
    hand_to_convoy(now, std::move(datagram), entered);
  }
}

void SitePartition::route(RunTime now, relay::Send& send) {
  ++figures_.datagrams;
  if (send.peer != kNoSite) {
    figures_.backhaul_bytes += send.bytes.size();
    if (const auto arrival = world_.cells.backhaul().carry(site_, send.peer, now, turn_++))
      post(*world_.sites[raw(send.peer)], *arrival, AtRelay{address_of(site_), std::move(send.bytes)});
    return;
  }
  CellDatagram datagram{car_in(send.to), address_number_in(send.to), site_, now, std::move(send.bytes)};
  const SiteId cell = world_.cars.at(raw(datagram.car)).plan->site_at(now);
  const RunTime at_cell = world_.cells.reach_cell(datagram, cell);
  if (at_cell == kEndOfTime) return hand_to_convoy(now, std::move(datagram), kEndOfTime);
  post(*world_.sites[raw(cell)], at_cell, AtCell{std::move(datagram)});
}

void SitePartition::hand_to_convoy(RunTime now, CellDatagram datagram, RunTime entered) {
  Partition& partition = *world_.cars[raw(datagram.car)].partition;
  post(partition, now + world_.window, AtConvoy{std::move(datagram), entered});
}

}  // namespace sidelink::lab::sim
