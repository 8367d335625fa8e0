#include <sidelink/sidelink.h>

#include "elements.h"

namespace sidelink::gstreamer {

std::optional<GstClockTimeDiff> running_lead(GstElement* element) {
  g_autoptr(GstClock) clock = gst_element_get_clock(element);
  if (clock == nullptr) return {};
  // A stall between the two readings would shift a capture time, so the closest of a few pairs is taken.
  GstClockTimeDiff lead = 0;
  for (int64_t tries = 0, gap_min = INT64_MAX; tries < 3; ++tries) {
    const int64_t before = sidelink_now_ns();
    const auto theirs = static_cast<int64_t>(gst_clock_get_time(clock));
    if (const int64_t gap = sidelink_now_ns() - before; gap < gap_min) {
      gap_min = gap;
      lead = theirs - before;
    }
  }
  return lead - static_cast<int64_t>(gst_element_get_base_time(element));
}

namespace {

gboolean load(GstPlugin* plugin) {
  return gst_element_register(plugin, "sidelinksrc", GST_RANK_NONE, register_source()) &&
         gst_element_register(plugin, "sidelinksink", GST_RANK_NONE, register_sink());
}

}  // namespace
}  // namespace sidelink::gstreamer

GST_PLUGIN_DEFINE(GST_VERSION_MAJOR, GST_VERSION_MINOR, sidelink, "Live video between cars",
                  sidelink::gstreamer::load, VERSION, "Apache 2.0", PACKAGE, "Unknown package origin")
