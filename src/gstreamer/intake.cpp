#include "intake.h"

#include <gst/base/gstbasesrc.h>
#include <sidelink/sidelink.h>

#include <algorithm>
#include <array>
#include <map>
#include <mutex>

#include "elements.h"
#include "key_frames.h"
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
  RtpCopies copies;
  RtpChain chain;
  KeyFrames keys;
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
  } else if (const std::optional<RtpLag::Packet> packet = packet_in(buffer);
             packet && !intake.copies.is_copy(*packet)) {
    if (intake.lags.size() == kSendersMax && !intake.lags.contains(packet->source))
      intake.lags.erase(
          std::ranges::min_element(intake.lags, {}, [](const auto& each) { return each.second.due_ns(); }));
    RtpLag& lag = intake.lags[packet->source];
    const bool prompt = lag.is_prompt(*packet, stamp_ns);
    intake.chain.on_packet(*packet, buffer->pts);
    note(intake, lag.due_ns(), stamp_ns, prompt && intake.chain.is_whole());
  }
}

GstPadProbeReturn watch_key_frames(GstPad* output, GstPadProbeInfo* info, gpointer data) {
  Intake& intake = *static_cast<Intake*>(data);
  GstBuffer* buffer = gst_pad_probe_info_get_buffer(info);
  const std::lock_guard lock(intake.mutex);
  if (!intake.chain.is_whole() && intake.keys.is_one(output, buffer)) intake.chain.on_key_frame(buffer->pts);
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

bool carries(GstPad* input, const char* kind) {
  g_autoptr(GstCaps) caps = gst_pad_get_current_caps(input);
  g_autoptr(GstCaps) wanted = gst_caps_from_string(kind);
  return caps != nullptr && gst_caps_is_subset(caps, wanted);
}

bool carries(const Way& way, const char* kind) {
  return std::ranges::any_of(
      way.inputs, [kind](const std::shared_ptr<GstPad>& input) { return carries(input.get(), kind); });
}

bool has_pictures(GstPad* input) {
  g_autoptr(GstCaps) caps = gst_pad_get_current_caps(input);
  return caps != nullptr && gst_structure_has_name(gst_caps_get_structure(caps, 0), "video/x-raw");
}

constexpr const char* kVideoRtp = "application/x-rtp,clock-rate=90000";

// The demuxer of MPEG-TS stamps pictures anew, and nothing shows which of them a loss has spoilt. RTP's
// timestamps are read only at video's usual rate.
bool is_unreadable(const Way& way) {
  return carries(way, "video/mpegts") || (carries(way, "application/x-rtp") && !carries(way, kVideoRtp));
}

// RTP has the camera's own times, up to its depayloader. Otherwise there is only the pace of the pictures.
Intake* intake_on(const Way& way) {
  if (!stamps_at_reading(way.source.get())) return nullptr;
  for (const std::shared_ptr<GstPad>& input : way.inputs)
    if (carries(input.get(), kVideoRtp)) return &intake_at(input.get(), true);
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

int number_of(GstPad* input, const char* name) {
  const GParamSpec* property = g_object_class_find_property(G_OBJECT_GET_CLASS(input), name);
  int number = 0;
  if (property != nullptr && property->value_type == G_TYPE_INT) g_object_get(input, name, &number, nullptr);
  return number;
}

// As shares of a mixer's picture.
struct Rows {
  const void* mixer = nullptr;
  double top = 0;
  double share = 1;
};

// A way fills them all unless a mixer is known to give it fewer. Its input may be told to scale the pictures.
Rows rows_of(const Way& way) {
  Rows rows;
  for (const std::shared_ptr<GstPad>& input : way.inputs) {
    g_autoptr(GstElement) mixer = gst_pad_get_parent_element(input.get());
    if (mixer == nullptr || !is_of_kind(mixer, "Compositor")) continue;
    g_autoptr(GstPad) output = gst_element_get_static_pad(mixer, "src");
    const int scaled = number_of(input.get(), "height");
    const int drawn = scaled > 0 ? scaled : height_at(input.get());
    const double whole = height_at(output);
    if (drawn > 0 && drawn < rows.share * whole)
      rows = {mixer, number_of(input.get(), "ypos") / whole, drawn / whole};
  }
  return rows;
}

// A row that several have in one mixer counts once.
double share_of(std::vector<Rows> all) {
  std::ranges::sort(all, {}, &Rows::top);
  std::map<const void*, double> ends;
  double share = 0;
  for (const Rows& rows : all) {
    double& end = ends.try_emplace(rows.mixer, rows.top).first->second;
    const double more = std::clamp(rows.top - end + rows.share, 0.0, rows.share);
    end = std::max(end, rows.top + rows.share);
    share += more;
  }
  return share;
}

bool evens_the_rate(const Way& way) {
  return std::ranges::any_of(way.inputs, [](const std::shared_ptr<GstPad>& input) {
    g_autoptr(GstElement) element = gst_pad_get_parent_element(input.get());
    if (!is_a(element, "GstVideoRate")) return false;
    gboolean keeps_stamps = FALSE;
    g_object_get(element, "drop-only", &keeps_stamps, nullptr);
    return keeps_stamps == FALSE;
  });
}

}  // namespace

bool holds_a_still(const Way& way) {
  return passes_through(way, "GstImageFreeze") || is_a(way.source.get(), "GstInterVideoSrc");
}

std::vector<Way> without_overlays(const std::vector<Way>& ways) {
  std::vector<Way> cameras;
  std::vector<Rows> overlays;
  for (const Way& way : ways) {
    const Rows rows = is_too_slow_for_a_camera(way) || holds_a_still(way) ? rows_of(way) : Rows{};
    if (rows.share <= kOverlaysShareMax)
      overlays.push_back(rows);
    else
      cameras.push_back(way);
  }
  return share_of(overlays) <= kOverlaysShareMax && !cameras.empty() ? cameras : ways;
}

std::optional<int64_t> came_in_by(const Way& way, int64_t stamp_ns) {
  if (holds_a_still(way) || is_unreadable(way)) return std::nullopt;
  Intake* intake = intake_on(way);
  // Then the stamp is all that dates a picture, and videorate replaces it.
  if (intake == nullptr) return evens_the_rate(way) ? std::nullopt : std::optional(stamp_ns);
  const std::lock_guard lock(intake->mutex);
  const int64_t came_ns = std::min(stamp_ns, intake->newest_ns);
  // A mixer, or an element that evens the rate, may move a stamp on by a picture.
  return came_ns > intake->doubted_ns + kFrameLife ? std::optional(came_ns) : std::nullopt;
}

}  // namespace sidelink::gstreamer
