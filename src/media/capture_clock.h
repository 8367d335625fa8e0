// Finds when a frame was captured, from its RTP timestamp. Timestamps give the spacing of captures, but not
// their place on our clock. The quickest frame gives that: it is taken to have spent the declared least delay
// in the encoder. A frame that lags behind its timestamp is older by as much, for as long as the lag lasts.
//
// Some cameras only count frames in their timestamps, so that a lower frame rate looks like lag too. The
// frames' arrival is judged in spans of half a second:
//
//   a span's least lag                                   is taken for
//   has moved by no more than a clock drifts             drift, by that much
//   is shrinking                                         a backlog
//   is steady, and over 2 s                              a pause
//   is steady, over 150 ms, and came of slow frames      a spell at a lower frame rate
//   is over 2 s and growing, and all steps are equal     a lower frame rate that lasts
//   anything else                                        real
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "base/time.h"

namespace sidelink::media {

struct CaptureTiming {
  Duration delay_min{};  // from capture to a frame's first packet
  bool counted = false;  // timestamps are known only to count frames
};

class CaptureClock {
 public:
  explicit CaptureClock(CaptureTiming timing = {}) : timing_(timing) {}

  // Takes frames in capture order. `arrived` is when the first packet came. Each answer is later than the one
  // before.
  Instant capture(uint32_t timestamp, Instant arrived);

  bool is_behind_last(uint32_t timestamp) const;
  // Whether frames have come at their own pace yet. Until then they may all be a backlog of unknown age.
  bool settled() const { return settled_; }

 private:
  Duration follow_pace(Duration step, Duration gap);
  Duration judge_span(Duration lag, Instant arrived);
  bool evenly_spaced(Duration step) const;

  CaptureTiming timing_;
  uint32_t timestamp_ = 0;
  Instant due_ = kLongAgo;  // when the last frame would have come, had it been as quick as the quickest
  Instant arrived_ = kLongAgo;
  bool settled_ = false;

  std::array<Duration, 3> gaps_{};  // between the last arrivals
  Duration step_{};                 // between the last two timestamps
  int equal_steps_ = 0;
  int paced_frames_ = 0;  // in a row, no closer than their timestamps
  int slow_frames_ = 0;   // in a row, further apart than their timestamps
  bool slowed_ = false;   // there has been a run of those since frames were last on time

  Instant span_began_ = kLongAgo;
  std::optional<Duration> lag_least_;  // in this span
  Duration lag_least_before_{};
};

// For the log, of frames that are too old by their timestamps.
std::string say_too_old(Duration age);

}  // namespace sidelink::media
