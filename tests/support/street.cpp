#include "support/street.h"

#include "car/common/config.h"
#include "wire/direct.h"

namespace sidelink::test {
namespace {

using Path = Datagram::Path;

constexpr size_t kContents = 24'000;
constexpr int kTicksMax = 10'000;  // a party that still wants a tick after these would spin in a real process

ByteView content_of(size_t serial, size_t bytes) {
  static const Bytes kPool = [] {
    Bytes pool(kContents + kFrameBytesMax);
    SeededEntropy(1).fill(pool);
    return pool;
  }();
  return ByteView(kPool).subspan(serial % kContents, bytes);
}

bool is_lost(const Datagram& datagram) {
  if (datagram.kind() != wire::Kind::kVideo) return false;
  const wire::PacketHeader header =
      wire::parse_packet(wire::parse_direct(datagram.bytes).value().body).value();
  return header.frame % 3 == 0 && header.index == 2;
}

template <typename Party>
void tick_until_idle(Party& party, Instant now) {
  int ticks = 0;
  do {
    party.tick(now);
    SIDELINK_ASSERT(++ticks < kTicksMax);
  } while (party.next_wakeup() <= now);
}

}  // namespace

Street::Street(const Plan& plan)
    : entropy(plan.seed * 1000), camera(plan.camera), plan_(plan), relays_(plan.relays) {
  route = [this](const Datagram& datagram) {
    // With the first tries lost, the first call finds nothing, so that every kind of datagram is sent.
    const bool first_try =
        datagram.kind() == wire::Kind::kProbeUp && tried_.insert(car_at(datagram.from)).second;
    return first_try || is_lost(datagram) ? std::nullopt : std::optional(plan_.step);
  };
  city = {1, wire::grid_sites(relays_.size()), fleet.trust()};
  for (wire::Site& site : city.sites) {
    relay_identities.push_back(fleet.issue(wire::Role::kRelay, raw(site.id), entropy));
    site.key = relay_identities.back().credential.exchange_key;
    site.address = address_of(site.id);
    if (!plan.all_neighbours) continue;
    site.neighbours.clear();
    for (const wire::Site& other : city.sites)
      if (other.id != site.id) site.neighbours.push_back(other.id);
  }
  cars_city_ = std::make_shared<wire::City>(city);
  for (const wire::Site& site : city.sites) start_relay(site.id);
  for (const CarId id : {kSender, kNear, kFar}) add_car(id, kSender, id == kFar ? SiteId{1} : SiteId{0});
}

void Street::start_relay(SiteId site) {
  RelayHost& host = relays_.at(raw(site));
  host.core.reset();
  host.store = std::make_unique<ledger::MemoryStore>(host.disk);
  relay::Config config{site, relay_identities[raw(site)], std::make_shared<wire::City>(city)};
  config.cache_bytes_max = plan_.cache_bytes_max;
  config.entries_held_max = plan_.entries_held_max;
  host.core =
      ledger::RelayWithLedger::start(config, *host.store, new_entropy(), wall, clock(host.machine)).value();
}

void Street::start_car(const wire::Identity& identity, const Boxed<car::Policy>& policy) {
  const CarId id{identity.credential.id};
  car_identities[id] = identity;
  CarHost& host = cars_[id];
  const Instant now = clock(host.machine);
  host.address = address_of(id);
  host.car = std::make_unique<car::Car>(car::Config{identity, cars_city_, *policy}, new_entropy(), wall, now);
  host.car->set_site(host.site, now);
  if (id == host.sender) {
    host.car->start_streaming({.floor_bytes_per_s = camera.floor_bytes_per_s,
                               .chained = camera.chained,
                               .fixed_bytes_per_s = camera.fixed_bytes_per_s});
  } else {
    SIDELINK_ASSERT(host.car->watch(host.sender, now));
  }
}

void Street::add_car(CarId id, CarId sender, SiteId site) {
  cars_[id].sender = sender;
  cars_[id].site = site;
  start_car(fleet.issue(wire::Role::kCar, raw(id), entropy));
}

void Street::change_port(CarId id) { cars_.at(id).address.port += kPortsApart; }

void Street::hand_off(CarId id, SiteId site) {
  change_port(id);
  cars_.at(id).site = site;
  car(id).set_site(site, clock(machine(id)));
}

Instant Street::clock(const Machine& machine) const {
  return now_ + machine.clock_offset + from_ms(machine.clock_drift * to_ms(now_ - plan_.start));
}

void Street::publish() {
  city.trust = fleet.trust();
  ++city.version;
  for (RelayHost& host : relays_)
    SIDELINK_ASSERT(host.core->set_city(std::make_shared<wire::City>(city), clock(host.machine)));
}

void Street::run(Duration span) {
  for (auto& [id, host] : cars_) host.car->set_wall_time(wall);
  for (RelayHost& host : relays_) {
    if (host.core) host.core->relay().set_wall_time(wall);
  }
  for (const Instant end = now_ + span; now_ < end;) {
    now_ += plan_.step;
    read_backlogs();
    while (!in_flight_.empty() && in_flight_.begin()->first <= now_) {
      Datagram datagram = std::move(in_flight_.extract(in_flight_.begin()).mapped());
      if (plan_.ticks_between_datagrams) settle();
      before_delivery(datagram);
      deliver(datagram);
      if (plan_.ticks_between_datagrams) settle();
      after_delivery(datagram);
    }
    if (now_ >= next_capture_) capture();
    send_pieces();
    settle();
  }
}

std::vector<Datagram> Street::inject(const Datagram& datagram) {
  settle();
  std::vector<Datagram> answers;
  answers_ = &answers;
  deliver(datagram);
  settle();
  answers_ = nullptr;
  return answers;
}

void Street::capture() {
  next_capture_ += camera.period();
  encoding_.clear();
  if (!camera.on) return;
  const FrameNumber number = camera.next++;
  for (auto& [id, host] : cars_) {
    if (id != host.sender || host.machine.paused) continue;
    const ByteView content = content_of(captured_.size(), camera.bytes(number));
    const Instant now = clock(host.machine);
    const std::vector<Duration> times = camera.piece_times(number);
    const auto piece = [&](size_t index) {
      const auto edge = [&](size_t at) {
        return content.begin() + static_cast<ptrdiff_t>(content.size() * at / times.size());
      };
      return SourceFrame{
          number,         std::nullopt, now, Bytes(edge(index), edge(index + 1)), index + 1 < times.size(),
          camera.coverage};
    };
    // A sender that has been revoked may refuse the frame, which the receivers' counts then show.
    if (!host.car->send_frame(piece(0), now)) continue;
    for (size_t index = 1; index < times.size(); ++index)
      encoding_.emplace(now_ + times[index], std::pair{id, piece(index)});
    const StreamId stream = host.car->own_stream().value();
    captured_[{stream, number}] = {now_, content};
    on_capture(stream, content.size());
  }
}

void Street::send_pieces() {
  while (!encoding_.empty() && encoding_.begin()->first <= now_) {
    const auto [id, piece] = std::move(encoding_.extract(encoding_.begin()).mapped());
    SIDELINK_ASSERT(car(id).send_frame(piece, clock(machine(id))));
  }
}

void Street::deliver(const Datagram& datagram) {
  if (datagram.path == Path::kToRelay) {
    for (const wire::Site& site : city.sites) {
      RelayHost& host = relays_.at(raw(site.id));
      if (datagram.to == site.address && host.core) host.backlog.emplace_back(clock(host.machine), datagram);
    }
    return read_backlogs();
  }
  const auto from = cars_.find(car_at(datagram.from));
  const CarId convoy = from == cars_.end() ? kSender : from->second.sender;
  for (auto& [id, host] : cars_) {
    const bool reached =
        datagram.path == Path::kToCar
            ? datagram.to == host.address
            : host.sender == convoy && datagram.from != address_of(id) && hears(id, datagram);
    if (reached) host.backlog.emplace_back(clock(host.machine), datagram);
  }
  read_backlogs();
}

void Street::read_backlogs() {
  for (RelayHost& host : relays_) {
    if (host.backlog.empty() || host.machine.paused) continue;
    std::vector<ByteView> batch;
    batch.reserve(host.backlog.size());
    for (const auto& [arrived, datagram] : host.backlog) batch.emplace_back(datagram.bytes);
    host.core->relay().expect(batch);
    for (const auto& [arrived, datagram] : std::exchange(host.backlog, {}))
      host.core->on_datagram(datagram.from, datagram.bytes, arrived, clock(host.machine));
  }
  for (auto& [id, host] : cars_) {
    if (host.backlog.empty() || host.machine.paused) continue;
    for (const auto& [arrived, datagram] : std::exchange(host.backlog, {})) {
      if (datagram.path == Path::kDirect) {
        host.car->on_direct(datagram.bytes, arrived, clock(host.machine));
      } else {
        host.car->on_cellular(datagram.bytes, arrived, clock(host.machine));
      }
    }
  }
}

void Street::settle() {
  for (auto& [id, host] : cars_) {
    if (host.machine.paused) continue;
    tick_until_idle(*host.car, clock(host.machine));
    collect(id, host);
  }
  for (const wire::Site& site : city.sites) {
    const RelayHost& host = relays_.at(raw(site.id));
    if (!host.core || host.machine.paused) continue;
    tick_until_idle(*host.core, clock(host.machine));
    for (relay::Send& send : std::exchange(host.core->sends(), {})) {
      if (send.charge) host.core->relay().note_left(*send.charge, clock(host.machine));
      transmit({send.peer == kNoSite ? Path::kToCar : Path::kToRelay, site.address, send.to,
                std::move(send.bytes)});
    }
  }
}

void Street::collect(CarId id, CarHost& host) {
  car::Output output = std::exchange(host.car->output(), {});
  for (Bytes& bytes : output.direct) transmit({Path::kDirect, address_of(id), {}, std::move(bytes)});
  for (car::CellularSend& send : output.cellular) {
    host.car->settle(send.charge, true, clock(host.machine));
    transmit({Path::kToRelay, host.address, address_of(send.site), std::move(send.bytes)});
  }
  for (const ReceivedFrame& frame : output.frames) {
    const auto found = captured_.find({frame.stream, frame.number});
    const Captured source = found == captured_.end() ? Captured{} : found->second;
    const bool intact = std::ranges::equal(frame.bytes, source.content);
    outcome_.frames[id].push_back(frame.number);
    host.car->note_outcome({frame.sender, frame.stream, frame.number, true});
    if (!intact) ++outcome_.frames_wrong;
    on_showing({id, frame.stream, frame.number, source.at, now_,
                now_ + (frame.deadline - clock(host.machine)), intact});
  }
}

void Street::transmit(Datagram datagram) {
  SIDELINK_ASSERT(wire::kind_of(datagram.bytes).has_value());
  if (datagram.kind() == wire::Kind::kUpload) ++outcome_.uploads;
  if (datagram.kind() == wire::Kind::kRepair) ++outcome_.repairs;
  const std::optional<Duration> delay = route(datagram);
  if (!delay) return;
  if (answers_ != nullptr) answers_->push_back(datagram);
  in_flight_.emplace(now_ + *delay, std::move(datagram));
}

Outcome Street::outcome() const {
  Outcome outcome = outcome_;
  for (const auto& [key, totals] : relays_[0].disk.totals) {
    if (key.section() != ledger::Section::kEntries) continue;  // the others count no bytes
    const EntryKey entry = ledger::to_entry_key(key);
    auto& [up, down] = outcome.ledger[{entry.car, entry.site, entry.side}];
    up += totals.up;
    down += totals.down;
  }
  return outcome;
}

size_t Street::frames_shown(CarId car) const {
  const auto found = outcome_.frames.find(car);
  return found == outcome_.frames.end() ? 0 : found->second.size();
}

}  // namespace sidelink::test
