// ffmpeg's sender reports count from when it opened its output, and not from its first picture's capture. So
// they understate every age by as long as that picture had waited, and would hide as much of a later lag. The
// quickest frames show how long that was.
#pragma once

#include <optional>

#include "media/rtp/rtcp.h"
#include "media/rtp/rtp.h"

namespace sidelink::media {

class Understatement {
 public:
  // All that a car's next run needs. It is of one run of the camera, which any of its reports identifies.
  struct Record {
    SenderReport first;
    Duration amount{};
    // Whether any amount is only that wait. The reports must have been true of the camera's first frame, and
    // its encoder must have said that it holds no picture back, since they would hide that too.
    bool explained = false;
  };

  Understatement(RtpClock clock, const std::optional<Record>& recalled)
      : clock_(clock), record_(recalled), recalled_(recalled ? recalled->amount : 0us) {}

  // Give it the SPS and SEI units of H.264, with their frame's timestamp.
  void on_unit(ByteView unit, uint32_t timestamp, Instant arrived);
  void on_report(const SenderReport& report);
  // A frame was that old when it came, by the last report, which is not known to have been held up.
  void on_age(Duration age);

  // What a reported age lacks. Less than a report can be held up unnoticed is taken for nothing.
  Duration amount() const;
  // By how much frames may come early for an explained cause. A clock may have been set while the car was
  // off, so a run that did not hear the camera start explains only what it knows of.
  Duration explained() const;
  bool heard_x264() const { return start_.has_value(); }
  std::optional<Record> record() const;

 private:
  struct Start {
    uint32_t timestamp = 0;
    Instant arrived;
  };

  bool is_of_same_run(const SenderReport& report) const;
  bool is_true_of_start(const SenderReport& report) const;
  bool has_stepped() const;
  void take_back(Duration gain, bool beyond_drift);
  void follow_hold(const SenderReport& before, const SenderReport& report);

  RtpClock clock_;
  std::optional<Record> record_;  // its amount is what two reports in a row have shown
  Duration recalled_;             // the part of that which no report of this run can take back
  std::optional<SenderReport> last_;
  Duration held_{};             // how much longer it was on its way than the quickest
  Duration gained_{};           // on the quickest, by reports in a row that each gained more than a clock can
  Duration early_{};            // how early frames have come by such slower reports, while those last
  bool heard_start_ = false;    // and a report that was true of it
  bool fixed_rate_ = false;     // by the last SPS
  std::optional<Start> start_;  // the first frame of an encoder that holds none back
  bool new_report_ = true;      // it has given no age yet
  std::optional<Duration> by_report_before_;
  std::optional<Duration> by_report_;
};

}  // namespace sidelink::media
