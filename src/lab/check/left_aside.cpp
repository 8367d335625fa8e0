#include "lab/check/left_aside.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

constexpr Duration kSecond = 1s;

// A write waits for the sync that is under way, and then for its own. On a slower disk those fill the second.
constexpr Duration kSyncExtraMax = 500ms;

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
  bool frozen() const {
    return std::ranges::any_of(paused,
                               [&](const auto& span) { return span.first < from && from < span.second; });
  }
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
    if (fault.trouble == kSlowDisk && fault.sync_extra >= kSyncExtraMax) {
      const Instant synced = relay == disk ? std::max(fault.at, life.from) + 2 * fault.sync_extra : kNever;
      spans.emplace_back(fault.at, std::min(fault.until, synced));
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

// A car that has restarted has no keys for what is still sent to its earlier run, so it cannot count that.
bool is_for_a_dead_run(const Convoy& convoy, const MeteredDatagram& downlink) {
  Instant started = kLongAgo;
  for (const CarFault& fault : convoy.all<CarFault>()) {
    if (fault.car == downlink.car && fault.trouble == CarTrouble::kKilled && fault.until <= downlink.arrival)
      started = std::max(started, fault.until);
  }
  return started != kLongAgo &&
         std::ranges::none_of(convoy.all<MeteredDatagram>(), [&](const MeteredDatagram& uplink) {
           return uplink.car == downlink.car && uplink.direction == Direction::kUp &&
                  uplink.relay == downlink.relay && uplink.stream == downlink.stream &&
                  started <= uplink.at && uplink.at <= downlink.at;
         });
}

}  // namespace

bool in_last_second(const Convoy& convoy, const SiteFaults& faults, const MeteredDatagram& datagram) {
  const Life car = life_of(convoy, datagram.car, datagram.at);
  const Life relay = life_of(faults, datagram.relay, datagram.at);
  if (datagram.direction == Direction::kUp)
    return car.ends_within_a_second() || (relay.ends_within_a_second() && !relay.frozen());
  return relay.ends_within_a_second() ||
         (car.ends_within_a_second() && !car.frozen() && car.killed > datagram.at);
}

bool never_reached_a_disk(const Convoy& convoy, const SiteFaults& faults, const MeteredDatagram& datagram) {
  if (datagram.direction != Direction::kDown) return false;
  if (datagram.fate == CellularFate::kDelivered &&
      life_of(convoy, datagram.car, datagram.arrival).running() > kSecond &&
      !is_for_a_dead_run(convoy, datagram))
    return false;
  // A count that is on the relay's own disk at a restart gets another chance.
  for (Instant from = datagram.at; from != kNever;) {
    const Life life = life_of(faults, datagram.relay, from);
    for (size_t site = 0; site < faults.site_count(); ++site)
      if (reaches(faults, datagram.relay, life, static_cast<SiteId>(site), kNever)) return false;
    if (life.killed == kNever) break;
    from = restart_after(faults, datagram.relay, life.killed);
    if (!reaches(faults, datagram.relay, life, datagram.relay, from)) break;
  }
  return true;
}

}  // namespace sidelink::lab::check
