// What the settled ledger says besides its totals: the day of each byte, and the cars' figures for their
// video.
#include <fmt/chrono.h>

#include <set>

#include "base/calendar.h"
#include "lab/check/left_aside.h"
#include "lab/check/rules.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

// Wall clocks are read once a second, in whole seconds, and one of them may come by way of another party.
constexpr Duration kMidnightSlack = 4s;

// A car cannot know of frames from before it was let in, nor of those after the last that it heard of. Nor
// can it always tell that a lost packet would have come in time after all.
constexpr double kVideoSlackShare = 0.01;
constexpr double kRescuedSlackShare = 0.15;
constexpr double kFramesSlack = 60;  // for each convoy

constexpr Duration kInRangeFor = 12s;  // after a sender was last heard

constexpr Duration kJoinTakes = 1s;  // at most, with one reading of the clock

Instant run_started(const Convoy& convoy, const MeteredDatagram& datagram) {
  Instant started = kLongAgo;
  for (const CarFault& fault : convoy.all<CarFault>()) {
    if (fault.car == datagram.car && fault.trouble == CarTrouble::kKilled && fault.until <= datagram.at)
      started = std::max(started, fault.until);
  }
  return started;
}

// A car whose clock differs from its peer's has no date until a relay has answered it. The first
// acknowledgement of a report of its present run proves such an answer. It cannot read one that was meant for
// an earlier run.
bool may_be_undated(const Convoy& convoy, const MeteredDatagram& uplink) {
  const Instant started = run_started(convoy, uplink);
  std::set<std::pair<SiteId, uint16_t>> reports;
  for (const MeteredDatagram& datagram : convoy.all<MeteredDatagram>()) {
    if (datagram.car != uplink.car || !datagram.report || datagram.at < started) continue;
    const std::pair name{datagram.relay, *datagram.report};
    if (datagram.direction == Direction::kUp) {
      reports.insert(name);
    } else if (reports.contains(name) && datagram.fate == CellularFate::kDelivered &&
               datagram.arrival < uplink.at) {
      return false;
    }
  }
  return true;
}

// In a run of weeks every clock is stepped, over and over, so a party may still go by an earlier day of the
// run.
bool is_day_of(const RunInfo& run, Day day, Instant at, Duration slack) {
  const Duration since = at.time_since_epoch();
  const Duration skipping = std::max(std::min(since + slack, run.duration) - run.days_from, 0us);
  const std::chrono::days skipped{run.weeks ? skipping / run.day_every : 0};
  return *run.wall_at_start + since - slack < day + 24h &&
         day <= *run.wall_at_start + since + slack + skipped;
}

// When every clock steps between two cars' readings, they differ just as if one of them were wrong.
bool first_joined_at_a_step(const Convoy& convoy, const MeteredDatagram& datagram) {
  const RunInfo& run = convoy.run();
  if (!run.weeks) return false;
  const Instant started = run_started(convoy, datagram);
  Instant first = datagram.at;
  for (const MeteredDatagram& each : convoy.all<MeteredDatagram>()) {
    if (each.car == datagram.car && each.direction == Direction::kUp && each.at >= started)
      first = std::min(first, each.at);
  }
  const Duration stepping = first.time_since_epoch() - run.days_from;
  return stepping >= run.day_every && stepping % run.day_every <= kJoinTakes;
}

// Of the downlinks, only the answer to an attach bears that attach's want of a date.
bool may_bear_no_date(const Convoy& convoy, const MeteredDatagram& datagram) {
  return (datagram.direction == Direction::kUp || datagram.kind == CellularKind::kHandshake) &&
         (convoy.run().wrong_clocks > 0 || first_joined_at_a_step(convoy, datagram)) &&
         may_be_undated(convoy, datagram);
}

// The most that can rightly be filed in that row, in one direction.
uint64_t sent_on_its_day(const Convoy& convoy, CarId car, const LedgerRow& row, Direction direction) {
  const RunInfo& run = convoy.run();
  const Duration slack = kMidnightSlack + (run.wrong_clocks > 0 ? kClocksAgreeWithin : 0s);
  const Day day = day_of(row.stream);
  uint64_t bytes = 0;
  for (const MeteredDatagram& datagram : convoy.all<MeteredDatagram>()) {
    if (datagram.car == car && datagram.relay == row.site && datagram.direction == direction &&
        datagram.stream && same_stream(*datagram.stream, row.stream) &&
        (day == kNoDay ? may_bear_no_date(convoy, datagram) : is_day_of(run, day, datagram.at, slack)))
      bytes += datagram.bytes;
  }
  return bytes;
}

}  // namespace

void check_days(const Convoy& convoy, Findings& findings) {
  const RunInfo& run = convoy.run();
  if (!run.wall_at_start || run.wrong_clocks > (run.weeks ? 0 : 1) || (run.weeks && run.day_every <= 0us))
    return;
  for (const LedgerAnswer& answer : convoy.all<LedgerAnswer>()) {
    for (const LedgerRow& row : answer.settled ? std::span(answer.rows) : std::span<const LedgerRow>()) {
      const uint64_t up = sent_on_its_day(convoy, answer.car, row, Direction::kUp);
      const uint64_t down = sent_on_its_day(convoy, answer.car, row, Direction::kDown);
      if (row.up <= up && row.down <= down) continue;
      findings.violate(
          kWrongDay, answer.at,
          fmt::format("{} has {} bytes up and {} down at site {} on {:%F}, and {} and {} were sent that day",
                      convoy.name_of(answer.car), row.up, row.down, raw(row.site),
                      fmt::gmtime(WallTime{day_of(row.stream)}.time_since_epoch().count()), up, down));
    }
  }
}

namespace {

Instant first_feedback(const Convoy& convoy, const Viewing& viewing) {
  for (const DirectMessage& message : convoy.all<DirectMessage>()) {
    if (message.car == viewing.receiver && message.at >= viewing.from && message.is_feedback())
      return message.at;
  }
  return kNever;
}

// When the offers were sent that the receiver heard meanwhile, and for which streams.
std::vector<const DirectMessage*> offers_heard(const Convoy& convoy, const Viewing& viewing) {
  std::vector<const DirectMessage*> heard;
  for (const DirectMessage& message : convoy.all<DirectMessage>()) {
    if (message.kind != DirectKind::kOffer || message.car != viewing.stream->sender ||
        message.at < viewing.from || message.at > viewing.until)
      continue;
    const auto fate = std::ranges::find(message.fates, viewing.receiver, &DirectFate::listener);
    if (fate != message.fates.end() && fate->arrival < viewing.closed) heard.push_back(&message);
  }
  return heard;
}

// When that car runs again, if it is paused at that moment.
Instant running_from(const Convoy& convoy, CarId car, Instant at) {
  for (const CarFault& fault : convoy.all<CarFault>()) {
    if (fault.car == car && fault.trouble == CarTrouble::kPaused && in_force(fault, at)) at = fault.until;
  }
  return at;
}

// A receiver knows that a frame was due if it hears an offer after it, and soon enough after it asked or last
// heard that stream offered.
bool is_before_an_offer(const Frame& frame, Instant asked, std::span<const DirectMessage* const> offers) {
  const auto next = std::ranges::upper_bound(offers, frame.capture(), {}, &DirectMessage::at);
  if (next == offers.end()) return false;
  if (next == offers.begin()) return asked <= frame.capture() && (*next)->at - asked < kInRangeFor;
  const DirectMessage& before = **std::prev(next);
  return before.stream == (*next)->stream && (*next)->at - before.at < kInRangeFor;
}

// A camera drops the pictures that a stalled car does not fetch, so the meter has no record of them.
Duration time_without_captures_in_stalls(const Convoy& convoy, CarId sender, Instant from, Instant until) {
  const Duration period = from_seconds(1 / convoy.group().fps);
  Duration time{};
  std::optional<Instant> due;
  for (const Captured& next : convoy.all<Captured>()) {
    if (next.car != sender) continue;
    const Instant first = std::max(from, std::exchange(due, next.at + period).value_or(next.at));
    const Instant last = std::min(until, next.at);
    if (last - first < period / 2) continue;
    Duration stalled{};
    for (const CarFault& fault : convoy.all<CarFault>()) {
      if (fault.car != sender) continue;
      const Duration within = std::max(std::min(fault.until, last) - std::max(fault.at, first), 0us);
      if (fault.trouble == CarTrouble::kStalled) stalled += within;
      // A pause is measured as a stall too, and has its own allowance.
      if (fault.trouble == CarTrouble::kPaused) stalled -= within;
    }
    time += std::clamp<Duration>(stalled, 0us, last - first);
  }
  return time;
}

// A viewer counts the time that it has asked for. It cannot tell a sender that has halted from one that is
// not heard, and while it is paused itself it cannot stop asking.
uint64_t frames_asked_in_vain(const Convoy& convoy) {
  std::map<std::pair<CarId, CarId>, Instant> asked;
  Duration time{};
  for (const Watching& watching : convoy.all<Watching>()) {
    const Instant from = asked.try_emplace({watching.car, watching.sender}, watching.at).first->second;
    if (watching.wanted) continue;
    asked.erase({watching.car, watching.sender});
    time +=
        std::min(running_from(convoy, watching.car, watching.at), watching.at + kInRangeFor) - watching.at;
    time += time_without_captures_in_stalls(convoy, watching.sender, from, watching.at);
    for (const CarFault& fault : convoy.all<CarFault>()) {
      if (fault.car == watching.sender &&
          (fault.trouble == CarTrouble::kKilled || fault.trouble == CarTrouble::kPaused))
        time += std::clamp(std::min(fault.until, watching.at) - std::max(fault.at, from), 0us, kInRangeFor);
    }
  }
  return static_cast<uint64_t>(to_seconds(time) * convoy.group().fps);
}

// What each barred car counted in the runs before its last, by the meter. Such a car holds its last run's
// counts for long, and the ledger's sum of a leg does not say whose it has.
std::map<CarId, LedgerVideo> video_of_earlier_runs(const Convoy& convoy) {
  std::map<CarId, Instant> killed;
  for (const CarFault& fault : convoy.all<CarFault>()) {
    if (fault.trouble == CarTrouble::kKilled &&
        std::ranges::count(convoy.all<SaidBarred>(), fault.car, &SaidBarred::car) > 0)
      killed[fault.car] = fault.at;
  }
  const auto was_kept = [&](CarId car, const Frame& frame) {
    return killed.contains(car) && frame.capture() < killed.at(car) &&
           car_keeps_count(convoy, car, frame.capture());
  };
  std::map<CarId, LedgerVideo> earlier;
  for (const Stream& stream : convoy.streams()) {
    for (const Frame& frame : stream.frames)
      if (was_kept(stream.sender, frame)) earlier[stream.sender].stream_bytes += frame.bytes_sent();
    for (const Viewing& viewing : stream.viewings) {
      for (const Frame& frame : viewing.frames) {
        if (!was_kept(viewing.receiver, frame)) continue;
        const FrameAtReceiver& delivery = frame.delivery(viewing.receiver);
        LedgerVideo& video = earlier[viewing.receiver];
        ++video.due;
        video.shown += delivery.shown != kNever ? 1 : 0;
        video.rescued += delivery.shown != kNever && delivery.decodable_direct > frame.deadline() ? 1 : 0;
      }
    }
  }
  return earlier;
}

// A held entry is a running total, of which the ledger may have most already.
void add_held_video(const Convoy& convoy, LedgerSums& sums) {
  std::map<CarId, LedgerVideo> earlier = video_of_earlier_runs(convoy);
  const auto lacking = [&](uint64_t LedgerVideo::*count) {
    std::map<std::tuple<CarId, StreamId, SiteId>, uint64_t> legs;
    for (const HeldVideo& held : convoy.all<HeldVideo>())
      legs[{held.car, held.stream, held.site}] += held.*count;
    for (const LedgerVideo& video : convoy.all<LedgerVideo>()) {
      const auto leg = legs.find({video.car, video.stream, video.site});
      if (leg == legs.end()) continue;
      const uint64_t of_earlier = std::min(earlier[video.car].*count, video.*count);
      earlier[video.car].*count -= of_earlier;
      leg->second -= std::min(leg->second, video.*count - of_earlier);
    }
    uint64_t sum = 0;
    for (const auto& [leg, rest] : legs) sum += rest;
    return sum;
  };
  sums.held_due += lacking(&LedgerVideo::due);
  sums.held_shown += lacking(&LedgerVideo::shown);
  sums.held_rescued += lacking(&LedgerVideo::rescued);
  sums.held_stream_bytes += lacking(&LedgerVideo::stream_bytes);
}

// Only the cars count frames, so what one forgets when it is killed may be in no entry.
void add_forgotten_video(const Convoy& convoy, const Stream& stream, LedgerSums& sums) {
  for (const Frame& frame : stream.frames)
    sums.held_stream_bytes +=
        car_keeps_count(convoy, stream.sender, frame.capture()) ? 0 : frame.bytes_sent();
  for (const Viewing& viewing : stream.viewings) {
    for (const Frame& frame : viewing.frames) {
      if (car_keeps_count(convoy, viewing.receiver, frame.capture())) continue;
      const FrameAtReceiver& delivery = frame.delivery(viewing.receiver);
      ++sums.held_due;
      sums.held_shown += delivery.shown != kNever ? 1 : 0;
      sums.held_rescued += delivery.shown != kNever && delivery.decodable_direct > frame.deadline() ? 1 : 0;
    }
  }
}

}  // namespace

void add_ledger_video(const Convoy& convoy, Findings& findings) {
  for (const LedgerVideo& video : convoy.all<LedgerVideo>()) {
    ++findings.ledger.video_answers;
    findings.ledger.frames_due += video.due;
    findings.ledger.frames_shown += video.shown;
    findings.ledger.frames_rescued += video.rescued;
    findings.ledger.stream_bytes += video.stream_bytes;
  }
  add_held_video(convoy, findings.ledger);
  findings.ledger.frames_asked_in_vain += frames_asked_in_vain(convoy);
  // No frame is sent until a receiver joins, and none can join while the sender's offers are lost, or
  // while it waits for a place on the channel. Nor can a stream begin with a frame that is late once it is
  // encoded. And on a bad link a receiver may be let in long after others. It must count all those frames,
  // but for the ones of which no offer told it.
  const bool too_slow = convoy.group().capture_time + convoy.group().encode_time > kFrameDeadline;
  for (const Stream& stream : convoy.streams()) {
    add_forgotten_video(convoy, stream, findings.ledger);
    for (const Viewing& viewing : stream.viewings) {
      // No receiver is told of a picture that an encoder skips to keep a thin stream's rate.
      findings.ledger.skips_untold += std::ranges::count_if(convoy.all<Skipped>(), [&](const Skipped& each) {
        return !each.asked && each.car == stream.sender &&
               std::ranges::binary_search(viewing.skipped, each.at);
      });
      findings.ledger.joins_under_way += &viewing.frames.front() != &stream.frames.front() ? 1 : 0;
      const Instant let_in = std::min(viewing.first_shown, first_feedback(convoy, viewing));
      const std::vector<const DirectMessage*> offers = offers_heard(convoy, viewing);
      const Instant asked = running_from(convoy, viewing.receiver, viewing.from);
      findings.ledger.frames_due_unheard_of += std::ranges::count_if(viewing.frames, [&](const Frame& frame) {
        if (asked >= viewing.closed) return true;  // its car was paused throughout, and never asked
        if (is_before_an_offer(frame, asked, offers)) return false;
        const bool before = stream.first_sent == nullptr || frame.capture() < stream.first_capture();
        return (before && too_slow) ||
               ((before || frame.capture() < let_in) && !link_good(convoy, frame, viewing.receiver));
      });
    }
  }
}

void conclude_ledger_video(const RunInfo& run, Findings& findings) {
  GroupSums meter;
  for (const auto& [number, group] : findings.groups) merge(meter, group);
  const LedgerSums& ledger = findings.ledger;
  const auto compare = [&](const char* what, uint64_t reported, uint64_t metered, double slack_share,
                           double unit, uint64_t unknowable, uint64_t unmetered = 0) {
    const double slack = slack_share * static_cast<double>(metered) +
                         unit * kFramesSlack * static_cast<double>(run.convoys.size());
    const double excess = static_cast<double>(reported) - static_cast<double>(metered);
    if (excess > slack + static_cast<double>(unmetered) || -excess > slack + static_cast<double>(unknowable))
      findings.violate(kVideoFigures, Instant{run.duration},
                       fmt::format("the ledger has {} {}, and the meter {}", reported, what, metered));
  };
  if (!run.repair || ledger.video_answers == 0) return;
  // A burst can hide the whole start or end of a stream from a receiver. One that joins a stream under way
  // counts from the sender's newest frame, and the meter from the next that is captured.
  compare("frames due", ledger.frames_due, meter.frames.due - ledger.skips_untold, kVideoSlackShare, 1,
          meter.frames.due_in_burst + ledger.frames_due_unheard_of + ledger.held_due,
          ledger.joins_under_way + ledger.frames_asked_in_vain);
  compare("frames shown", ledger.frames_shown, meter.frames.shown, kVideoSlackShare, 1, ledger.held_shown,
          ledger.joins_under_way);
  compare("frames rescued", ledger.frames_rescued, meter.frames.rescued, kRescuedSlackShare, 1,
          ledger.held_rescued);
  compare("stream bytes", ledger.stream_bytes, meter.cellular.stream_bytes, kVideoSlackShare,
          run.groups.front().frame_bytes(), ledger.held_stream_bytes);
}

}  // namespace sidelink::lab::check
