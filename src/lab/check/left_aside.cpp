#include "lab/check/left_aside.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

constexpr Duration kSecond = 1s;

// A write waits for the sync that is under way, and then for its own. On a slower disk those fill the second.
constexpr Duration kSyncExtraMax = 500ms;

using Spans = std::vector<std::pair<Instant, Instant>>;

// What is left of the time from `from` to `until` when those spans are taken out.
std::vector<Duration> gaps_between(Spans spans, Instant from, Instant until) {
  std::ranges::sort(spans);
  spans.emplace_back(until, until);
  std::vector<Duration> gaps;
  for (const auto& [begins, ends] : spans) {
    if (std::min(begins, until) > from) gaps.push_back(std::min(begins, until) - from);
    from = std::max(from, ends);
  }
  return gaps;
}

// One run of a process, from some moment on.
struct Life {
  Instant from;
  Instant killed = kNever;
  Spans paused;

  Duration running() const {
    Duration sum{};
    for (const Duration gap : gaps_between(paused, from, killed)) sum += gap;
    return sum;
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
    if (fault.site != relay) continue;
    if (fault.trouble == SiteTrouble::kKilled && fault.at >= from)
      life.killed = std::min(life.killed, fault.at);
    if (fault.trouble == SiteTrouble::kPaused) life.paused.emplace_back(fault.at, fault.until);
  }
  return life;
}

// When that relay cannot write to the disk at that site, or what it writes there is later lost.
Spans out_of_reach(const SiteFaults& faults, SiteId relay, SiteId disk) {
  Spans spans;
  for (const SiteFault& fault : faults.injected()) {
    using enum SiteTrouble;
    const bool is_cut = fault.trouble == kCut &&
                        ((fault.site == relay && std::ranges::count(fault.cut_from_sites, disk) > 0) ||
                         (fault.site == disk && std::ranges::count(fault.cut_from_sites, relay) > 0));
    const bool is_down = fault.trouble == kKilled || fault.trouble == kPaused || fault.trouble == kFullDisk ||
                         (fault.trouble == kSlowDisk && fault.sync_extra >= kSyncExtraMax);
    if (is_cut || (is_down && fault.site == disk)) spans.emplace_back(fault.at, fault.until);
    if (fault.trouble != kKilled || fault.site != disk) continue;
    if (const Instant lost_from = fault.until == kNever ? kLongAgo : fault.disk_lost_from;
        lost_from != kNever)
      spans.emplace_back(lost_from, fault.at);
  }
  return spans;
}

}  // namespace

bool in_last_second(const Convoy& convoy, const SiteFaults& faults, const CellularDatagram& datagram) {
  const Life car = life_of(convoy, datagram.car, datagram.at);
  const bool car_was_alive = car.killed > datagram.at || datagram.direction == Direction::kUp;
  return (car_was_alive && car.running() <= kSecond) ||
         life_of(faults, datagram.relay, datagram.at).running() <= kSecond;
}

bool never_reached_a_disk(const Convoy& convoy, const SiteFaults& faults, const CellularDatagram& datagram) {
  if (datagram.direction != Direction::kDown) return false;
  if (datagram.fate == CellularFate::kDelivered &&
      life_of(convoy, datagram.car, datagram.arrival).running() > 0us)
    return false;
  const Life relay = life_of(faults, datagram.relay, datagram.at);
  for (size_t site = 0; site < faults.site_count(); ++site) {
    Spans spans = out_of_reach(faults, datagram.relay, static_cast<SiteId>(site));
    spans.insert(spans.end(), relay.paused.begin(), relay.paused.end());
    const std::vector<Duration> gaps = gaps_between(std::move(spans), relay.from, relay.killed);
    if (std::ranges::any_of(gaps, [](Duration gap) { return gap >= kSecond; })) return false;
  }
  return true;
}

}  // namespace sidelink::lab::check
