#include "camera_restart.h"

#include <sidelink/sidelink.h>

#include <algorithm>
#include <atomic>
#include <string_view>
#include <utility>

#include "driver_chain.h"
#include "driver_timestamps.h"
#include "elements.h"
#include "key_frames.h"
#include "watcher.h"

namespace sidelink::gstreamer {
namespace {

// A picture waits in the driver for as many gaps as there are buffers. These leave room for sixteen.
constexpr int64_t kHarmlessGap = 300 * GST_MSECOND;
constexpr int64_t kDriverDoubtedAfter = 5 * GST_SECOND - kHarmlessGap;

struct Gaps {
  static constexpr const char* kKey = "sidelink-gaps";

  int64_t fed_ns = 0;  // when it last gave a picture
  int64_t excess_ns = 0;
  DriverTimestamps stamps{};
  DriverChain chain{};
  KeyFrames keys{};
  std::atomic<bool> restarting = false;
};

void restart(GstElement* camera, gpointer data) {
  Gaps& gaps = *static_cast<Gaps*>(data);
  gst_element_set_state(camera, GST_STATE_READY);
  gaps.fed_ns = gaps.excess_ns = 0;
  gaps.stamps = {};
  gaps.chain = {};
  gaps.restarting = false;
  gst_element_sync_state_with_parent(camera);
}

GstPadProbeReturn watch(GstPad* output, GstPadProbeInfo* info, gpointer data) {
  Gaps& gaps = *static_cast<Gaps*>(data);
  if (gaps.restarting) return GST_PAD_PROBE_DROP;
  const int64_t now_ns = sidelink_now_ns();
  if (const int64_t fed_ns = std::exchange(gaps.fed_ns, now_ns); fed_ns != 0)
    gaps.excess_ns = std::max<int64_t>(gaps.excess_ns + now_ns - fed_ns - kHarmlessGap, 0);
  g_autoptr(GstElement) camera = gst_pad_get_parent_element(output);
  GstBuffer& buffer = *gst_pad_probe_info_get_buffer(info);
  const std::optional<GstClockTimeDiff> lead = running_lead(camera);
  const bool given_up = lead && GST_CLOCK_TIME_IS_VALID(buffer.pts) &&
                        GST_CLOCK_TIME_IS_VALID(buffer.duration) &&
                        gaps.stamps.are_given_up(now_ns + *lead - static_cast<int64_t>(buffer.pts),
                                                 static_cast<int64_t>(buffer.duration));
  // A mixer or a decoder would not pass the driver's mark on.
  if (gaps.excess_ns < kDriverDoubtedAfter && !given_up) {
    const bool whole = !is_damaged(buffer) && !gaps.stamps.are_in_doubt() &&
                       gaps.chain.is_whole(buffer.offset, gaps.keys.is_one(output, &buffer));
    return whole ? GST_PAD_PROBE_OK : GST_PAD_PROBE_DROP;
  }
  gaps.restarting = true;
  GST_ELEMENT_WARNING(camera, STREAM, FAILED,
                      ("v4l2src is restarted, since it may give wrong capture times after %s",
                       given_up ? "an odd timestamp" : "so long a gap"),
                      (nullptr));
  gst_element_call_async(camera, restart, data, nullptr);
  return GST_PAD_PROBE_DROP;
}

}  // namespace

bool is_kept_sound(const Way& way, int64_t started_ns) {
  GstElement* camera = way.source.get();
  if (camera == nullptr || std::string_view(G_OBJECT_TYPE_NAME(camera)) != "GstV4l2Src") return true;
  g_autoptr(GstPad) output = gst_element_get_static_pad(camera, "src");
  return !watcher_at<Gaps>(output, GST_PAD_PROBE_TYPE_BUFFER, watch, started_ns).is_new;
}

}  // namespace sidelink::gstreamer
