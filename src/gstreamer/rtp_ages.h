// Dates RTP by the same clock as a car that is given its camera directly.
#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "media/rtp/capture_clock.h"
#include "rtp_chain.h"

namespace sidelink::gstreamer {

// Packets and reports are read at times of the library's. Stamps are running times, which stand still in a
// pause.
class RtpAges {
 public:
  // `delay_ns` is declared for even the quickest picture, and is no part of any wait.
  explicit RtpAges(int64_t delay_ns = 0) : delay_(span_of(delay_ns)) {}

  static Instant instant_of(int64_t ns) { return Instant{span_of(ns)}; }

  // False if its picture's age is not known. Running time is `lead_ns` ahead.
  bool on_packet(const RtpHeader& packet, int64_t read_ns, int64_t stamp_ns, int64_t lead_ns) {
    Camera& camera = camera_of(packet.source);
    camera.heard_ns = read_ns;
    const std::optional<RtpHeader> last = std::exchange(camera.last, packet);
    if (last && packet.sequence != static_cast<uint16_t>(last->sequence + 1)) camera.clock.note_break();
    if (!last || packet.ticks != last->ticks || pictures_.empty() ||
        pictures_.back().source != packet.source) {
      if (!last || packet.ticks != last->ticks)
        camera.capture = camera.clock.time_of(packet.ticks, instant_of(read_ns)).capture;
      if (pictures_.size() == kPicturesMax) pictures_.pop_front();
      pictures_.push_back(
          {packet.source, stamp_ns, stamp_ns,
           std::chrono::nanoseconds((camera.capture + delay_).time_since_epoch()).count() + lead_ns});
    }
    pictures_.back().last_ns = stamp_ns;
    return camera.clock.settled() && camera.clock.doubt().empty();
  }

  void on_report(const media::SenderReport& report) {
    const auto found = cameras_.find(report.ssrc);
    if (found == cameras_.end() || report.arrived <= found->second.reported) return;
    found->second.reported = report.arrived;
    found->second.clock.on_report(report);
  }

  // When the picture that was stamped so would have begun to come, had it not waited. A parser may have moved
  // that timestamp off its packets', and then any picture near it may be the one.
  std::optional<int64_t> due_by(int64_t stamp_ns) const {
    const auto own = std::find_if(pictures_.rbegin(), pictures_.rend(), [&](const Picture& picture) {
      return picture.first_ns <= stamp_ns && stamp_ns <= picture.last_ns;
    });
    if (own != pictures_.rend()) return std::min(stamp_ns, own->due_ns);
    std::optional<int64_t> due_ns;
    for (const Picture& picture : pictures_) {
      if (std::abs(picture.first_ns - stamp_ns) > kMovedMaxNs) continue;
      const int64_t wait_ns = std::max<int64_t>(picture.first_ns - picture.due_ns, 0);
      due_ns = std::min({due_ns.value_or(stamp_ns), stamp_ns - wait_ns, pictures_.back().due_ns});
    }
    return due_ns;
  }

 private:
  static constexpr size_t kCamerasMax = 16;
  static constexpr size_t kPicturesMax = 128;
  static constexpr int64_t kMovedMaxNs = 50'000'000;

  struct Camera {
    media::CaptureClock clock;
    std::optional<RtpHeader> last;
    Instant capture;
    Instant reported = kLongAgo;
    int64_t heard_ns = 0;
  };
  struct Picture {
    uint32_t source = 0;
    int64_t first_ns = 0;  // its packets' stamps
    int64_t last_ns = 0;
    int64_t due_ns = 0;
  };

  static Duration span_of(int64_t ns) { return std::chrono::floor<Duration>(std::chrono::nanoseconds(ns)); }

  // A stray packet makes it forget none that is sending.
  Camera& camera_of(uint32_t source) {
    if (const auto found = cameras_.find(source); found != cameras_.end()) return found->second;
    if (cameras_.size() == kCamerasMax)
      cameras_.erase(
          std::ranges::min_element(cameras_, {}, [](const auto& each) { return each.second.heard_ns; }));
    // Most pipelines bring no reports, so they count where they come, and are not required.
    return cameras_.emplace(source, Camera{media::CaptureClock({delay_, false})}).first->second;
  }

  Duration delay_;
  std::map<uint32_t, Camera> cameras_;
  std::deque<Picture> pictures_;
};

}  // namespace sidelink::gstreamer
