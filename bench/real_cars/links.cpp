#include "real_cars/links.h"

#include <sys/epoll.h>

#include "lab/record/meter.h"
#include "node/io/clock.h"
#include "wire/cellular.h"
#include "wire/direct.h"

namespace sidelink::bench {
namespace {

constexpr uint16_t kRadioPort = 7300;
constexpr uint16_t kModemPort = 7301;
constexpr uint16_t kRelayPortFirst = 7400;

Address with_port(Address address, int port) {
  address.port = static_cast<uint16_t>(port);
  return address;
}

Address car_address(const Convoy& convoy, uint32_t position) {
  return parse_address(fmt::format("127.1.{}.{}:1", convoy.plan.index, position + 1)).value();
}

// A frame's first packet is taken to leave before the next capture.
Passage& passage_of(Convoy& convoy, FrameNumber number, RunTime sent) {
  return convoy
      .passages[convoy.frames_by_number.try_emplace(number, convoy.newest_frame(sent)).first->second];
}

void note_step(Convoy& convoy, uint32_t receiver, std::span<const lab::record::PacketRange> ranges,
               RunTime Passage::Repair::*step, RunTime at) {
  for (const lab::record::PacketRange& range : ranges) {
    const auto frame = convoy.frames_by_number.find(range.frame);
    if (frame == convoy.frames_by_number.end()) continue;
    Passage& passage = convoy.passages[frame->second];
    const size_t last = range.last == lab::record::PacketRange::kToTheEnd ? passage.packets : range.last;
    for (uint16_t index = range.first; index <= last; ++index) {
      RunTime& first = passage.receivers.at(receiver).repairs[index].*step;
      first = std::min(first, at);
    }
  }
}

lab::record::MeteredDatagram metered(ByteView datagram, lab::record::Direction direction) {
  lab::record::MeteredDatagram record{.direction = direction};
  lab::record::read_cellular(datagram, record);
  return record;
}

void note_arrival(Convoy& convoy, uint32_t receiver, ByteView packet, RunTime arrival) {
  const wire::PacketHeader header = wire::parse_packet(packet).value();
  Passage& passage = convoy.passages.at(convoy.frames_by_number.at(header.frame));
  RunTime& first = passage.receivers[receiver].arrivals.try_emplace(header.index, arrival).first->second;
  first = std::min(first, arrival);
}

}  // namespace

Convoy::Convoy(const lab::Scenario& scenario, uint32_t index, Instant first_capture)
    : plan(lab::plan_convoy(scenario, index)), zero(first_capture - capture(0)), radio(scenario, plan) {
  for (uint32_t position = 0; position < plan.cars.size(); ++position)
    legs.emplace_back(scenario, plan, position);
}

RunTime Convoy::capture(int64_t frame) const {
  return plan.cars[0].sessions[0].span.from + Duration(frame * kIntervalNs / 1000);
}

int64_t Convoy::newest_frame(RunTime time) const { return (time - capture(0)).count() * 1000 / kIntervalNs; }

Links::Links(const lab::Scenario& scenario)
    : scenario_(scenario), backhaul_(scenario), cells_(scenario.city.sites), epoll_(epoll_create1(0)) {
  lateness_ms_.reserve(size_t{1} << 24);
}

Result<std::unique_ptr<Links>> Links::open(const lab::Scenario& scenario, std::deque<Convoy>& convoys) {
  std::unique_ptr<Links> links(new Links(scenario));
  const auto by_car = [&cars = links->cars_, &offers = links->offers_](auto carry) {
    return [&cars, &offers, carry](const node::Arrival& datagram) {
      const auto car = cars.find(datagram.from.ip);
      if (car == cars.end()) return;
      if (datagram.at >= car->second.convoy->zero)
        carry(car->second, datagram);
      else if (wire::kind_of(datagram.bytes) == wire::Kind::kOffer)
        offers[&car->second].assign(datagram.bytes.begin(), datagram.bytes.end());
    };
  };
  const Address door = parse_address("127.0.0.2:1").value();
  auto socket =
      links->listen(with_port(door, kRadioPort), by_car(std::bind_front(&Links::broadcast, links.get())));
  if (!socket) return fail(socket.error());
  links->air_ = std::move(*socket);
  for (uint16_t site = 0; site < scenario.city.sites; ++site) {
    socket = links->listen(with_port(door, kRelayPortFirst + site),
                           by_car([self = links.get(), site](const Car& car, const node::Arrival& datagram) {
                             self->carry_up(car, SiteId{site}, datagram);
                           }));
    if (!socket) return fail(socket.error());
    links->sites_.push_back(std::move(*socket));
  }
  for (Convoy& convoy : convoys) {
    for (uint32_t position = 0; position < convoy.plan.cars.size(); ++position) {
      Car& car = links->cars_[car_address(convoy, position).ip] = {&convoy, position};
      socket = links->listen(loopback_address(0),
                             std::bind_front(&Links::carry_down, links.get(), std::cref(car)));
      if (!socket) return fail(socket.error());
      car.gateway = std::move(*socket);
    }
  }
  return links;
}

Result<std::unique_ptr<node::UdpSocket>> Links::listen(const Address& at,
                                                       std::function<void(const node::Arrival&)> take) {
  auto socket = node::UdpSocket::open({.bind = at});
  if (!socket) return socket;
  epoll_event event{EPOLLIN, {.u64 = readers_.size()}};
  SIDELINK_ASSERT(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, (*socket)->descriptor(), &event) == 0);
  readers_.emplace_back([opened = socket->get(), take = std::move(take)] {
    for (const node::Arrival& datagram : opened->receive().arrivals)
      take({datagram.from, true_now() - (node::system_now() - datagram.at), datagram.bytes});
  });
  return socket;
}

void Links::hold(Instant until, node::UdpSocket& from, const Address& to, ByteView bytes) {
  held_.emplace(until, Held{&from, to, {bytes.begin(), bytes.end()}});
}

void Links::broadcast(const Car& car, const node::Arrival& datagram) {
  Convoy& convoy = *car.convoy;
  const RunTime sent = datagram.at - convoy.zero;
  const wire::DirectDatagram parsed = wire::parse_direct(datagram.bytes).value_or(wire::DirectDatagram{});
  Passage* passage = nullptr;
  if (parsed.kind == wire::Kind::kVideo) {
    passage = &passage_of(convoy, wire::parse_packet(parsed.body).value().frame, sent);
    passage->sent_first = std::min(passage->sent_first, sent);
    passage->sent_last = sent;
    ++passage->packets;
    passage->bytes += parsed.body.size() - wire::kPacketHeaderBytes - wire::kTagBytes;
  }
  std::vector<lab::record::PacketRange> asked;
  if (parsed.kind == wire::Kind::kFeedback) asked = lab::record::read_direct(datagram.bytes).packets;
  note_step(convoy, car.position - 1, asked, &Passage::Repair::asked, sent);

  const lab::DirectChannel::Airing airing = convoy.radio.transmit(car.position, sent, datagram.bytes.size());
  for (uint32_t to = 0; to < convoy.plan.cars.size(); ++to) {
    if (to == car.position) continue;
    const RunTime arrival = convoy.radio.receive(car.position, to, airing, 0).arrival;
    if (arrival == lab::kEndOfTime) continue;
    hold(convoy.zero + arrival, *air_, with_port(car_address(convoy, to), kRadioPort), datagram.bytes);
    if (to == 0) note_step(convoy, car.position - 1, asked, &Passage::Repair::heard, arrival);
    if (to > 0 && (passage != nullptr || parsed.kind == wire::Kind::kResend))
      note_arrival(convoy, to - 1, parsed.body, arrival);
    if (passage == nullptr) continue;
    Passage::AtReceiver& heard = passage->receivers[to - 1];
    ++heard.packets;
    heard.heard_last = std::max(heard.heard_last, arrival);
  }
}

void Links::carry_up(const Car& car, SiteId relay, const node::Arrival& datagram) {
  Convoy& convoy = *car.convoy;
  const RunTime sent = datagram.at - convoy.zero;
  const size_t billed = datagram.bytes.size() + scenario_.groups[convoy.plan.group].cellular.overhead_bytes;
  convoy.billed_bytes += billed;
  lab::CellularLeg& leg = convoy.legs[car.position];
  const SiteId cell = convoy.plan.cars[car.position].site_first;
  const std::optional<Duration> further = backhaul_.reach(cell, relay);
  if (!further || leg.lost(lab::Way::kUp, sent, ++turn_)) return;
  // The cell's queue is that of this instant, so that convoys with different zeros can share it.
  const RunTime now = datagram.at.time_since_epoch();
  const auto passed = cells_[raw(cell)].uplink.admit(now, billed, scenario_.city.cell_uplink_mbps);
  if (!passed) return;
  const Instant arrival{*passed + leg.delay(lab::Way::kUp, sent, turn_) + *further};
  hold(arrival, *car.gateway, loopback_address(kRelayPortFirst + raw(relay)), datagram.bytes);
  const lab::record::MeteredDatagram read = metered(datagram.bytes, lab::record::Direction::kUp);
  if (read.kind != lab::record::CellularKind::kUpload && read.kind != lab::record::CellularKind::kRelease)
    return;
  for (const CarId receiver : read.receivers) {
    const uint32_t behind = raw(receiver) - raw(convoy.plan.cars[0].id) - 1;
    note_step(convoy, behind, read.packets, &Passage::Repair::granted, sent);
    note_step(convoy, behind, read.packets, &Passage::Repair::at_relay, arrival - convoy.zero);
  }
}

void Links::carry_down(const Car& car, const node::Arrival& datagram) {
  Convoy& convoy = *car.convoy;
  const size_t billed = datagram.bytes.size() + scenario_.groups[convoy.plan.group].cellular.overhead_bytes;
  convoy.billed_bytes += billed;
  const auto relay = static_cast<SiteId>(datagram.from.port - kRelayPortFirst);
  const SiteId cell = convoy.plan.cars[car.position].site_first;
  const auto passed = cells_[raw(cell)].downlink.admit(datagram.at.time_since_epoch(), billed,
                                                       scenario_.city.cell_downlink_mbps);
  const std::optional<Duration> further = backhaul_.reach(cell, relay);
  if (!passed || !further) return;
  const RunTime entered = Instant{*passed + *further} - convoy.zero;
  lab::CellularLeg& leg = convoy.legs[car.position];
  if (leg.lost(lab::Way::kDown, entered, ++turn_)) return;
  const RunTime arrival = entered + leg.delay(lab::Way::kDown, entered, turn_);
  hold(convoy.zero + arrival, *sites_.at(raw(relay)),
       with_port(car_address(convoy, car.position), kModemPort), datagram.bytes);
  if (wire::kind_of(datagram.bytes) != wire::Kind::kRepair) return;
  note_arrival(convoy, car.position - 1, wire::parse_cellular(datagram.bytes).value().body, arrival);
  note_step(convoy, car.position - 1, metered(datagram.bytes, lab::record::Direction::kDown).packets,
            &Passage::Repair::relayed, datagram.at - convoy.zero);
}

// In `sim` a sender makes its first offer as its camera starts. Ours has been running for a while, and would
// make its next some frames later.
void Links::repeat_offers() {
  std::erase_if(offers_, [this](const auto& offer) {
    const Convoy& convoy = *offer.first->convoy;
    const bool due = true_now() >= convoy.zero + convoy.capture(0);
    if (due) broadcast(*offer.first, {{}, true_now(), offer.second});
    return due;
  });
}

// What is due goes first, and then one socket is read, so that neither waits long for the other.
void Links::carry_until(Instant end) {
  while (true_now() < end) {
    repeat_offers();
    for (; !held_.empty() && held_.begin()->first <= true_now(); held_.erase(held_.begin())) {
      const auto& [due, held] = *held_.begin();
      held.from->send(held.to, held.bytes);
      held.from->flush();
      lateness_ms_.push_back(to_ms(true_now() - due));
    }
    if (epoll_event event{}; epoll_wait(epoll_.get(), &event, 1, 0) == 1) readers_[event.data.u64]();
  }
}

}  // namespace sidelink::bench
