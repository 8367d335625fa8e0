// Finds when a frame was captured, from its RTP timestamp. Timestamps give the spacing of captures, but not
// their place on our clock. The quickest frame gives that: it is taken to have spent the declared least delay
// in the encoder. A frame that lags behind its timestamp is older by as much, for as long as the lag lasts.
//
// Only two things are taken out of a lag:
// - the drift of the camera's clock (see ClockDrift);
// - the time lost in a SlowSpell, if the timestamps have never done anything but count frames, and the lag
//   then stands at just that height. An encoder that had fallen behind would catch up, or skip frames.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "base/time.h"
#include "media/rtp/clock_drift.h"
#include "media/rtp/slow_spell.h"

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
  // Frames may be missing before the next, or the camera may have started again.
  void note_break() { broken_ = true; }

  bool is_behind_last(uint32_t timestamp) const;
  // Whether frames have come at their own pace yet. Until then they may all be a backlog of unknown age.
  bool settled() const { return settled_; }
  // Whether, before that, they have shown themselves to be one.
  bool in_first_backlog() const;

 private:
  // How far due_ has moved against the timestamps, while they went on by `passed`.
  struct Slip {
    Duration passed{};
    Duration slipped{};
  };
  // Lag is judged by its least in each span of half a second.
  struct Span {
    Instant began;
    Duration least = Duration::max();
    Slip slip;
    bool ended_spell = false;
  };

  bool starts_afresh(Duration step, Duration gap) const;
  bool is_jump(Duration step, Duration gap) const;
  Duration follow_pace(Duration step, Duration gap);
  void settle(Duration lag_last);
  void judge_span();
  void judge_spell(Duration growth);
  void follow_drift(const Span& span);
  bool evenly_spaced() const;
  Duration lag() const { return arrived_ - due_; }

  CaptureTiming timing_;
  uint32_t timestamp_ = 0;
  Instant due_ = kLongAgo;  // when the last frame would have come, had it been as quick as the quickest
  Instant arrived_ = kLongAgo;
  Instant answered_ = kLongAgo;
  bool broken_ = false;

  Instant began_;
  Duration gained_{};     // by frames that came before they were due, since then
  int paced_frames_ = 0;  // in a row, no closer than their timestamps
  bool settled_ = false;

  std::array<Duration, 3> gaps_{};  // between the last arrivals
  Duration step_{};                 // between the last two timestamps with no break between them
  bool follows_clock_ = false;      // such steps have differed, so the timestamps are no count of frames
  SlowSpell spell_;

  Span span_;
  Duration least_{};  // in the last span
  Duration level_{};  // at which the lag stands, or none if frames are on time
  Instant level_since_;
  Duration level_steady_{};  // the last that held for two spans
  Duration spell_lost_{};    // since then

  ClockDrift drift_;
  Slip trial_;  // which has yet to prove to be drift
  double slip_rate_ = ClockDrift::kMax;
};

// For the log, of frames that are too old by their timestamps.
std::string say_too_old(Duration age);
inline constexpr std::string_view kFirstBacklog =
    "the camera's first frames come faster than their timestamps, so they are withheld as a backlog";

}  // namespace sidelink::media
