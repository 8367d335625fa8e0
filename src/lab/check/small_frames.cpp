// What small frames cost: how many were shown, whether any trouble called for them, and for how long one
// receiver's trouble softened another's picture.
#include <algorithm>
#include <cmath>

#include "lab/check/figures.h"

namespace sidelink::lab::check {
namespace {

// A sender learns late that trouble has ended, so it counts for this much longer.
constexpr Duration kTroubleLasts = 1s;

// A receiver is in trouble if it loses one in this many of a frame's packets, which is more than a usual fade
// takes.
constexpr size_t kTroubleLosesOneIn = 4;

// Lasting misses call for frames of a share s of the usual size only while a receiver has lately missed more
// than this share of its frames outside bursts, divided by the root of s. The product aims at 4%.
constexpr double kLastingMissedShare = 0.015;
constexpr Duration kLately = 10s;

constexpr Duration kRadioQueueTrouble = 1ms;  // a radio that keeps up is idle at the next capture
constexpr Duration kStretchBreak = 500ms;     // a shorter return to full size does not end a stretch
constexpr Duration kMinute = 60s;

bool is_small(const Convoy& convoy, const Frame& frame) {
  return frame.shrunk() && frame.captured->bytes < convoy.group().frame_bytes() / 2;
}

bool in_trouble(const Convoy& convoy, const Frame& frame, CarId receiver) {
  if (frame.sent == nullptr) return false;
  if (convoy.channel().has_company(frame.stream->sender, frame.capture())) return true;
  const FrameAtReceiver& delivery = frame.delivery(receiver);
  return delivery.in_burst() || (frame.asked != nullptr && frame.asked->radio_queue >= kRadioQueueTrouble) ||
         delivery.missing_at(frame.deadline()).size() * kTroubleLosesOneIn >= frame.sent->packets ||
         convoy.halt_of(receiver, frame.capture(), frame.deadline()) != nullptr;
}

// Takes all of one receiver's frames, in order. Only a miss that lacked a packet counts, since no other is
// made rarer by a smaller frame.
class LastingMisses {
 public:
  void add(const Frame& frame, CarId receiver) {
    const FrameAtReceiver& delivery = frame.delivery(receiver);
    if (delivery.reception == nullptr || delivery.in_burst()) return;
    const bool missed = delivery.shown == kNever && delivery.whole_direct > frame.deadline();
    frames_.emplace_back(frame.capture(), missed);
    missed_ += missed ? 1 : 0;
    for (; frames_.front().first < frame.capture() - kLately; frames_.pop_front())
      missed_ -= frames_.front().second ? 1 : 0;
  }

  bool call_for(double size_share) const {
    return missed_ * std::sqrt(size_share) > kLastingMissedShare * static_cast<double>(frames_.size());
  }

 private:
  std::deque<std::pair<Instant, bool>> frames_;
  double missed_ = 0;
};

// Takes a receiver's softened frames, in order.
class Softening {
 public:
  Softening(Duration interval, FrameSums& figures) : interval_(interval), figures_(figures) {}

  void add(Instant at) {
    if (minute_.empty() || at - minute_.back() > kStretchBreak) stretch_from_ = at;
    minute_.push_back(at);
    while (minute_.front() <= at - kMinute) minute_.pop_front();
    figures_.softened_s.raise(to_seconds(at - stretch_from_ + interval_));
    figures_.softened_share.raise(static_cast<double>(minute_.size()) * to_seconds(interval_) /
                                  to_seconds(kMinute));
  }

 private:
  Duration interval_;
  FrameSums& figures_;
  Instant stretch_from_;
  std::deque<Instant> minute_;
};

void measure_stream(const Convoy& convoy, const Stream& stream, FrameSums& figures) {
  std::map<CarId, Instant> troubled;  // when each receiver last was
  std::map<CarId, Softening> softenings;
  std::map<CarId, LastingMisses> misses;
  for (const Frame& frame : stream.frames) {
    bool any_trouble = false;
    for (const Viewing& viewing : stream.viewings) {
      // A sender may not yet know that a receiver has gone.
      if (frame.capture() < viewing.from || frame.capture() > viewing.until + kTroubleLasts) continue;
      Instant& last = troubled.try_emplace(viewing.receiver, kLongAgo).first->second;
      if (frame.capture() > viewing.until || in_trouble(convoy, frame, viewing.receiver))
        last = frame.capture();
      LastingMisses& lasting = misses[viewing.receiver];
      const bool own_trouble = frame.capture() - kTroubleLasts <= last ||
                               lasting.call_for(frame.captured->bytes / convoy.group().frame_bytes());
      lasting.add(frame, viewing.receiver);
      any_trouble = any_trouble || own_trouble;
      if (!is_small(convoy, frame) || frame.capture() > viewing.until) continue;
      if (frame.delivery(viewing.receiver).shown != kNever) ++figures.small;
      if (own_trouble) continue;
      softenings.try_emplace(viewing.receiver, from_seconds(1 / convoy.group().fps), figures)
          .first->second.add(frame.capture());
    }
    if (frame.shrunk() && frame.sent != nullptr && !any_trouble) ++figures.shrunk_without_trouble;
  }
}

}  // namespace

void measure_small_frames(const Convoy& convoy, Findings& findings) {
  for (const Stream& stream : convoy.streams())
    if (std::ranges::any_of(stream.frames, &Frame::shrunk))
      measure_stream(convoy, stream, findings.groups[convoy.info().group].frames);
}

}  // namespace sidelink::lab::check
