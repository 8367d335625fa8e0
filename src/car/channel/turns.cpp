#include "car/channel/turns.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/frame.h"
#include "base/random.h"

namespace sidelink::car {
namespace {

// Cars see each other's instants with an error, so two frames that are ready this close together keep the
// order that they have. Two turns that begin this close together are colliding, and the streams' names part
// them.
constexpr Duration kSameReady = 2ms;
constexpr Duration kSameStart = 500us;

// After each turn there is room for its receivers' requests, and for what could not be foreseen.
constexpr Duration kGuardMax = 1200us;
constexpr double kGuardsShare = 0.6;  // of the channel's time

constexpr Duration kShortDatagram = 300us;

// A triggered camera moves only while a neighbour's turn is nearer than kClearance. It goes a part of the way
// at each picture, so that neighbours which move too can follow it.
constexpr Duration kClearance = 3ms;
constexpr Duration kShiftMax = 200us;
constexpr Duration kShiftMin = 60us;
constexpr int kShiftSteps = 8;

// Cameras that are this close may each see the other on the same side, so they draw lots for which way to go.
constexpr Duration kInStep = 700us;
constexpr Duration kLotKeptFor = 300ms;

// A turn ahead that is only just beginning has been heard within this time.
constexpr Duration kArrivalSlack = 2500us;

using Spans = absl::InlinedVector<Gap, 48>;

// Visits a stream's known turn, and those expected of it, as far as they touch the span.
template <typename Visit>
void for_each_turn(const Turn& known, Duration period, Gap span, Visit visit) {
  if (known.end > span.from) visit(known, true);
  for (int64_t count = std::max<int64_t>(1, (span.from - known.end) / period);
       known.start + count * period < span.until; ++count) {
    if (const Turn turn = known.after(count * period); turn.end > span.from) visit(turn, false);
  }
}

bool is_ahead(const Turn& turn, StreamId stream, const WaitingFrame& frame) {
  if (std::chrono::abs(turn.ready - frame.ready) > kSameReady) return turn.ready < frame.ready;
  const Instant own_start = frame.ready + (frame.last.start - frame.last.ready);
  if (std::chrono::abs(turn.start - own_start) > kSameStart) return turn.start < own_start;
  return stream < frame.stream;
}

// The turns that have begun, and those expected ahead of the frame's, each with its guard.
Spans spans_ahead(const WaitingFrame& frame, std::span<const Neighbour> neighbours, Duration guard,
                  Instant now) {
  Spans taken;
  for (const Neighbour& each : neighbours) {
    if (!each.is_foreseen(now)) continue;
    for_each_turn(each.turn, each.need.period, {now - guard, frame.latest + frame.length},
                  [&](const Turn& turn, bool begun) {
                    if (begun || is_ahead(turn, each.stream, frame))
                      taken.push_back({turn.start, turn.end + guard});
                  });
  }
  return taken;
}

Duration overlap(const Spans& taken, Instant start, Duration length) {
  Duration sum{};
  for (const Gap& span : taken)
    sum += std::max(0us, std::min(span.until, start + length) - std::max(span.from, start));
  return sum;
}

}  // namespace

Instant choose_start(const WaitingFrame& frame, std::span<const Neighbour> neighbours, Instant now) {
  const auto streams =
      1 + std::ranges::count_if(neighbours, [&](const Neighbour& each) { return each.on_air(now); });
  const Duration guard =
      std::min(kGuardMax, std::chrono::round<Duration>(frame.period * kGuardsShare) / streams);
  Spans taken = spans_ahead(frame, neighbours, guard, now);
  std::ranges::sort(taken, {}, &Gap::until);
  Instant best = now;
  Duration least = overlap(taken, now, frame.length);
  for (const Gap& span : taken) {
    if (least == 0us || span.until > frame.latest) break;
    if (const Duration met = overlap(taken, span.until, frame.length); met < least) {
      best = span.until;
      least = met;
    }
  }
  return best;
}

Instant end_if_held_up(StreamId stream, std::span<const Neighbour> neighbours, Instant now) {
  const auto own = std::ranges::find(neighbours, stream, &Neighbour::stream);
  if (own == neighbours.end()) return kLongAgo;
  const Instant ready = own->turn.ready + own->need.period;
  if (now - ready > kFrameDeadline) return kLongAgo;
  Instant free = kLongAgo;
  for (const Neighbour& each : neighbours) {
    if (each.stream != stream && each.turn.ready < ready + kSameReady) free = std::max(free, each.turn.end);
  }
  return free + kGuardMax + own->turn.length + kArrivalSlack;
}

Duration shift_to_clear(std::span<const Neighbour> neighbours, StreamId stream, const Turn& own,
                        Duration period, Instant now) {
  if (now - own.end > kCaptureGapMax) return 0us;
  Duration before = kClearance;
  Duration after = kClearance;
  bool in_step = false;
  for (const Neighbour& each : neighbours) {
    if (!each.is_foreseen(now)) continue;
    // Unless one frame rate is a multiple of the other, its turns slide past ours whatever we do.
    const Duration cycle = std::min(period, each.need.period);
    if ((std::max(period, each.need.period) + cycle / 50) % cycle > cycle / 25) continue;
    const Duration ahead = ((each.turn.ready - own.ready) % cycle + cycle) % cycle;
    in_step = in_step || std::min(ahead, cycle - ahead) < kInStep;
    after = std::min(after, ahead - own.length);
    before = std::min(before, cycle - ahead - each.turn.length);
  }
  if (in_step) {
    const auto round = static_cast<uint64_t>(own.ready.time_since_epoch() / kLotKeptFor);
    return mix(raw(stream) + round) % 2 == 0 ? kShiftMax : -kShiftMax;
  }
  const Duration shift = (after - before) / 2 / kShiftSteps;
  return std::chrono::abs(shift) < kShiftMin ? 0us : std::clamp(shift, -kShiftMax, kShiftMax);
}

Gap find_gap(std::span<const Neighbour> neighbours, const Turn& own, Duration own_period, Instant now,
             Instant latest) {
  Spans taken;
  const Gap searched{now, latest + kGuardMax};
  const auto take = [&](const Turn& turn, bool /*begun*/) {
    taken.push_back({turn.start - kShortDatagram, turn.end});
  };
  if (now - own.end < kCaptureGapMax) for_each_turn(own, own_period, searched, take);
  for (const Neighbour& each : neighbours) {
    if (each.is_foreseen(now)) for_each_turn(each.turn, each.need.period, searched, take);
  }
  std::ranges::sort(taken, {}, &Gap::from);
  Gap gap{now, searched.until};
  for (const Gap& span : taken) {
    if (span.from > gap.from) {
      gap.until = span.from;
      break;
    }
    gap.from = std::max(gap.from, span.until);
  }
  return gap.from < latest ? gap : Gap{latest, latest};
}

}  // namespace sidelink::car
