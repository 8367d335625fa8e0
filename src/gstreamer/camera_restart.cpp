#include "camera_restart.h"

#include <sidelink/sidelink.h>

#include <atomic>
#include <mutex>
#include <string_view>

namespace sidelink::gstreamer {
namespace {

constexpr const char* kFedKey = "sidelink-fed";
// This leaves room for pictures that wait in the driver.
constexpr int64_t kDriverDoubtedAfter = 5 * GST_SECOND;
constexpr int64_t kRestarting = INT64_MAX;
constexpr int64_t kRestarted = INT64_MAX - 1;

using FedAt = std::atomic<int64_t>;  // when the camera last gave a picture. It belongs to the camera.

void restart(GstElement* camera, gpointer fed_ns) {
  gst_element_set_state(camera, GST_STATE_READY);
  *static_cast<FedAt*>(fed_ns) = kRestarted;
  gst_element_sync_state_with_parent(camera);
}

GstPadProbeReturn watch(GstPad* output, GstPadProbeInfo* /*info*/, gpointer data) {
  FedAt& fed_ns = *static_cast<FedAt*>(data);
  if (fed_ns == kRestarting) return GST_PAD_PROBE_DROP;
  const int64_t now_ns = sidelink_now_ns();
  if (now_ns - fed_ns.exchange(now_ns) < kDriverDoubtedAfter) return GST_PAD_PROBE_OK;
  fed_ns = kRestarting;
  g_autoptr(GstElement) camera = gst_pad_get_parent_element(output);
  GST_ELEMENT_WARNING(camera, STREAM, FAILED,
                      ("v4l2src is restarted, since it may give wrong capture times after so long a gap"),
                      (nullptr));
  gst_element_call_async(camera, restart, data, nullptr);
  return GST_PAD_PROBE_DROP;
}

}  // namespace

bool is_kept_sound(const Way& way, int64_t started_ns) {
  GstElement* camera = way.source.get();
  if (camera == nullptr || std::string_view(G_OBJECT_TYPE_NAME(camera)) != "GstV4l2Src") return true;
  static std::mutex mutex;  // Two sinks may share a camera.
  const std::lock_guard lock(mutex);
  if (g_object_get_data(G_OBJECT(camera), kFedKey) != nullptr) return true;
  auto* fed_ns = new FedAt(started_ns);
  g_object_set_data_full(G_OBJECT(camera), kFedKey, fed_ns,
                         [](gpointer old) { delete static_cast<FedAt*>(old); });
  g_autoptr(GstPad) output = gst_element_get_static_pad(camera, "src");
  gst_pad_add_probe(output, GST_PAD_PROBE_TYPE_BUFFER, watch, fed_ns, nullptr);
  return false;
}

}  // namespace sidelink::gstreamer
