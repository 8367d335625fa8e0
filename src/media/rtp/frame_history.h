// Says whether a sender report tells the present. One that only repeats a frame's timestamp tells when that
// frame was sent, and so would excuse any lag. That no such frame has come proves nothing, since it may have
// been lost, or may still wait to be read. The proof is a timestamp that lies between those of two frames in
// a row.
#pragma once

#include <deque>

#include "media/rtp/rtp.h"

namespace sidelink::media {

class FrameHistory {
 public:
  enum class Place : uint8_t {
    kAhead,    // of every frame so far
    kBetween,  // two frames in a row
    kOnAFrame,
    kInAGap  // where a frame may be missing
  };

  // `in_a_row` says that no frame can be missing before it.
  void add(uint32_t timestamp, bool in_a_row) {
    if (frames_.size() == kFramesMax) frames_.pop_back();
    frames_.push_front({timestamp, in_a_row});
  }

  uint32_t newest() const { return frames_.empty() ? 0 : frames_.front().timestamp; }

  Place place_of(uint32_t timestamp, RtpClock clock) const {
    Place place = Place::kAhead;
    for (const Frame& frame : frames_) {
      if (timestamp == frame.timestamp) return Place::kOnAFrame;
      if (clock.between(frame.timestamp, timestamp) > 0us) return place;
      place = frame.in_a_row ? Place::kBetween : Place::kInAGap;
    }
    return Place::kInAGap;
  }

 private:
  static constexpr size_t kFramesMax = 256;

  struct Frame {
    uint32_t timestamp = 0;
    bool in_a_row = false;
  };
  std::deque<Frame> frames_;  // the newest first
};

}  // namespace sidelink::media
