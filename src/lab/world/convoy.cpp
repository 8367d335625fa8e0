#include "lab/world/convoy.h"

#include <absl/container/inlined_vector.h>

#include "lab/world/product.h"
#include "lab/world/shared_radio.h"
#include "wire/format.h"

namespace sidelink::lab {
namespace {

// Numbers the datagrams that enter a leg in the same microsecond.
uint32_t next_turn(RunTime entered, RunTime& entered_last, uint32_t& turn) {
  turn = std::exchange(entered_last, entered) == entered ? turn + 1 : 0;
  return turn;
}

record::CarTrouble trouble_of(Fault fault) {
  switch (fault) {
    case Fault::kKillCar:
      return record::CarTrouble::kKilled;
    case Fault::kPauseCar:
      return record::CarTrouble::kPaused;
    case Fault::kStallUplink:
      return record::CarTrouble::kUplinkStalled;
    case Fault::kSlowLeg:
      return record::CarTrouble::kSlowLeg;
    default:
      return record::CarTrouble::kClockStep;
  }
}

constexpr Duration kTellingTime = 1ms;

// When the cellular network duplicates a datagram, the copy comes this much later.
constexpr Duration kCopyLag = 500us;

}  // namespace

class EmulatedConvoy::Host final : public CarHost {
 public:
  Host(EmulatedConvoy& convoy, uint32_t position) : convoy_(convoy), position_(position) {}

  RunTime now() override { return convoy_.network_.now(); }
  void send_direct(ByteView datagram) override { convoy_.car_sent_direct(position_, now(), datagram); }
  void reserve(Duration period, size_t bytes) override { convoy_.car_reserved(position_, period, bytes); }
  void send_cellular(SiteId relay, ByteView datagram) override {
    convoy_.car_sent_cellular(position_, now(), relay, datagram);
  }

 private:
  EmulatedConvoy& convoy_;
  uint32_t position_;
};

EmulatedConvoy::EmulatedConvoy(const Scenario& scenario, uint32_t index, Network& network,
                               std::span<SiteShare> sites, record::Recorder& recorder)
    : scenario_(scenario),
      group_(scenario.groups[group_of(scenario, index)]),
      plan_(plan_convoy(scenario, index)),
      veil_(fleet_of(scenario).radio().value()),
      network_(network),
      sites_(sites),
      recorder_(recorder),
      airtime_matters_(
          std::ranges::any_of(scenario.groups, [](const Group& group) { return group.direct.crowding > 0; })),
      channel_(scenario, plan_),
      seats_(plan_.cars.size()) {
  for (uint32_t position = 0; position < seats_.size(); ++position) {
    legs_.emplace_back(scenario, plan_, position);
    seats_[position].host = std::make_unique<Host>(*this, position);
    plan_changes(position);
  }
  record_plan();
}

EmulatedConvoy::~EmulatedConvoy() = default;

void EmulatedConvoy::seat(uint32_t position, CarPort& car) { seats_[position].car = &car; }

CarHost& EmulatedConvoy::host(uint32_t position) { return *seats_[position].host; }

void EmulatedConvoy::record_plan() {
  for (uint32_t position = 0; position < seats_.size(); ++position) {
    const CarPlan& car = plan_.cars[position];
    recorder_.add(record::Moved{recorded({}), car.id, car.site_first});
    for (const Event* event : car.faults)
      recorder_.add(
          record::CarFault{recorded(event->at), car.id, trouble_of(event->fault), recorded(event->until)});
    for (uint32_t sender = 0; sender < position; ++sender) {
      // At a corner the car records its own choices, but cannot record its death.
      for (const Event* kill : car.faults)
        if (group_.corner && kill->fault == Fault::kKillCar)
          recorder_.add(record::Watching{recorded(kill->at), car.id, plan_.cars[sender].id, false});
      for (const Span& span : watch_spans(plan_, position, sender)) {
        recorder_.add(record::Watching{recorded(span.from), car.id, plan_.cars[sender].id, true});
        recorder_.add(record::Watching{recorded(span.until), car.id, plan_.cars[sender].id, false});
      }
    }
  }
}

void EmulatedConvoy::plan_changes(uint32_t position) {
  const auto both_ends = [&](const Event& event) {
    changes_.add(event.at, position);
    changes_.add(event.until, position);
  };
  changes_.add(RunTime{}, position);
  for (const Handoff& handoff : plan_.cars[position].handoffs) plan_handoff(position, handoff);
  for (const Event* event : plan_.cars[position].faults) both_ends(*event);
  for (const Event& event : scenario_.events) {
    if (event.fault == Fault::kCellOutage) both_ends(event);
  }
}

void EmulatedConvoy::plan_handoff(uint32_t position, const Handoff& handoff) {
  const Span& outage = handoff.outage;
  changes_.add(outage.from, position);
  changes_.add(outage.until, position);
  const CarId car = plan_.cars[position].id;
  const RunTime arrival = outage.from + handoff.way;
  if (handoff.way > 0us) recorder_.add(record::Moved{recorded(outage.from), car, kNoSite, handoff.way});
  recorder_.add(record::Moved{recorded(arrival), car, handoff.site, outage.until - arrival});
}

void EmulatedConvoy::add_blackout(const Event& event) {
  channel_.conditions().add_blackout(blackouts_added_.emplace_back(event));
}

void EmulatedConvoy::hand_off(SiteId site, RunTime now) {
  for (uint32_t position = 0; position < seats_.size(); ++position) {
    std::vector<Handoff>& handoffs = plan_.cars[position].handoffs;
    RunTime from = now + position * from_seconds(group_.handoff_gap_s.mean());
    if (!handoffs.empty()) from = std::max(from, handoffs.back().outage.until + 1ms);
    handoffs.push_back({{from, from + from_ms(group_.cellular.handoff_outage_ms.mean())}, site});
    plan_handoff(position, handoffs.back());
  }
}

void EmulatedConvoy::stop_cameras(RunTime time) {
  for (CarPlan& car : plan_.cars) car.stop_camera(time);
}

void EmulatedConvoy::apply_changes(uint32_t position, RunTime time) {
  Seat& seat = seats_[position];
  const CarPlan& car = plan_.cars[position];
  if (const bool alive = !car.suffers(Fault::kKillCar, time); alive != seat.alive) {
    alive ? seat.car->start(time) : seat.car->kill();
    seat.alive = alive;
    seat.paused = false;
    seat.site = kNoSite;
  }
  seat.wake = seat.alive ? time : kEndOfTime;
  if (!seat.alive) return;

  const ModemState modem =
      group_.cellular.silent_outages || legs_[position].modem_up(time) ? ModemState::kUp : ModemState::kDown;
  const SiteId site = seat.site != kNoSite && car.in_handoff_outage(time) ? seat.site : car.site_at(time);
  if (site != seat.site || modem != seat.modem) seat.car->set_coverage(site, modem);
  if (modem != seat.modem) seat.modem_told = network_.now();
  seat.site = site;
  seat.modem = modem;

  const bool paused = car.suffers(Fault::kPauseCar, time);
  if (std::exchange(seat.paused, paused) != paused) seat.car->set_paused(paused);
}

uint32_t EmulatedConvoy::store(ByteView datagram) {
  if (payloads_free_.empty()) {
    payloads_free_.push_back(static_cast<uint32_t>(payloads_.size()));
    payloads_.emplace_back();
  }
  const uint32_t index = payloads_free_.back();
  payloads_free_.pop_back();
  payloads_[index].bytes.assign(datagram.begin(), datagram.end());
  return index;
}

void EmulatedConvoy::schedule(RunTime arrival, Due delivery) {
  if (arrival == kEndOfTime) return;
  ++payloads_[delivery.payload].deliveries;
  traffic_.add(arrival, delivery);
}

template <typename Receive>
void EmulatedConvoy::broadcast(uint32_t position, RunTime sent, ByteView datagram, RunTime on_air,
                               Receive receive) {
  const uint32_t payload = store(datagram);
  const auto is_out = [&](uint32_t car) {
    return shared_radio_ != nullptr && shared_radio_->is_out(plan_.index, car, on_air);
  };
  absl::InlinedVector<record::DirectFate, 2 * kReceiversMax> fates;
  const uint32_t last = std::min<uint32_t>(position + group_.reach(), seats_.size() - 1);
  for (uint32_t to = position - std::min(position, group_.reach()); to <= last; ++to) {
    if (to == position) continue;
    const DirectChannel::Reception reception = receive(to);
    const Due delivery{Due::Kind::kDirect, static_cast<uint8_t>(to), kNoSite, payload};
    schedule(reception.arrival, delivery);
    schedule(reception.duplicate, delivery);
    fates.push_back({plan_.cars[to].id, recorded(reception.arrival),
                     channel_.conditions().in_burst(position, to, on_air) || is_out(position) || is_out(to)});
  }
  if (payloads_[payload].deliveries == 0) payloads_free_.push_back(payload);
  recorder_.direct(recorded(sent), plan_.cars[position].id, unveiled(datagram), fates);
}

ByteView EmulatedConvoy::unveiled(ByteView datagram) {
  lifted_.assign(datagram.begin(), datagram.end());
  veil_.lift(lifted_);
  return lifted_;
}

void EmulatedConvoy::car_sent_direct(uint32_t position, RunTime sent, ByteView datagram) {
  if (shared_radio_ != nullptr) return shared_radio_->send(plan_.index, position, sent, datagram);
  const DirectChannel::Airing airing = channel_.transmit(position, sent, datagram.size());
  for (uint32_t to = 0; to < seats_.size(); ++to)
    if (are_linked(position, to)) seats_[to].sensed += airing.end - airing.start;
  double airtime_excess = 0;
  if (airtime_matters_) {
    const CarPlan& sending = plan_.cars[position];
    Airtime& airtime = sites_[cell_of(scenario_, sending.id, sending.site_at(sent))].airtime;
    airtime.count(sent, datagram.size(), wire::kind_of(datagram) == wire::Kind::kVideo);
    airtime_excess = airtime.excess(sent);
  }
  broadcast(position, sent, datagram, airing.start,
            [&](uint32_t to) { return channel_.receive(position, to, airing, airtime_excess); });
}

void EmulatedConvoy::car_reserved(uint32_t position, Duration period, size_t bytes) {
  if (shared_radio_ != nullptr) shared_radio_->reserve(plan_.index, position, period, bytes);
}

double EmulatedConvoy::loss_chance(uint32_t position, RunTime time) {
  return channel_.conditions().loss_chance(position, position == 0 ? 1 : position - 1, time);
}

void EmulatedConvoy::aired(uint32_t position, RunTime sent, ByteView datagram, RunTime on_air,
                           std::span<const RunTime> heard) {
  broadcast(position, sent, datagram, on_air,
            [&](uint32_t to) { return channel_.receive_shared(position, to, on_air, heard[to]); });
}

void EmulatedConvoy::overhear(uint32_t position, RunTime arrival, ByteView datagram) {
  schedule(arrival, {Due::Kind::kDirect, static_cast<uint8_t>(position), kNoSite, store(datagram)});
}

void EmulatedConvoy::car_sent_cellular(uint32_t position, RunTime sent, SiteId relay, ByteView datagram) {
  CellularLeg& leg = legs_[position];
  Seat& seat = seats_[position];
  const CarPlan& car = plan_.cars[position];
  const uint32_t turn = next_turn(sent, seat.entered_last_up, seat.turn_up);
  const bool modem_up = leg.modem_up(sent);
  if (modem_up && group_.cellular.drx_inactivity_ms > 0) look_at_modem(position, leg.drx().note_sent(sent));
  if (!modem_up || leg.lost(Way::kUp, sent, turn)) {
    // In real time a car hears a little late that its modem is down, and what the modem took until then is
    // lost.
    const bool taken = modem_up || seat.modem == ModemState::kUp || sent < seat.modem_told + kTellingTime;
    const auto fate = taken ? record::CellularFate::kLost : record::CellularFate::kUnbilled;
    recorder_.cellular(
        {recorded(sent), car.id, relay, record::Direction::kUp, fate, kNever, leg.in_spike(sent)}, datagram);
    return;
  }
  Uplink uplink{{car.id, leg.address_at(sent), relay, sent, Bytes(datagram.begin(), datagram.end())},
                car.site_at(sent),
                sent + leg.delay(Way::kUp, sent, turn),
                leg.in_spike(sent)};
  if (leg.duplicated(Way::kUp, sent, turn)) {
    Uplink copy = uplink;
    copy.at_cell += kCopyLag;
    copy.copy = true;
    network_.uplink(std::move(copy));
  }
  network_.uplink(std::move(uplink));
}

void EmulatedConvoy::downlink(const CellDatagram& datagram, RunTime entered) {
  const uint32_t position = raw(datagram.car) - raw(plan_.cars.front().id);
  CellularLeg& leg = legs_[position];
  Seat& seat = seats_[position];
  record::CellularTrip metered{recorded(datagram.sent), datagram.car, datagram.relay,
                               record::Direction::kDown, record::CellularFate::kLost};
  // The carrier counts at its gateway, so a downlink is billed even when its car has no service.
  if (entered != kEndOfTime && !leg.in_cell_outage(datagram.sent)) {
    const uint32_t turn = next_turn(entered, seat.entered_last_down, seat.turn_down);
    const RunTime arrival = entered + leg.delay(Way::kDown, entered, turn);
    metered.in_spike = leg.in_spike(entered);
    if (leg.modem_up(entered) && leg.modem_up(arrival) && leg.address_at(arrival) == datagram.address &&
        !leg.lost(Way::kDown, entered, turn)) {
      const bool duplicated = leg.duplicated(Way::kDown, entered, turn);
      if (group_.cellular.drx_inactivity_ms == 0)
        return hand_down(position, metered, arrival, datagram.bytes, duplicated);
      seat.held.push_back(
          {metered, arrival, Bytes(datagram.bytes.begin(), datagram.bytes.end()), duplicated});
      return look_at_modem(position, arrival);
    }
  }
  recorder_.cellular(metered, datagram.bytes);
}

void EmulatedConvoy::hand_down(uint32_t position, record::CellularTrip metered, RunTime arrival,
                               ByteView bytes, bool duplicated) {
  metered.fate = record::CellularFate::kDelivered;
  metered.arrival = recorded(arrival);
  const Due delivery{Due::Kind::kCellular, static_cast<uint8_t>(position), metered.relay, store(bytes)};
  schedule(arrival, delivery);
  if (duplicated) schedule(arrival + kCopyLag, delivery);
  recorder_.cellular(metered, bytes);
}

void EmulatedConvoy::look_at_modem(uint32_t position, RunTime at) {
  traffic_.add(at, {Due::Kind::kModem, static_cast<uint8_t>(position)});
}

void EmulatedConvoy::release_held(uint32_t position, RunTime now) {
  std::vector<Held>& held = seats_[position].held;
  const auto is_ready = [&](const Held& each) { return each.ready <= now; };
  if (std::ranges::none_of(held, is_ready)) return;
  Drx& drx = legs_[position].drx();
  if (const RunTime at = drx.listens_at(now); at > now) return look_at_modem(position, at);
  drx.note_received(now);
  for (const Held& each : held) {
    if (is_ready(each)) hand_down(position, each.metered, now, each.bytes, each.duplicated);
  }
  std::erase_if(held, is_ready);
}

void EmulatedConvoy::deliver(RunTime arrival, const Due& delivery) {
  if (delivery.kind == Due::Kind::kModem) return release_held(delivery.position, arrival);
  Seat& seat = seats_[delivery.position];
  Payload& payload = payloads_[delivery.payload];
  if (seat.alive) {
    if (delivery.kind == Due::Kind::kDirect) {
      seat.car->lend_direct(arrival, payload.bytes);
    } else {
      seat.car->receive_cellular(arrival, delivery.relay, payload.bytes);
    }
    seat.wake = std::min(seat.wake, arrival);
  }
  if (--payload.deliveries == 0) payloads_lent_.push_back(delivery.payload);
}

// As each slot ends, because the legs' delays are cheap to read only near the present.
void EmulatedConvoy::record_leg_delays() {
  const Span slot{slot_ends_ - record::kLegSlot, slot_ends_};
  for (uint32_t position = 0; position < seats_.size(); ++position)
    recorder_.add(record::LegDelays{recorded(slot.from), plan_.cars[position].id,
                                    legs_[position].least_delay(Way::kUp, slot),
                                    legs_[position].least_delay(Way::kDown, slot)});
  slot_ends_ = slot.until < scenario_.duration() ? slot.until + record::kLegSlot : kEndOfTime;
}

// `crowding` stands for further cars, whose video takes that share of the time.
void EmulatedConvoy::survey_radios(RunTime now) {
  for (uint32_t position = 0; position < seats_.size(); ++position) {
    Seat& seat = seats_[position];
    const CarPlan& car = plan_.cars[position];
    const double crowding = shared_radio_ != nullptr ? 0 : group_.direct.crowding;
    const std::optional<double> reading = seat.survey.read(
        now, shared_radio_ != nullptr ? shared_radio_->busy_time(plan_.index, position) : seat.sensed,
        crowding > 0 ? crowding * (1 + sites_[raw(car.site_at(now))].airtime.excess(now)) : 0,
        Dice(scenario_.seed).of("survey")[raw(car.id)]);
    if (reading && group_.direct.gives_busy_share && seat.alive && !seat.paused)
      seat.car->set_busy_share(*reading);
  }
  survey_at_ = now < scenario_.duration() ? now + RadioSurvey::kPeriod : kEndOfTime;
}

void EmulatedConvoy::advance(RunTime now) {
  if (survey_at_ <= now) survey_radios(now);
  while (slot_ends_ <= now) record_leg_delays();
  while (changes_.next() <= now) {
    const RunTime time = changes_.next();
    apply_changes(changes_.take(), time);
  }
  while (traffic_.next() <= now) {
    const RunTime arrival = traffic_.next();
    deliver(arrival, traffic_.take());
  }
  for (Seat& seat : seats_) {
    if (seat.wake <= now) seat.wake = seat.car->advance();
  }
  for (; !payloads_lent_.empty(); payloads_lent_.pop_back()) payloads_free_.push_back(payloads_lent_.back());
}

DelayFloor EmulatedConvoy::floor_from(Way way, RunTime time) {
  DelayFloor least{{time, kEndOfTime}, kEndOfTime};
  for (CellularLeg& leg : legs_) {
    const DelayFloor floor = leg.floor_from(way, time);
    least = {{time, std::min(least.span.until, floor.span.until)}, std::min(least.delay, floor.delay)};
  }
  return least;
}

RunTime EmulatedConvoy::next_wakeup() const {
  RunTime wake = std::min({traffic_.next(), changes_.next(), slot_ends_, survey_at_});
  for (const Seat& seat : seats_) wake = std::min(wake, seat.wake);
  return wake;
}

}  // namespace sidelink::lab
