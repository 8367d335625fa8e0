#include "lab/check/left_aside.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

constexpr Duration kSecond = 1s;
constexpr Duration kReachStep = 5ms;
constexpr Duration kSessionLasts = 15s;  // at least, in silence

using Spans = std::vector<std::pair<Instant, Instant>>;

// What is left of the time from `from` to `until` when those spans are taken out.
Spans gaps_between(Spans spans, Instant from, Instant until) {
  std::ranges::sort(spans);
  spans.emplace_back(until, until);
  Spans gaps;
  for (const auto& [begins, ends] : spans) {
    if (std::min(begins, until) > from) gaps.emplace_back(from, std::min(begins, until));
    from = std::max(from, ends);
  }
  return gaps;
}

Duration time_outside(const Spans& spans, Instant from, Instant until) {
  Duration sum{};
  for (const auto& [begins, ends] : gaps_between(spans, from, until)) sum += ends - begins;
  return sum;
}

// One run of a process, from some moment on.
struct Life {
  Instant from;
  Instant killed = kNever;
  Spans paused;
  RelayProcess process = RelayProcess::kFirst;

  bool suffers(const SiteFault& fault) const {
    return fault.process == RelayProcess::kEither || fault.process == process;
  }
  Duration running() const { return time_outside(paused, from, killed); }
  bool ends_within_a_second() const { return killed != kNever && running() <= kSecond; }
};

Life life_of(const Convoy& convoy, CarId car, Instant from) {
  Life life{from};
  for (const CarFault& fault : convoy.all<CarFault>()) {
    if (fault.car != car || fault.until < from) continue;
    if (fault.trouble == CarTrouble::kKilled) life.killed = std::min(life.killed, std::max(from, fault.at));
    if (fault.trouble == CarTrouble::kPaused) life.paused.emplace_back(fault.at, fault.until);
  }
  return life;
}

Life life_of(const SiteFaults& faults, SiteId relay, Instant from) {
  Life life{from};
  for (const SiteFault& fault : faults.injected()) {
    if (fault.site == relay && fault.process == RelayProcess::kFirst && fault.at <= from &&
        from - fault.at < fault.frozen_for)
      life.process = RelayProcess::kSecond;
  }
  for (const SiteFault& fault : faults.injected()) {
    if (fault.site != relay || !life.suffers(fault)) continue;
    if (fault.trouble == SiteTrouble::kKilled && fault.at >= from)
      life.killed = std::min(life.killed, fault.at);
    if (fault.trouble == SiteTrouble::kPaused)
      life.paused.emplace_back(fault.at, std::max(fault.until, fault.at + fault.frozen_for));
  }
  return life;
}

// The lab adds up the delays of a disk's faults that are in force together.
Duration sync_extra_at(const SiteFaults& faults, SiteId disk, Instant at) {
  Duration sum{};
  for (const SiteFault& fault : faults.injected())
    if (fault.site == disk && fault.at <= at && at < fault.until) sum += fault.sync_extra;
  return sum;
}

// Until when each of that disk's syncs takes a second or more.
Instant slow_until(const SiteFaults& faults, SiteId disk, Instant from) {
  Instant until = kNever;
  for (const SiteFault& fault : faults.injected()) {
    if (fault.site == disk && fault.until > from && sync_extra_at(faults, disk, fault.until) < kSecond)
      until = std::min(until, fault.until);
  }
  // A sync that begins just before the end is still slow.
  return until == kNever ? kNever : until + sync_extra_at(faults, disk, until - 1us);
}

// When that relay cannot write to the disk at that site, or what it writes there is later lost.
Spans out_of_reach(const SiteFaults& faults, SiteId relay, const Life& life, SiteId disk,
                   Instant kept_until) {
  Spans spans;
  for (const SiteFault& fault : faults.injected()) {
    using enum SiteTrouble;
    if (fault.site == relay && !life.suffers(fault)) continue;
    const bool is_cut = fault.trouble == kCut &&
                        ((fault.site == relay && std::ranges::count(fault.cut_from_sites, disk) > 0) ||
                         (fault.site == disk && std::ranges::count(fault.cut_from_sites, relay) > 0));
    const bool is_paused = fault.trouble == kPaused && (fault.site == relay || fault.site == disk);
    if (is_cut || (is_paused && relay != disk)) spans.emplace_back(fault.at, fault.until);
    if (fault.site != disk) continue;
    if (fault.trouble == kKilled || fault.trouble == kFullDisk) spans.emplace_back(fault.at, fault.until);
    if (const Duration extra = fault.trouble == kSlowDisk ? sync_extra_at(faults, disk, fault.at) : 0us;
        extra >= kSecond) {
      const Instant synced = relay == disk ? std::max(fault.at, life.from) + 2 * extra : kNever;
      spans.emplace_back(fault.at, std::min(slow_until(faults, disk, fault.at), synced));
    }
    if (fault.trouble != kKilled || fault.at > kept_until) continue;
    if (fault.disk_lost_from != kNever) spans.emplace_back(fault.disk_lost_from, fault.at);
  }
  return spans;
}

// Whether that life had a second in which to write to that disk what it would keep until then. A pause breaks
// off a talk with another relay, but only holds up a write to its own disk.
bool reaches(const SiteFaults& faults, SiteId relay, const Life& life, SiteId disk, Instant kept_until) {
  const Spans gaps =
      gaps_between(out_of_reach(faults, relay, life, disk, kept_until), life.from, life.killed);
  return std::ranges::any_of(
      gaps, [&](const auto& gap) { return time_outside(life.paused, gap.first, gap.second) >= kSecond; });
}

Instant restart_after(const SiteFaults& faults, SiteId relay, Instant killed) {
  Instant restart = killed;
  for (const SiteFault& fault : faults.injected())
    if (fault.site == relay && fault.trouble == SiteTrouble::kKilled && fault.at <= restart)
      restart = std::max(restart, fault.until);
  return restart;
}

// A relay can count an uplink only in a session, which a recent downlink from the same process proves, and
// which the car's next run may replace. It cannot count a handshake that is undated.
bool relay_could_count(const Convoy& convoy, const SiteFaults& faults, const MeteredDatagram& uplink) {
  if (uplink.fate != CellularFate::kDelivered || uplink.kind == CellularKind::kHandshake) return false;
  return std::ranges::any_of(convoy.all<MeteredDatagram>(), [&](const MeteredDatagram& downlink) {
    if (downlink.car != uplink.car || downlink.direction != Direction::kDown ||
        downlink.relay != uplink.relay || downlink.stream != uplink.stream || downlink.arrival > uplink.at ||
        downlink.at + kSessionLasts < uplink.arrival)
      return false;
    const Life relay = life_of(faults, uplink.relay, downlink.at);
    return relay.killed > uplink.arrival &&
           relay.process == life_of(faults, uplink.relay, uplink.arrival).process &&
           std::ranges::none_of(convoy.all<CarFault>(), [&](const CarFault& fault) {
             return fault.car == uplink.car && fault.trouble == CarTrouble::kKilled &&
                    downlink.at < fault.until && fault.until <= uplink.arrival;
           });
  });
}

bool car_kept_its_count(const Convoy& convoy, const MeteredDatagram& datagram) {
  const bool up = datagram.direction == Direction::kUp;
  const Instant counted = up ? datagram.at : datagram.arrival;
  return (up || datagram.fate == CellularFate::kDelivered) && car_keeps_count(convoy, datagram.car, counted);
}

// Whether what that relay counts then has a second's reach to a disk that survives.
bool relay_keeps_count(const SiteFaults& faults, SiteId relay, Instant counted) {
  if (life_of(faults, relay, counted).ends_within_a_second()) return false;
  // A count that is on the relay's own disk at a restart gets another chance.
  for (Instant from = counted; from != kNever;) {
    const Life life = life_of(faults, relay, from);
    for (size_t site = 0; site < faults.site_count(); ++site)
      if (reaches(faults, relay, life, static_cast<SiteId>(site), kNever)) return true;
    if (life.killed == kNever) break;
    from = restart_after(faults, relay, life.killed);
    if (!reaches(faults, relay, life, relay, from)) break;
  }
  return false;
}

}  // namespace

bool car_could_report(const Convoy& convoy, const SiteFaults& faults, CarId car, Instant from) {
  const Instant end = std::min(life_of(convoy, car, from).killed, Instant{convoy.run().duration});
  std::map<SiteId, Instant> reached_since;
  for (Instant at = from; at < end; at += kReachStep) {
    const bool mute = std::ranges::any_of(convoy.all<CarFault>(), [&](const CarFault& fault) {
      return fault.car == car && in_force(fault, at) &&
             (halts(fault) || fault.trouble == CarTrouble::kUplinkStalled);
    });
    std::map<SiteId, Instant> reached;
    for (const SiteId relay :
         mute ? std::vector<SiteId>{} : faults.relays_in_reach(site_of(convoy, car, at), at)) {
      reached[relay] = reached_since.contains(relay) ? reached_since[relay] : at;
      if (at - reached[relay] >= kSecond && relay_keeps_count(faults, relay, at)) return true;
    }
    reached_since = std::move(reached);
  }
  return false;
}

bool car_keeps_count(const Convoy& convoy, CarId car, Instant counted) {
  return !life_of(convoy, car, counted).ends_within_a_second() &&
         std::ranges::none_of(convoy.all<CountsLost>(), [&](const CountsLost& lost) {
           return lost.car == car && lost.at <= counted && counted < lost.until;
         });
}

bool in_last_second(const Convoy& convoy, const SiteFaults& faults, const MeteredDatagram& datagram) {
  const auto at_car = [&](Instant at) { return life_of(convoy, datagram.car, at).ends_within_a_second(); };
  const auto at_relay = [&](Instant at) {
    return life_of(faults, datagram.relay, at).ends_within_a_second();
  };
  const bool up = datagram.direction == Direction::kUp;
  if (up ? at_car(datagram.at) : at_relay(datagram.at)) return true;
  return datagram.fate == CellularFate::kDelivered &&
         (up ? at_relay(datagram.arrival) : at_car(datagram.arrival));
}

bool never_reached_a_disk(const Convoy& convoy, const SiteFaults& faults, const MeteredDatagram& datagram) {
  if (car_kept_its_count(convoy, datagram)) return false;
  const bool up = datagram.direction == Direction::kUp;
  if (up && car_could_report(convoy, faults, datagram.car, datagram.at)) return false;
  if (up && !relay_could_count(convoy, faults, datagram)) return true;
  const Instant counted = up ? datagram.arrival : datagram.at;
  return !relay_keeps_count(faults, datagram.relay, counted);
}

}  // namespace sidelink::lab::check
