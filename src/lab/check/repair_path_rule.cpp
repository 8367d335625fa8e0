// Promise 5, second half: after a relay fails, each affected stream has a repair path again within 2 s, and
// frames are really being rescued over it.
#include <fmt/ranges.h>

#include <algorithm>

#include "lab/check/figures.h"
#include "lab/check/repair_path.h"
#include "lab/check/thin_rule.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

// Rescues are watched for this long after a path is restored, or until the fault ends if that is later.
constexpr Duration kRescuesWatchedFor = 3s;

// With fewer easy chances than these, bad luck could explain that no frame was rescued.
constexpr uint64_t kChancesOfOne = 20;
constexpr uint64_t kChancesOfAll = 50;

// Two failures in a row may take this long.
constexpr Duration kPathSeenEvery = 2 * kFailoverWithin;

constexpr double kCapUsedMax = 0.85;  // with less of it spent, there is always room for a rescue

// Easy chances that one viewer missed. A breach names their causes, which is where tracing it begins.
class MissedChances {
 public:
  void add(const Frame& frame) { frames_.push_back(&frame); }
  uint64_t count() const { return frames_.size(); }

  std::string causes(const Convoy& convoy, const Viewing& viewing) const {
    std::map<std::string_view, int> counts;
    for (const Frame* frame : frames_) ++counts[cause_of_miss(convoy, viewing, *frame)];
    std::vector<std::string> words;
    words.reserve(counts.size());
    for (const auto& [cause, count] : counts) words.push_back(fmt::format("{} {}", count, cause));
    return fmt::to_string(fmt::join(words, ", "));
  }

 private:
  std::vector<const Frame*> frames_;
};

// Whether the car is served by that site, or last sent to its relay, or last heard from it.
bool depends_on(const Convoy& convoy, const Stream& stream, CarId car, SiteId relay, Instant at) {
  if (site_of(convoy, car, at) == relay) return true;
  std::set<Direction> seen;
  auto next = std::ranges::upper_bound(stream.cellular, at, {}, &MeteredDatagram::at);
  while (next != stream.cellular.begin() && seen.size() < 2) {
    const MeteredDatagram& datagram = **--next;
    if (datagram.car == car && seen.insert(datagram.direction).second && datagram.relay == relay) return true;
  }
  return false;
}

// Whether its relay sent the stream any repair within a deadline of it.
bool is_followed_by_a_repair(const Stream& stream, const MeteredDatagram& grant) {
  for (auto next = std::ranges::lower_bound(stream.cellular, grant.at, {}, &MeteredDatagram::at);
       next != stream.cellular.end() && (*next)->at <= grant.at + kFrameDeadline; ++next)
    if ((*next)->kind == CellularKind::kRepair && (*next)->relay == grant.relay) return true;
  return false;
}

// The emulator drops them for a relay that drops repairs. A flooded one does so itself.
std::set<Instant> find_lost_grants(const Stream& stream, const SiteFault& fault) {
  std::set<Instant> lost;
  for (const MeteredDatagram* datagram : stream.cellular) {
    if (!is_grant(*datagram) || datagram->relay != fault.site || !in_force(fault, datagram->at)) continue;
    const bool was_lost = datagram->fate == CellularFate::kLost;
    if (fault.trouble == SiteTrouble::kFlooded ? !was_lost && !is_followed_by_a_repair(stream, *datagram)
                                               : was_lost)
      lost.insert(datagram->at);
  }
  return lost;
}

// When the fault struck the stream: as it began, and whenever one of the stream's cars came to its site. A
// relay that only loses repairs strikes with each that it loses.
std::set<Instant> find_strikes(const Convoy& convoy, const Stream& stream, const SiteFault& fault) {
  if (loses_repairs(fault)) return find_lost_grants(stream, fault);
  std::set<Instant> strikes;
  if (!fails_relay(fault)) return strikes;
  const auto consider = [&](CarId car, Instant from, Instant until) {
    const Instant first = std::max(from, fault.at);
    if (first >= std::min(until, fault.until)) return;
    if (depends_on(convoy, stream, car, fault.site, first)) strikes.insert(first);
    for (const Moved& moved : convoy.all<Moved>())
      if (moved.car == car && moved.site == fault.site && moved.at > first &&
          moved.at < std::min(until, fault.until))
        strikes.insert(moved.at);
  };
  consider(stream.sender, stream.first_capture(), stream.last_capture());
  for (const Viewing& viewing : stream.viewings) consider(viewing.receiver, viewing.from, viewing.until);
  return strikes;
}

// Gives the moment from which repairs should flow again.
Instant check_recovery(const Convoy& convoy, const RepairPath& path, Instant from, const SiteFault& fault,
                       Findings& findings) {
  const Viewing& viewing = path.viewing();
  const Instant restored =
      loses_repairs(fault) ? path.first_way_past(fault, from) : path.first_round_trip(from);
  const Interval wait{from, std::min(restored, viewing.until)};
  if (from >= wait.until) return restored;
  findings.failover.whole_wait_ms.raise(to_ms(wait.until - from));

  Duration waited = path.longest_existence(wait);
  if (waited > kFailoverWithin) {
    const std::string what =
        fmt::format("{} had no round trip to its sender for {:.0f} ms after the {} of relay {}",
                    convoy.name_of(viewing.receiver), to_ms(waited), name_of(fault.trouble), raw(fault.site));
    std::vector<Interval> breaks = path.find_unaffordable();
    waited = path.longest_existence(wait, breaks);
    const bool cap_wins = waited <= kFailoverWithin;
    if (!cap_wins) {
      std::ranges::copy(path.find_second_failures(fault, wait), std::back_inserter(breaks));
      waited = path.longest_existence(wait, breaks);
    }
    if (waited > kFailoverWithin) {
      breaks.push_back({from, path.joined()});
      const bool as_member = path.longest_existence(wait, breaks) > kFailoverWithin;
      findings.violate(as_member ? kNoRepairPath : kNoPathBeforeJoining, from, what);
      if (!as_member)
        findings.late_joins.push_back({viewing.stream->sender, viewing.receiver,
                                       std::max(viewing.from, viewing.stream->first_capture()),
                                       wait.until - waited + kFailoverWithin});
    } else if (cap_wins) {
      findings.set_aside(kCapWins, from,
                         what + ": it had lost the direct link before its stream could pay for one");
    } else {
      findings.set_aside(kSecondFailure, from, what + ": the relay that its stream had moved to failed too");
    }
  }
  if (restored == wait.until || waited > kFailoverWithin) findings.failover.times.add(waited);
  return std::min(restored, std::max(from, std::min(path.joined(), wait.until)) + kFailoverWithin);
}

// When frames should be being rescued again; from kNever if they need not be.
Interval check_fault(const Convoy& convoy, const RepairPath& path, const SiteFault& fault,
                     const std::set<Instant>& strikes, Findings& findings) {
  Instant restored = kNever;
  Instant checked = kLongAgo;
  for (const Instant strike : strikes) {
    // A receiver has no one to reach before it has heard the stream, and loses no repair before it has
    // joined.
    const Instant from = std::max(strike, loses_repairs(fault) ? path.joined() : path.first_heard());
    if (from >= fault.until || from <= checked) continue;
    restored = std::min(restored, check_recovery(convoy, path, from, fault, findings));
    // Repairs that are lost until the stream has got past the relay are all part of one failure.
    checked = loses_repairs(fault) ? path.first_way_past(fault, from) : from;
  }
  return {restored, std::max(fault.until, restored + kRescuesWatchedFor)};
}

RescueCount count_rescues(const RepairPath& path, std::span<const Interval> spans, RescueCount& total,
                          MissedChances& missed) {
  RescueCount count;
  for (const Frame& frame : path.viewing().frames) {
    if (std::ranges::none_of(spans, [&](const Interval& span) { return span.covers(frame.capture()); }))
      continue;
    if (path.rescued(frame)) ++count.rescued;
    if (path.easy_chance(frame)) missed.add(frame);
  }
  count.repairable = missed.count();
  total.rescued += count.rescued;
  total.repairable += count.repairable;
  return count;
}

using Strikes = std::map<const SiteFault*, std::set<Instant>>;

void check_after_faults(const Convoy& convoy, const RepairPath& path, const Strikes& strikes,
                        Findings& findings) {
  std::vector<Interval> spans;
  const auto demand_rescues = [&](std::span<const Interval> during, const std::string& faults) {
    MissedChances missed;
    const RescueCount count = count_rescues(path, during, findings.failover.rescues[faults], missed);
    if (count.repairable < kChancesOfOne || count.rescued > 0) return;
    findings.violate(kNoRescues, during.back().from,
                     fmt::format("after {}, {} had no frame rescued, though {} were easy to repair ({})",
                                 faults, convoy.name_of(path.viewing().receiver), count.repairable,
                                 missed.causes(convoy, path.viewing())));
  };
  for (const auto& [fault, moments] : strikes) {
    spans.push_back(check_fault(convoy, path, *fault, moments, findings));
    demand_rescues({&spans.back(), 1}, fmt::format("the {} of relay {} at {:.1f} s", name_of(fault->trouble),
                                                   raw(fault->site), seconds_at(fault->at)));
  }
  demand_rescues(spans, "any of the faults");
}

// Whether much of the cap is unspent, or it could pay for the frame's repair, on both legs, and still for a
// failover.
bool has_room(const Convoy& convoy, const Viewing& viewing, const Frame& lossy) {
  const Stream& stream = *viewing.stream;
  const Instant at = lossy.capture();
  const size_t lost = lossy.delivery(viewing.receiver).missing_at(lossy.deadline()).size();
  const auto receivers = std::ranges::count_if(
      stream.viewings, [&](const Viewing& each) { return each.from <= at && at < each.closed; });
  const double needed =
      2 * static_cast<double>(lost) *
          (share_of(lossy.sent->bytes, lossy.sent->packets) + convoy.group().overhead_bytes) +
      kBytesToReachARelay * static_cast<double>(receivers);
  const Instant from = std::max(at - kBudgetWindow, stream.first_capture());
  double spent = 0;
  for (auto next = std::ranges::lower_bound(stream.cellular, from, {}, &MeteredDatagram::at);
       next != stream.cellular.end() && (*next)->at <= at; ++next)
    if (billed(**next)) spent += (*next)->bytes;
  double video = 0;
  for (const Frame& frame : stream.frames_in(from, at)) video += frame.bytes_sent();
  const double cap = convoy.run().budget_share * video;
  return spent < kCapUsedMax * cap || spent + needed < cap;
}

// Whatever stopped them, known to the checker or not: a relay that answers and serves nothing, a session gone
// astray, or a sender that has not noticed a slow path recover. Each is allowed the time of a failover.
// Rescues that never began are allowed that time only from the first frame, and from each break in the path.
void check_rescues_go_on(const Convoy& convoy, const RepairPath& path, Findings& findings) {
  const Viewing& viewing = path.viewing();
  Instant first_chance = kNever;
  Instant last_chance = kNever;
  MissedChances chances;
  MissedChances from_start;
  RescueCount ever;
  for (const Frame& frame : viewing.frames) {
    const Instant at = frame.capture();
    if (path.rescued(frame)) {
      ++ever.rescued;
      first_chance = kNever;
      chances = {};
    }
    if (at < viewing.first_shown || path.rescued(frame) || !path.easy_chance(frame) ||
        convoy.halt_of(viewing.receiver, at, frame.deadline()) != nullptr)
      continue;
    if (first_chance == kNever || path.has_break({last_chance, at})) first_chance = at;
    last_chance = at;
    if (!has_room(convoy, viewing, frame)) continue;
    const Instant lately = at - kFailoverWithin;
    if (lately >= viewing.first_shown && !path.has_break({lately, at})) from_start.add(frame);
    if (lately < first_chance) continue;
    chances.add(frame);
    if (chances.count() != kChancesOfOne) continue;
    findings.violate(kRescuesStopped, first_chance,
                     fmt::format("{} had no frame rescued until {:.3f} s or later, though {} were easy to "
                                 "repair and the cap had room ({})",
                                 convoy.name_of(viewing.receiver), seconds_at(at), chances.count(),
                                 chances.causes(convoy, viewing)));
  }
  ever.repairable = from_start.count();
  RescueCount& all = findings.failover.rescues["the start"];
  all.rescued += ever.rescued;
  all.repairable += ever.repairable;
  if (ever.rescued == 0 && ever.repairable >= kChancesOfOne && chances.count() < kChancesOfOne)
    findings.violate(
        kRescuesStopped, viewing.first_shown,
        fmt::format("{} never had a frame rescued, though {} were easy to repair and the cap had room ({})",
                    convoy.name_of(viewing.receiver), ever.repairable, from_start.causes(convoy, viewing)));
}

// A viewer can lose its path after a relay's fault is over, or with none, and have too few losses to show it.
void check_path_goes_on(const Convoy& convoy, const RepairPath& path, Findings& findings) {
  const Viewing& viewing = path.viewing();
  const Instant end = std::min(viewing.until, viewing.stream->last_capture());
  for (Instant from = std::max(path.joined(), viewing.stream->first_capture()); from < end;) {
    const Instant until = std::min(path.first_round_trip(from), end);
    if (until - from > kPathSeenEvery &&
        path.longest_existence({from, until}, path.find_unaffordable()) > kPathSeenEvery)
      findings.violate(kPathLost, from,
                       fmt::format("{} had no round trip to its sender for {:.0f} ms",
                                   convoy.name_of(viewing.receiver), to_ms(until - from)));
    from = until;
  }
}

}  // namespace

void check_repair_paths(const Convoy& convoy, const SiteFaults& faults, Findings& findings) {
  if (!convoy.run().repair) return;
  for (const Stream& stream : convoy.streams()) {
    if (says_thin(convoy, stream)) {
      check_thin(convoy, stream, findings);
      continue;
    }
    Strikes strikes;
    for (const SiteFault& fault : faults.injected())
      if (auto found = find_strikes(convoy, stream, fault); !found.empty())
        strikes[&fault] = std::move(found);
    for (const Viewing& viewing : stream.viewings) {
      const RepairPath path(convoy, viewing, faults);
      if (!strikes.empty()) check_after_faults(convoy, path, strikes, findings);
      check_rescues_go_on(convoy, path, findings);
      check_path_goes_on(convoy, path, findings);
    }
  }
}

void conclude_rescues(const RunInfo& run, Findings& findings) {
  for (const auto& [fault, count] : findings.failover.rescues)
    if (count.repairable >= kChancesOfAll && count.rescued == 0)
      findings.violate(kNoRescues, Instant{run.duration},
                       fmt::format("after {}, no frame was rescued, though {} were easy to repair", fault,
                                   count.repairable));
}

}  // namespace sidelink::lab::check
