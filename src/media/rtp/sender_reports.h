// What a camera's RTCP sender reports prove about its timestamps. A report gives the present time on the
// clock of the timestamps, and does not pass through the encoder. So when frames fall behind their timestamps
// and the reports fall behind with them, the timestamps have slipped, and the frames are fresh. When the
// reports keep time, the frames are late.
#pragma once

#include <optional>

#include "media/rtp/rtcp.h"
#include "media/rtp/rtp.h"

namespace sidelink::media {

Duration wall_between(const SenderReport& from, const SenderReport& to);  // by the camera's wall clock

class SenderReports {
 public:
  explicit SenderReports(RtpClock clock) : clock_(clock) {}

  static constexpr Duration kTransitError = 20ms;
  // The fastest slip, as a share of the time that passes, that is expected to go on. Timestamps that step by
  // 33 ms for 33.3 slip by 1%. A slip over this limit is a change of frame rate, which may end at any time.
  static constexpr double kSteadyRateMax = 0.025;

  void add(const SenderReport& report);
  bool empty() const { return !last_; }
  void note_held_up() { held_up_ = true; }
  void note_jump() { *this = SenderReports(clock_); }  // earlier reports are of another clock
  void note_excused(Duration slip, Duration drift) {
    slipped_ += slip;
    excused_ += slip + drift;
  }

  // How much of this frame's lag is a proven slip. It came `passed` after the last, by their timestamps.
  Duration take_slip(uint32_t timestamp, Duration passed);
  // How old a frame with that timestamp is at that instant, if a recent report says. What the timestamps
  // are known to have slipped since that report is no age.
  std::optional<Duration> age_of(uint32_t timestamp, Instant at) const;
  // Whether that age could be true. Reports that have a frame arrive well before its capture are wrong by at
  // least so much, and nothing says by how much more.
  bool is_possible(Duration age, Instant at) const;
  // The last report may have been held up on its way, and frames may then be older than it says.
  bool held_up() const { return held_up_; }
  // The time that both of its clocks lost against ours since the one before, on its way or by being set back.
  Duration lost() const { return lost_; }
  // The timestamps run well ahead of the camera's own wall clock.
  bool run_fast() const { return gain_ > kSteadyRateMax; }

 private:
  RtpClock clock_;
  std::optional<SenderReport> last_;
  Duration excused_{};    // since the last report, so that no slip is excused twice
  Duration slipped_{};    // the part of that which is certain; drift may be a growing lag
  Duration slip_owed_{};  // to the first frame that was captured after the last report
  Duration lost_{};
  double rate_last_ = 0;    // of slip between the last two reports, as a share of the timestamps' advance
  double rate_steady_ = 0;  // the same, if the rate before it agreed
  double gain_ = 0;         // of the timestamps on the camera's wall clock between them, as a share
  bool held_up_ = false;
};

}  // namespace sidelink::media
