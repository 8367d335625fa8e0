// Which frames a receiver can be presumed to have, if it has promised to complain of any that it lacks.
//
// Among other streams an acknowledgement costs nearly half the airtime of a small frame, and collides as
// often. So a receiver there speaks only when a frame fails. If that complaint is lost, the next frame is of
// no use to it, and a key frame follows.
#pragma once

#include <deque>

#include "wire/direct.h"

namespace sidelink::car {

class Presumption {
 public:
  void note_frame(const SourceFrame& frame, Instant now) {
    if (frames_.size() == kFramesKept) frames_.pop_front();
    frames_.push_back({frame.number, frame.reference, now});
  }

  // Adds to `decoded`, in which bit i stands for the newest frame less i. The receiver's last word came at
  // `heard`, and speaks for all that was sent by then. Silence speaks for the newest only if it is `judged`.
  uint64_t extend(uint64_t decoded, Instant heard, bool judged) const {
    const auto bit = [&](FrameNumber number) {
      const FrameNumber age = frames_.back().number - number;
      return age < 64 ? uint64_t{1} << age : 0;
    };
    for (const Frame& each : frames_) {
      const bool usable = !each.reference || (decoded & bit(*each.reference)) != 0;
      if (each.sent > heard && usable && (judged || &each != &frames_.back())) decoded |= bit(each.number);
    }
    return decoded;
  }

 private:
  static constexpr size_t kFramesKept = 32;

  struct Frame {
    FrameNumber number = 0;
    std::optional<FrameNumber> reference;
    Instant sent;
  };
  std::deque<Frame> frames_;
};

}  // namespace sidelink::car
