#include "lab/sim/healed.h"

#include <set>

#include "lab/check/repair_path.h"
#include "lab/check/thin_rule.h"
#include "lab/sim/random_scenario.h"
#include "lab/world/interfaces.h"

namespace sidelink::lab::sim {
namespace {

using check::MeteredDatagram;

// The first part of the healed time is allowed for recovery, and only the rest is judged.
constexpr Duration kRecoveryTime = 2500ms;

constexpr Duration kComfortablyEarly = 10ms;
constexpr size_t kWholeFramesMin = 20;
constexpr size_t kGrazedFramesMin = 15;  // with this many frames just short of whole, some repair is due
constexpr double kQuickLegMsMax = 20;

// One receiver that watched one stream through all of the judged time.
class HealedViewing {
 public:
  HealedViewing(const check::Convoy& convoy, const check::Viewing& viewing, Instant from,
                Duration repair_time)
      : convoy_(convoy), viewing_(viewing), from_(from) {
    const Duration margin = check::time_to_show(convoy, viewing) + check::kOwnRadioDoubtMax;
    std::set<const check::Frame*> showable;
    for (const check::Frame& frame : viewing.frames) {
      if (frame.capture() < from) continue;
      const check::FrameAtReceiver& delivery = frame.delivery(viewing.receiver);
      in_burst_ = in_burst_ || delivery.in_burst();
      const bool lacks_reference =
          frame.reference != nullptr && frame.reference->delivery(viewing.receiver).shown == kNever;
      // A reference that came too close to its own deadline may rightly have been withheld.
      const bool decodable = !lacks_reference || showable.contains(frame.reference);
      if (decodable && delivery.whole_direct <= frame.deadline() - margin) showable.insert(&frame);
      if (decodable && delivery.whole_direct <= frame.deadline() - kComfortablyEarly) {
        ++whole_;
        shown_ += delivery.shown == kNever ? 0 : 1;
      } else if (!lacks_reference && delivery.reception != nullptr &&
                 delivery.missing_at(frame.deadline()).size() <= 2 && delivery.whole_direct == kNever) {
        // A frame that has waited long for its turn on a shared channel, or for a slow encoder, leaves no
        // time for a repair.
        const Instant seen = check::rest_arrived(convoy, frame, viewing.receiver);
        const bool waited = convoy.channel().is_shared() || seen > delivery.reception->prompt_by;
        const bool late = waited && seen + repair_time > frame.deadline();
        grazed_ += late ? 0 : 1;
      }
    }
  }

  // What is wrong, or nothing.
  const char* stall(bool repairs_are_quick) const {
    if (whole_ >= kWholeFramesMin && shown_ < whole_ / 2)
      return "shows under half of the frames that arrive whole";
    if (check::says_thin(convoy_, *viewing_.stream)) return nullptr;  // it may send nothing over cellular
    if (was_barred(viewing_.receiver) || was_barred(viewing_.stream->sender)) return nullptr;
    if (viewing_.first_shown > from_) return nullptr;  // a burst may have kept it from joining
    const auto acknowledges = [](const MeteredDatagram& datagram) { return datagram.report.has_value(); };
    if (!heard(viewing_.stream->sender, acknowledges)) return "its sender gets no ledger acknowledgement";
    // In a burst the receiver may rightly have run out of credit.
    if (in_burst_) return nullptr;
    if (!heard(viewing_.receiver, acknowledges)) return "gets no ledger acknowledgement";
    if (!heard(viewing_.receiver, [&](const auto& datagram) {
          return ours(datagram) && datagram.kind == check::CellularKind::kNotice;
        }))
      return "hears nothing of its sender over cellular";
    if (repairs_are_quick && grazed_ >= kGrazedFramesMin &&
        !any([&](const auto& datagram) { return ours(datagram) && check::is_repair(datagram); }))
      return "loses packets, and its stream gets no repair";
    return nullptr;
  }

 private:
  bool was_barred(CarId car) const {
    return std::ranges::any_of(check::bars_of(convoy_, car), [&](const check::Barred& span) {
      return span.from < viewing_.until && span.until > from_ - kRecoveryTime;
    });
  }

  // In a chain a car's heartbeats serve all its streams, so the whole convoy's datagrams count.
  bool any(const auto& matches) const {
    return std::ranges::any_of(convoy_.all<MeteredDatagram>(), [&](const MeteredDatagram& datagram) {
      return datagram.at >= from_ && datagram.at <= viewing_.until && matches(datagram);
    });
  }

  bool ours(const MeteredDatagram& datagram) const {
    return datagram.stream == viewing_.frames.back().sent->stream;
  }

  bool heard(CarId car, const auto& matches) const {
    return any([&](const MeteredDatagram& datagram) {
      return datagram.car == car && datagram.direction == check::Direction::kDown && matches(datagram);
    });
  }

  const check::Convoy& convoy_;
  const check::Viewing& viewing_;
  Instant from_;
  size_t whole_ = 0;
  size_t shown_ = 0;
  size_t grazed_ = 0;
  bool in_burst_ = false;
};

}  // namespace

std::vector<std::string> find_stalls(const Scenario& scenario, const check::Convoy& convoy) {
  const Instant end = recorded(scenario.duration());
  const Instant from = end - kHealedTime + kRecoveryTime;

  std::vector<std::string> stalls;
  const Range legs_ms = scenario.groups[convoy.info().group].cellular.leg_delay_ms;
  const bool quick = legs_ms.high <= kQuickLegMsMax;
  for (const check::Stream& stream : convoy.streams()) {
    for (const check::Viewing& viewing : stream.viewings) {
      if (viewing.from > from || std::min(viewing.until, stream.last_capture()) < end - kCaptureGapMax)
        continue;
      if (const char* stall =
              HealedViewing(convoy, viewing, from, check::kAskWithin + from_ms(2 * legs_ms.mean()))
                  .stall(quick))
        stalls.push_back(fmt::format("healed: {} {}", convoy.name_of(viewing.receiver), stall));
    }
  }
  return stalls;
}

}  // namespace sidelink::lab::sim
