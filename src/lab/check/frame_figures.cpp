// What the viewers got: frames shown, rescued and missed, their ages, and frozen time.
#include <algorithm>

#include "lab/check/figures.h"

namespace sidelink::lab::check {
namespace {

constexpr Duration kFrozenAfter = 500ms;
constexpr Duration kSmoothGapMax = 183ms;  // a frame's time at 30 a second, and 150 ms: WebRTC's freeze
constexpr Duration kSmoothSpan = 10s;

const char* size_of_loss(const Frame& frame, const FrameAtReceiver& delivery) {
  const size_t lost = delivery.missing_at(frame.deadline()).size();
  if (frame.sent == nullptr || lost == frame.sent->packets) return "all";
  return lost == 0 ? "0" : lost == 1 ? "1" : lost == 2 ? "2" : lost <= 5 ? "3_to_5" : "6_or_more";
}

void count_shown(const Frame& frame, const FrameAtReceiver& delivery, FrameSums& figures,
                 SumsBySecond& timeline) {
  ++figures.shown;
  figures.reduced += frame.narrowed != nullptr ? 1 : 0;
  figures.view_parts += frame.narrowed != nullptr ? frame.narrowed->view : record::Narrowed::kWhole;
  figures.ages.add(delivery.shown - frame.capture());
  // An encoder that follows acknowledgements would have chosen another reference, so only a chained source's
  // frames owe anything to the repair of an earlier one.
  const Instant unrepaired = frame.stream->chained ? delivery.decodable_direct : delivery.whole_direct;
  if (unrepaired > frame.deadline()) {
    ++figures.rescued;
    ++timeline.rescued[second_of(frame.capture())];
  } else if (delivery.whole_first_sent > frame.deadline()) {
    ++figures.resent;
  }
}

void measure_waits(const Convoy& convoy, const Viewing& viewing, FrameSums& figures) {
  Instant last_shown = viewing.from;
  std::set<int64_t> spoilt_spans;
  const auto span_of = [&](Instant at) { return (at - viewing.from) / kSmoothSpan; };
  const auto end_gap = [&](Instant at) {
    if (at - last_shown > kFrozenAfter) figures.frozen_us += (at - last_shown).count();
    if (at - last_shown > kSmoothGapMax)
      for (int64_t span = span_of(last_shown); span <= span_of(at - 1us); ++span) spoilt_spans.insert(span);
    last_shown = std::max(last_shown, at);
  };
  bool burst_before_first = false;
  for (const Frame& frame : viewing.frames) {
    const FrameAtReceiver& delivery = frame.delivery(viewing.receiver);
    if (delivery.shown != kNever) end_gap(std::min(delivery.shown, viewing.until));
    burst_before_first |= frame.capture() < viewing.first_shown && delivery.in_burst();
  }
  end_gap(viewing.until);
  const Duration watched = viewing.until - viewing.from;
  Duration smooth = watched;
  for (const int64_t span : spoilt_spans) smooth -= std::min(kSmoothSpan, watched - span * kSmoothSpan);
  figures.viewing_us += watched.count();
  figures.smooth_us += smooth.count();

  // A receiver that never got a frame waited at least as long as it watched.
  const Duration wait = (viewing.first_shown == kNever ? viewing.until : viewing.first_shown) - viewing.from;
  figures.first.add(wait);
  if (convoy.info().urgent) figures.first_urgent.add(wait);
  ++figures.viewings;
  figures.viewings_without_a_frame += viewing.first_shown == kNever ? 1 : 0;
  if (!burst_before_first) figures.first_outside_bursts.add(wait);
}

// A display that has had no frame yet has no view either, once it has waited as long as it would keep one.
void measure_blanks(const Convoy& convoy, const Viewing& viewing, FrameSums& figures) {
  std::set<Instant> blanks;
  if (viewing.first_shown > viewing.from + kBlankAfter) blanks.insert(viewing.from + kBlankAfter);
  for (const record::Blanked& blanked : convoy.all<record::Blanked>())
    if (blanked.car == viewing.receiver && blanked.sender == viewing.stream->sender)
      blanks.insert(blanked.at);
  auto frame = viewing.frames.begin();
  Instant counted = viewing.from;
  for (const Instant at : blanks) {
    if (at < counted || at >= viewing.until) continue;
    frame = std::find_if(frame, viewing.frames.end(), [&](const Frame& each) {
      const Instant shown = each.delivery(viewing.receiver).shown;
      return shown != kNever && shown >= at;
    });
    counted = frame == viewing.frames.end()
                  ? viewing.until
                  : std::min(frame->delivery(viewing.receiver).shown, viewing.until);
    figures.blank_us += (counted - at).count();
  }
}

}  // namespace

void measure_frames(const Convoy& convoy, Findings& findings) {
  FrameSums& figures = findings.groups[convoy.info().group].frames;
  std::map<CarId, ReceiverCount> receivers;
  for (const Stream& stream : convoy.streams()) {
    for (const Viewing& viewing : stream.viewings) {
      measure_waits(convoy, viewing, figures);
      measure_blanks(convoy, viewing, figures);
      ReceiverCount& receiver = receivers[viewing.receiver];
      const size_t skipped = viewing.skipped.size();
      for (const Instant at : viewing.skipped) {
        ++findings.timeline.due[second_of(at)];
        ++findings.timeline.missed[second_of(at)];
      }
      figures.skipped += skipped;
      receiver.due += viewing.frames.size() + skipped;
      receiver.missed += skipped;
      figures.due += viewing.frames.size() + skipped;
      if (skipped > 0) figures.causes_outside_bursts[kSkipped] += skipped;
      for (const Frame& frame : viewing.frames) {
        const FrameAtReceiver& delivery = frame.delivery(viewing.receiver);
        ++findings.timeline.due[second_of(frame.capture())];
        figures.due_in_burst += delivery.in_burst() ? 1 : 0;
        if (delivery.shown != kNever) {
          count_shown(frame, delivery, figures, findings.timeline);
          continue;
        }
        ++receiver.missed;
        ++findings.timeline.missed[second_of(frame.capture())];
        Counts& causes = delivery.in_burst() ? figures.causes_in_burst : figures.causes_outside_bursts;
        ++causes[cause_of_miss(convoy, viewing, frame)];
        ++figures.missed_by_packets_lost[size_of_loss(frame, delivery)];
      }
    }
  }
  for (const auto& [car, count] : receivers) figures.receivers.push_back(count);
}

}  // namespace sidelink::lab::check
