// What a camera's RTCP sender reports prove about its timestamps. A report gives the present time on the
// clock of the timestamps, and does not pass through the encoder. So when frames fall behind their timestamps
// and the reports fall behind with them, the timestamps have slipped, and the frames are fresh. When the
// reports keep time, the frames are late.
#pragma once

#include <optional>

#include "media/rtp/rtcp.h"
#include "media/rtp/rtp.h"

namespace sidelink::media {

class SenderReports {
 public:
  explicit SenderReports(RtpClock clock) : clock_(clock) {}

  void add(const SenderReport& report);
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

 private:
  RtpClock clock_;
  std::optional<SenderReport> last_;
  Duration excused_{};      // since the last report, so that no slip is excused twice
  Duration slipped_{};      // the part of that which is certain; drift may be a growing lag
  bool held_up_ = false;    // the last report, on its way, so that it would make frames seem younger
  Duration slip_owed_{};    // to the first frame that was captured after the last report
  double rate_last_ = 0;    // of slip between the last two reports, as a share of the timestamps' advance
  double rate_steady_ = 0;  // the same, if the rate before it agreed
};

}  // namespace sidelink::media
