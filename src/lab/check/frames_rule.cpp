// Promise 1: what the displays showed, and when they blanked.
#include <fmt/core.h>

#include <algorithm>

#include "lab/check/rules.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

constexpr Duration kWakeWithin = 2ms;  // of a process that was not running

// The times of one kind of event at one display, in order.
class Moments {
 public:
  void add(Instant at) { moments_.push_back(at); }

  Instant first_from(Instant at) const {
    const auto found = std::ranges::lower_bound(moments_, at);
    return found == moments_.end() ? kNever : *found;
  }

 private:
  std::vector<Instant> moments_;
};

struct Display {
  std::vector<const Shown*> shown;
  Moments blanked;
  Moments closed;
};

// Cars that trust a shared clock may be late by the radio's least delay, once that clock is wrong at either.
bool is_misled_by_clock(const Convoy& convoy, const Shown& shown, const Frame& frame) {
  const auto has_moved = [&](const CarFault& fault) {
    return fault.trouble == CarTrouble::kClockStep && fault.at <= shown.at &&
           (fault.car == shown.car || fault.car == shown.sender);
  };
  return convoy.group().shared_clock && shown.at <= frame.deadline() + least_delay(convoy) &&
         (convoy.group().clocks_off || std::ranges::any_of(convoy.all<CarFault>(), has_moved));
}

void check_each_frame(const Convoy& convoy, const Display& display, Findings& findings) {
  const Frame* newest = nullptr;
  for (const Shown* shown : display.shown) {
    const auto violate = [&](const Rule& rule, const std::string& how) {
      findings.violate(rule, shown->at,
                       fmt::format("{} showed frame {}{}", convoy.name_of(shown->car), shown->number, how));
    };
    const Frame* frame = convoy.find_frame(shown->sender, shown->number, shown->at);
    if (frame == nullptr) {
      violate(kNeverCaptured, ", which had not been captured");
      continue;
    }
    const FrameAtReceiver& delivery = frame->delivery(shown->car);
    if (shown->hash != frame->captured->hash) violate(kAltered, ", and it differs from what was sent");
    if (shown->at > frame->deadline() && !is_misled_by_clock(convoy, *shown, *frame))
      violate(kStale, fmt::format(" {:.3f} ms after its capture", to_ms(shown->at - frame->capture())));
    if (delivery.decodable > shown->at)
      violate(kUndecodable,
              delivery.whole > shown->at ? " before it had all arrived" : " without its references");
    if (frame == newest || delivery.shown < shown->at) {
      violate(kShownTwice, " again");
    } else if (newest != nullptr && frame->capture() < newest->capture()) {
      violate(kOutOfOrder, fmt::format(" after frame {}", newest->captured->number));
    } else {
      newest = frame;
    }
  }
}

// A process that is not running cannot blank its display, so it has until it runs again.
Instant blank_due(const Convoy& convoy, const Shown& shown) {
  Instant due = shown.at + kBlankAfter;
  for (const CarFault& fault : convoy.all<CarFault>()) {
    if (fault.at > due) break;
    if (fault.car != shown.car || !halts(fault)) continue;
    if (fault.trouble == CarTrouble::kKilled && fault.at >= shown.at) return kNever;
    due = fault.until == kNever ? kNever : std::max(due, fault.until + kWakeWithin);
  }
  return due;
}

void check_blanking(const Convoy& convoy, const Display& display, Findings& findings) {
  for (size_t i = 0; i < display.shown.size(); ++i) {
    const Shown& shown = *display.shown[i];
    Instant replaced = i + 1 < display.shown.size() ? display.shown[i + 1]->at : kNever;
    if (replaced <= shown.at + kBlankAfter) continue;
    // A frame that was on its way may be shown just after the viewer has asked to stop.
    replaced = std::min({replaced, display.blanked.first_from(shown.at + 1us),
                         display.closed.first_from(shown.at - kFrameDeadline)});
    if (replaced <= blank_due(convoy, shown)) continue;
    findings.violate(
        kNotBlanked, shown.at + kBlankAfter,
        fmt::format(
            "{} kept frame {} on its display {}", convoy.name_of(shown.car), shown.number,
            replaced == kNever ? "to the end" : fmt::format("for {:.1f} ms", to_ms(replaced - shown.at))));
  }
}

}  // namespace

void check_frames(const Convoy& convoy, Findings& findings) {
  std::map<std::pair<CarId, CarId>, Display> displays;
  for (const Shown& shown : convoy.all<Shown>()) displays[{shown.car, shown.sender}].shown.push_back(&shown);
  for (const Blanked& blanked : convoy.all<Blanked>())
    displays[{blanked.car, blanked.sender}].blanked.add(blanked.at);
  for (const Watching& watching : convoy.all<Watching>())
    if (!watching.wanted) displays[{watching.car, watching.sender}].closed.add(watching.at);
  for (const auto& [cars, display] : displays) {
    check_each_frame(convoy, display, findings);
    check_blanking(convoy, display, findings);
  }
}

}  // namespace sidelink::lab::check
