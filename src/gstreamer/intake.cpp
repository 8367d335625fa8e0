#include "intake.h"

#include <gst/base/gstbasesrc.h>
#include <sidelink/sidelink.h>

#include <algorithm>
#include <array>
#include <map>
#include <mutex>

#include "elements.h"
#include "pace.h"
#include "rtp_chain.h"
#include "rtp_lag.h"
#include "watcher.h"

namespace sidelink::gstreamer {
namespace {

// That of a camera's print, which is too little to pass for a live road.
constexpr double kOverlaysShareMax = 0.25;

constexpr size_t kSendersMax = 16;

struct Intake {
  static constexpr const char* kKey = "sidelink-intake";

  bool is_rtp = false;
  std::map<uint32_t, RtpLag> lags;  // by sender, so that a stray packet makes it forget none
  RtpChain chain;
  Pace pace;
  std::mutex mutex;
  int64_t newest_ns = 0;
  int64_t doubted_ns = 0;  // the newest that may have waited, or be damaged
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

void note(Intake& intake, int64_t due_ns, int64_t stamp_ns, bool sound) {
  intake.newest_ns = std::max(intake.newest_ns, due_ns);
  if (!sound) intake.doubted_ns = std::max(intake.doubted_ns, stamp_ns);
}

// None for a report, which may come to the same port, or for what is not RTP at all.
std::optional<RtpLag::Packet> packet_in(GstBuffer* buffer) {
  std::array<uint8_t, 12> header{};
  if (gst_buffer_extract(buffer, 0, header.data(), header.size()) < header.size() || header[0] >> 6 != 2 ||
      (header[1] >= 192 && header[1] < 224))
    return std::nullopt;
  return RtpLag::Packet{GST_READ_UINT16_BE(&header[2]), GST_READ_UINT32_BE(&header[4]),
                        GST_READ_UINT32_BE(&header[8])};
}

void take(Intake& intake, GstPad* input, GstBuffer* buffer) {
  const int64_t stamp_ns = stamp_of(input, buffer);
  const std::lock_guard lock(intake.mutex);
  if (!intake.is_rtp) {
    note(intake, stamp_ns, stamp_ns, intake.pace.is_kept_by(stamp_ns));
  } else if (const std::optional<RtpLag::Packet> packet = packet_in(buffer)) {
    if (intake.lags.size() == kSendersMax && !intake.lags.contains(packet->source))
      intake.lags.erase(
          std::ranges::min_element(intake.lags, {}, [](const auto& each) { return each.second.due_ns(); }));
    RtpLag& lag = intake.lags[packet->source];
    const bool prompt = lag.is_prompt(*packet, stamp_ns);
    intake.chain.on_packet(*packet, buffer->pts);
    note(intake, lag.due_ns(), stamp_ns, prompt && intake.chain.is_whole());
  }
}

// A depayloader may give that name to anything with parameter sets, which a camera may repeat between key
// frames.
bool is_key_frame(GstPad* output, GstBuffer* buffer) {
  g_autoptr(GstCaps) caps = gst_pad_get_current_caps(output);
  if (caps == nullptr || GST_BUFFER_FLAG_IS_SET(buffer, GST_BUFFER_FLAG_DELTA_UNIT)) return false;
  const GstStructure* said = gst_caps_get_structure(caps, 0);
  const bool is_h265 = gst_structure_has_name(said, "video/x-h265");
  if (!is_h265 && !gst_structure_has_name(said, "video/x-h264")) return true;
  GstMapInfo memory;
  if (!gst_buffer_map(buffer, &memory, GST_MAP_READ)) return false;
  const bool is_key =
      has_key_slice({memory.data, memory.size}, is_h265,
                    g_strcmp0(gst_structure_get_string(said, "stream-format"), "byte-stream") == 0);
  gst_buffer_unmap(buffer, &memory);
  return is_key;
}

GstPadProbeReturn watch_key_frames(GstPad* output, GstPadProbeInfo* info, gpointer data) {
  Intake& intake = *static_cast<Intake*>(data);
  GstBuffer* buffer = gst_pad_probe_info_get_buffer(info);
  const std::lock_guard lock(intake.mutex);
  if (!intake.chain.is_whole() && is_key_frame(output, buffer)) intake.chain.on_key_frame(buffer->pts);
  return GST_PAD_PROBE_OK;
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
  const Watcher<Intake> watcher =
      watcher_at<Intake>(input, GST_PAD_PROBE_TYPE_BUFFER | GST_PAD_PROBE_TYPE_BUFFER_LIST, watch, is_rtp);
  if (is_rtp && watcher.is_new)
    gst_pad_forward(
        input,
        [](GstPad* output, gpointer intake) -> gboolean {
          gst_pad_add_probe(output, GST_PAD_PROBE_TYPE_BUFFER, watch_key_frames, intake, nullptr);
          return FALSE;
        },
        &watcher.state);
  return watcher.state;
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

bool is_a(GstElement* element, std::string_view type) {
  return element != nullptr && G_OBJECT_TYPE_NAME(element) == type;
}

bool passes_through(const Way& way, std::string_view type) {
  return std::ranges::any_of(way.inputs, [type](const std::shared_ptr<GstPad>& input) {
    g_autoptr(GstElement) element = gst_pad_get_parent_element(input.get());
    return is_a(element, type);
  });
}

// As far as its source says.
bool is_too_slow_for_a_camera(const Way& way) {
  g_autoptr(GstCaps) caps = gst_pad_get_current_caps(way.inputs.back().get());
  int pictures = 0;
  int seconds = 1;
  if (caps != nullptr)
    gst_structure_get_fraction(gst_caps_get_structure(caps, 0), "framerate", &pictures, &seconds);
  return pictures > 0 && pictures < int64_t{10} * seconds;
}

// Zero if it is not known.
int height_at(GstPad* pad) {
  g_autoptr(GstCaps) caps = pad != nullptr ? gst_pad_get_current_caps(pad) : nullptr;
  int height = 0;
  if (caps != nullptr) gst_structure_get_int(gst_caps_get_structure(caps, 0), "height", &height);
  return height;
}

// A mixer's input may be told to scale its pictures.
int drawn_height(GstPad* input) {
  const GParamSpec* property = g_object_class_find_property(G_OBJECT_GET_CLASS(input), "height");
  int height = 0;
  if (property != nullptr && property->value_type == G_TYPE_INT)
    g_object_get(input, "height", &height, nullptr);
  return height > 0 ? height : height_at(input);
}

// Of the picture's rows. A way fills them all unless a mixer is known to give it fewer.
double share_of_rows(const Way& way) {
  double share = 1;
  for (const std::shared_ptr<GstPad>& input : way.inputs) {
    g_autoptr(GstElement) mixer = gst_pad_get_parent_element(input.get());
    if (mixer == nullptr || !is_of_kind(mixer, "Compositor")) continue;
    g_autoptr(GstPad) output = gst_element_get_static_pad(mixer, "src");
    const int drawn = drawn_height(input.get());
    const int whole = height_at(output);
    if (drawn > 0 && whole > 0) share = std::min(share, static_cast<double>(drawn) / whole);
  }
  return share;
}

}  // namespace

bool holds_a_still(const Way& way) {
  return passes_through(way, "GstImageFreeze") || is_a(way.source.get(), "GstInterVideoSrc");
}

std::vector<Way> without_overlays(const std::vector<Way>& ways) {
  std::vector<Way> cameras;
  double covered = 0;
  for (const Way& way : ways) {
    const double share = is_too_slow_for_a_camera(way) || holds_a_still(way) ? share_of_rows(way) : 1;
    if (share <= kOverlaysShareMax)
      covered += share;
    else
      cameras.push_back(way);
  }
  return covered <= kOverlaysShareMax && !cameras.empty() ? cameras : ways;
}

std::optional<int64_t> came_in_by(const Way& way, int64_t stamp_ns) {
  if (holds_a_still(way)) return std::nullopt;
  Intake* intake = intake_on(way);
  // Then the stamp is all that dates a picture, and videorate replaces it.
  if (intake == nullptr) return passes_through(way, "GstVideoRate") ? std::nullopt : std::optional(stamp_ns);
  const std::lock_guard lock(intake->mutex);
  const int64_t came_ns = std::min(stamp_ns, intake->newest_ns);
  // A mixer, or an element that evens the rate, may move a stamp on by a picture.
  return came_ns > intake->doubted_ns + kFrameLife ? std::optional(came_ns) : std::nullopt;
}

}  // namespace sidelink::gstreamer
