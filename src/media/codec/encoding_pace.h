// Learns how long this computer takes to encode, and says how much of the next picture there is time for.
// The caller reads the clock.
#pragma once

#include <algorithm>
#include <array>

#include "base/frame.h"

namespace sidelink::media {

class EncodingPace {
 public:
  // Encoding may take half of the time that a picture of that age has left besides its wait for the radio,
  // and must end well before the next.
  static Duration time_allowed(Duration age, Duration radio_wait, Duration frame_gap) {
    return std::min((kFrameDeadline - age - radio_wait) / 2, frame_gap * 3 / 4);
  }

  // For EncodeRequest::area_max. `time` is what encoding may take.
  double area_max(Duration time) const {
    const double whole = usual_seconds();
    return whole <= std::max(0.0, to_seconds(time)) ? 1 : std::max(0.0, to_seconds(time) / whole - kOverhead);
  }

  // `area` is the share of the picture that had full resolution, and `taken` the time until its last piece.
  void learn(double area, Duration taken) {
    const double seconds = to_seconds(taken) / std::min(1.0, area + kOverhead);
    // On some computers a reduced frame saves less than its area suggests, and whole ones would never be
    // tried again. So the first few reduced frames are held against the whole ones that came just before.
    reduced_ = area < 1 ? reduced_ + 1 : 0;
    if (reduced_ == 1) {
      whole_before_ = usual_seconds();
      reduced_least_ = seconds;
    }
    if (reduced_ <= whole_seconds_.size()) reduced_least_ = std::min(reduced_least_, seconds);
    const double scale = reduced_ > 0 && whole_before_ < reduced_least_ ? whole_before_ / reduced_least_ : 1;
    std::shift_right(whole_seconds_.begin(), whole_seconds_.end(), 1);
    whole_seconds_.front() = seconds * scale;
  }

 private:
  // Every frame costs this share of a whole picture's time besides, mostly for its halved tiles.
  static constexpr double kOverhead = 0.1;

  // The middle one of the last few, so that one stall reduces nothing.
  double usual_seconds() const {
    auto sorted = whole_seconds_;
    std::ranges::sort(sorted);
    return sorted[sorted.size() / 2];
  }

  std::array<double, 5> whole_seconds_{};  // for a whole picture, as each of the last frames suggests
  size_t reduced_ = 0;                     // frames in a row
  double whole_before_ = 0;
  double reduced_least_ = 0;
};

}  // namespace sidelink::media
