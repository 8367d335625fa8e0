// Promise 2's last clause: when no repair over a path could have been in time for a second, repairs over it
// stop by then or after five frames, whichever comes later. That they resume is part of promise 5's rescues.
#include <fmt/core.h>

#include <algorithm>

#include "lab/check/rules.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

constexpr Duration kNoticeWithin = 1s;
constexpr size_t kLateFramesMax = 5;

// One car's least delays, which are the scenario's least wherever nothing is on record.
class Leg {
 public:
  Leg(const Convoy& convoy, CarId car) : least_(convoy.group().leg_delay_min) {
    for (const LegDelays& slot : convoy.all<LegDelays>())
      if (slot.car == car) slots_[slot.at] = &slot;
  }

  Duration least(Duration LegDelays::*way, Instant slot) const {
    const auto found = slots_.find(slot);
    return found == slots_.end() ? least_ : found->second->*way;
  }

 private:
  Duration least_;
  std::map<Instant, const LegDelays*> slots_;
};

// The most of a frame's time that can be left when a request for it reaches the sender: a packet must be
// overdue, and the request must come back.
Duration time_for_repair(const Convoy& convoy, const Stream& stream) {
  Duration encoding = kFrameDeadline;
  for (const Frame& frame : stream.frames)
    if (frame.sent != nullptr) encoding = std::min(encoding, frame.sent->at - frame.capture());
  Duration direct = kFrameDeadline;
  for (const DirectTotals& totals : convoy.all<DirectTotals>()) direct = std::min(direct, totals.delay_min);
  return kFrameDeadline - encoding - (direct < kFrameDeadline ? 2 * direct : 0us);
}

// The first grant of each frame that was repaired to the receiver, in order.
std::vector<Instant> find_grants(const Viewing& viewing) {
  std::vector<Instant> grants;
  for (const Frame& frame : viewing.frames) {
    Instant first = kNever;
    for (const auto& [packet, story] : frame.delivery(viewing.receiver).stories)
      if (!story.grants.empty()) first = std::min(first, story.grants.front()->at);
    if (first != kNever) grants.push_back(first);
  }
  std::ranges::sort(grants);
  return grants;
}

void check_viewing(const Convoy& convoy, const Viewing& viewing, Duration time, Findings& findings) {
  const Leg sender(convoy, viewing.stream->sender);
  const Leg receiver(convoy, viewing.receiver);
  const std::vector<Instant> grants = find_grants(viewing);
  auto grant = grants.begin();
  Instant hopeless_from = kNever;
  size_t frames = 0;
  for (Instant slot{viewing.from.time_since_epoch() / kLegSlot * kLegSlot}; grant != grants.end();
       slot += kLegSlot) {
    // What goes up at the end of one slot comes down in the next.
    const Duration down =
        std::min(receiver.least(&LegDelays::down, slot), receiver.least(&LegDelays::down, slot + kLegSlot));
    if (sender.least(&LegDelays::up, slot) + down <= time) {
      hopeless_from = kNever;
    } else if (hopeless_from == kNever) {
      hopeless_from = slot;
      frames = 0;
    }
    for (; grant != grants.end() && *grant < slot + kLegSlot; ++grant)
      if (hopeless_from != kNever && ++frames > kLateFramesMax && *grant > hopeless_from + kNoticeWithin)
        findings.violate(
            kHopeless, *grant,
            fmt::format("{} was granted repairs for {} frames since {:.3f} s, when none could be in time",
                        convoy.name_of(viewing.receiver), frames, seconds_at(hopeless_from)));
  }
}

}  // namespace

void check_hopeless(const Convoy& convoy, Findings& findings) {
  for (const Stream& stream : convoy.streams()) {
    const Duration time = time_for_repair(convoy, stream);
    for (const Viewing& viewing : stream.viewings) check_viewing(convoy, viewing, time, findings);
  }
}

}  // namespace sidelink::lab::check
