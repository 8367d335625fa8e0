#include "intake.h"

#include <gst/base/gstbasesrc.h>
#include <sidelink/sidelink.h>

#include <algorithm>
#include <array>
#include <climits>
#include <mutex>

#include "elements.h"
#include "pace.h"
#include "rtp_lag.h"
#include "watcher.h"

namespace sidelink::gstreamer {
namespace {

struct Intake {
  static constexpr const char* kKey = "sidelink-intake";

  bool is_rtp = false;
  RtpLag lag;
  Pace pace;
  std::mutex mutex;
  int64_t newest_ns = 0;
  int64_t doubted_ns = 0;  // the newest that may have waited
};

// A jitter buffer smooths its stamps, so they can be a little ahead.
int64_t stamp_of(GstPad* input, GstBuffer* buffer) {
  const int64_t now_ns = sidelink_now_ns();
  g_autoptr(GstEvent) event = gst_pad_get_sticky_event(input, GST_EVENT_SEGMENT, 0);
  g_autoptr(GstElement) element = gst_pad_get_parent_element(input);
  if (event == nullptr || element == nullptr) return now_ns;
  const GstSegment* segment = nullptr;
  gst_event_parse_segment(event, &segment);
  const std::optional<GstClockTimeDiff> lead = running_lead(element);
  const std::optional<GstClockTime> running = running_time_of(*buffer, *segment);
  return lead && running ? std::min(now_ns, static_cast<int64_t>(*running) - *lead) : now_ns;
}

void take(Intake& intake, GstPad* input, GstBuffer* buffer) {
  std::array<uint8_t, 12> header{};
  if (intake.is_rtp && gst_buffer_extract(buffer, 0, header.data(), header.size()) < header.size()) return;
  const int64_t stamp_ns = stamp_of(input, buffer);
  const RtpLag::Packet packet{GST_READ_UINT16_BE(&header[2]), GST_READ_UINT32_BE(&header[4]),
                              GST_READ_UINT32_BE(&header[8])};
  const bool prompt =
      intake.is_rtp ? intake.lag.is_prompt(packet, stamp_ns) : intake.pace.is_kept_by(stamp_ns);
  const std::lock_guard lock(intake.mutex);
  intake.newest_ns = std::max(intake.newest_ns, intake.is_rtp ? intake.lag.due_ns() : stamp_ns);
  if (!prompt) intake.doubted_ns = std::max(intake.doubted_ns, stamp_ns);
}

GstPadProbeReturn watch(GstPad* input, GstPadProbeInfo* info, gpointer data) {
  Intake& intake = *static_cast<Intake*>(data);
  if ((info->type & GST_PAD_PROBE_TYPE_BUFFER) != 0) {
    take(intake, input, gst_pad_probe_info_get_buffer(info));
  } else {
    GstBufferList* list = gst_pad_probe_info_get_buffer_list(info);
    for (guint i = 0; i < gst_buffer_list_length(list); ++i)
      take(intake, input, gst_buffer_list_get(list, i));
  }
  return GST_PAD_PROBE_OK;
}

Intake& intake_at(GstPad* input, bool is_rtp) {
  return watcher_at<Intake>(input, GST_PAD_PROBE_TYPE_BUFFER | GST_PAD_PROBE_TYPE_BUFFER_LIST, watch, is_rtp)
      .state;
}

bool stamps_at_reading(GstElement* source) {
  return source == nullptr || is_of_kind(source, "Network") ||
         (GST_IS_BASE_SRC(source) && gst_base_src_get_do_timestamp(GST_BASE_SRC(source)));
}

bool has_pictures(GstPad* input) {
  g_autoptr(GstCaps) caps = gst_pad_get_current_caps(input);
  return caps != nullptr && gst_structure_has_name(gst_caps_get_structure(caps, 0), "video/x-raw");
}

// RTP has the camera's own times, up to its depayloader. Otherwise there is only the pace of the pictures.
Intake* intake_on(const Way& way) {
  if (!stamps_at_reading(way.source.get())) return nullptr;
  for (const std::shared_ptr<GstPad>& input : way.inputs)
    if (takes_only(input.get(), "application/x-rtp,clock-rate=90000")) return &intake_at(input.get(), true);
  for (size_t i = way.inputs.size(); i-- > 0;)
    if (has_pictures(way.inputs[i].get())) return &intake_at(way.inputs[i].get(), false);
  return nullptr;
}

// Such an element gives one picture again and again, each time with a new stamp.
bool holds_a_still(const Way& way) {
  return std::ranges::any_of(way.inputs, [](const std::shared_ptr<GstPad>& input) {
    g_autoptr(GstElement) element = gst_pad_get_parent_element(input.get());
    return element != nullptr && std::string_view(G_OBJECT_TYPE_NAME(element)) == "GstImageFreeze";
  });
}

// As far as a way's source says. If it does not, it may be as large and as quick as any.
struct Format {
  int width = INT_MAX;
  int pictures = 0;
  int seconds = 1;

  bool is_too_slow_for_a_camera() const { return pictures > 0 && pictures < int64_t{10} * seconds; }
};

Format format_of(const Way& way) {
  Format format;
  g_autoptr(GstCaps) caps = gst_pad_get_current_caps(way.inputs.back().get());
  if (caps == nullptr) return format;
  const GstStructure* said = gst_caps_get_structure(caps, 0);
  gst_structure_get_int(said, "width", &format.width);
  gst_structure_get_fraction(said, "framerate", &format.pictures, &format.seconds);
  return format;
}

}  // namespace

std::vector<Way> without_overlays(std::vector<Way> ways) {
  int widest = 0;
  for (const Way& way : ways) widest = std::max(widest, format_of(way).width);
  std::erase_if(ways, [widest](const Way& way) {
    const Format format = format_of(way);
    return format.width < widest && (format.is_too_slow_for_a_camera() || holds_a_still(way));
  });
  return ways;
}

std::optional<int64_t> came_in_by(const Way& way, int64_t stamp_ns) {
  if (holds_a_still(way)) return std::nullopt;
  Intake* intake = intake_on(way);
  if (intake == nullptr) return stamp_ns;
  const std::lock_guard lock(intake->mutex);
  const int64_t came_ns = std::min(stamp_ns, intake->newest_ns);
  // A mixer, or an element that evens the rate, may move a stamp on by a picture.
  return came_ns > intake->doubted_ns + kFrameLife ? std::optional(came_ns) : std::nullopt;
}

}  // namespace sidelink::gstreamer
