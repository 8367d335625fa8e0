// Finds when a frame was captured, from its RTP timestamp. Timestamps give the spacing of captures, but not
// their place on our clock. The quickest frame gives that: it is taken to have spent the declared least delay
// in the encoder. A frame that lags behind its timestamp is older by as much, for as long as the lag lasts.
//
// Only the camera's sender reports show that the quickest frame was quick at all, so no frame is called fresh
// before one has come that is known to tell the present (see FrameHistory). And only three things are taken
// out of a lag:
// - the drift of the camera's clock (see ClockDrift);
// - a slip that the reports prove (see SenderReports);
// - a step back of the camera's clock, which the timestamps and the reports prove together (see SetBack).
#pragma once

#include <cstdint>
#include <string>

#include "media/rtp/clock_drift.h"
#include "media/rtp/frame_history.h"
#include "media/rtp/odd_steps.h"
#include "media/rtp/sender_reports.h"
#include "media/rtp/understatement.h"

namespace sidelink::media {

struct CaptureTiming {
  Duration delay_min{};  // from capture to a frame's first packet
  // Without reports, a camera that lags from its start, or creeps, is shown stale. Turn this off only for one
  // that cannot send them, and has been measured. See journal/bugs/K3-lags-without-evidence.md.
  bool require_reports = true;
  std::optional<Understatement::Record> recalled{};  // from the car's last run
};

class CaptureClock {
 public:
  explicit CaptureClock(CaptureTiming timing = {}, RtpClock rtp = {}) : timing_(timing), rtp_(rtp) {}

  // Takes frames in capture order. `arrived` is when the first packet came. Each capture is later than the
  // one before, unless a report has shown that those were too late.
  FrameTime time_of(uint32_t timestamp, Instant arrived);
  void on_report(const SenderReport& report) { report_new_ = report; }
  // Of H.264, before its frame's time is asked for.
  void on_unit(ByteView unit, uint32_t timestamp, Instant arrived) {
    understatement_.on_unit(unit, timestamp, arrived);
  }
  // Frames may be missing before the next, or the camera may have started again.
  void note_break() { broken_ = true; }
  void forget();  // what came so far was not the camera's video

  const RtpClock& rtp() const { return rtp_; }
  const Understatement& understatement() const { return understatement_; }
  bool is_behind_last(uint32_t timestamp) const;
  // Whether frames have come at their own pace yet. Until then they may all be a backlog of unknown age.
  bool settled() const { return settled_; }
  // Whether they show themselves to be one, by coming faster than their timestamps.
  bool in_backlog() const;
  // Why the last frame's age is not known, so that it must be withheld. Empty if it is known.
  std::string_view doubt() const;
  // For the log, of a frame that was too old when it arrived.
  std::string explain(Duration age) const;

 private:
  bool is_jump(Duration step, Duration gap) const;
  void judge_trial();
  bool read_report(Instant due);
  void read_age();
  Duration corrected(Duration age) const;
  void start_afresh(Duration step, Instant arrived);
  uint32_t follow(Duration step, Instant arrived);
  Duration find_slip();
  void note_gain(Duration gain, Duration gap);
  void settle(Duration lag_last);
  Duration lag() const { return arrived_ - due_; }

  CaptureTiming timing_;
  RtpClock rtp_;
  FrameHistory frames_;
  Instant due_ = kLongAgo;  // when the last frame would have come, had it been as quick as the quickest
  Instant arrived_ = kLongAgo;
  Instant answered_ = kLongAgo;
  bool broken_ = false;

  Instant began_;
  Duration gained_{};  // by frames that came before they were due, since then
  bool settled_ = false;
  Duration outrun_{};    // the same, lately, and by more than a clock would explain
  int frames_calm_ = 0;  // that were due about when they came, since the last that outran

  FrameSpacing steps_;     // by their timestamps
  FrameSpacing gaps_;      // by their arrivals
  FrameSpacing captures_;  // by their timestamps and what those have slipped
  ClockDrift drift_;
  SetBack set_back_;
  HiddenQueue queue_;
  SenderReports reports_{rtp_};
  Understatement understatement_{rtp_, timing_.recalled};
  std::optional<SenderReport> report_new_;  // since the last frame
  // The last report counts from when it comes, but lets no frame through until it is proved.
  struct Trial {
    uint32_t timestamp = 0;
    SenderReports before;
  };
  std::optional<Trial> trial_;
  size_t reports_in_vain_ = 0;     // since one last gave an age
  bool vouched_ = false;           // the last frame's age is known from one, and is possible
  bool vouched_before_ = false;    // the same, when the last report came
  Duration delay_reported_{};      // of even the quickest frame, by the last report that could tell
  Duration lag_unjudged_{};        // that stood when the first report came
  Instant delay_lapses_ = kNever;  // if that report was of an earlier session
};

inline constexpr std::string_view kBacklog =
    "the camera's frames come faster than their timestamps, so they are withheld as a backlog; if that "
    "lasts, "
    "have the camera stamp each frame with the time of its capture";

}  // namespace sidelink::media
