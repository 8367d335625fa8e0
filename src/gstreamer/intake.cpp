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
#include "rtp_ages.h"
#include "watcher.h"

namespace sidelink::gstreamer {
namespace {

// That of a camera's print, which is too little to pass for a live road.
constexpr double kOverlaysShareMax = 0.25;

struct Intake {
  static constexpr const char* kKey = "sidelink-intake";

  std::optional<RtpAges> ages;  // if it is RTP
  RtpCopies copies;
  RtpChain chain;
  KeyFrames keys;
  Pace pace;
  std::mutex mutex;
  int64_t doubted_ns = 0;  // the newest that may have waited, or be damaged
};

struct Reports {
  static constexpr const char* kKey = "sidelink-reports";

  std::optional<media::SenderReport> last;
  std::mutex mutex;
};

std::optional<media::SenderReport> report_in(GstBuffer* buffer) {
  std::array<uint8_t, 1500> room{};
  const ByteView bytes = ByteView(room).first(gst_buffer_extract(buffer, 0, room.data(), room.size()));
  return media::parse_sender_report(bytes, RtpAges::instant_of(sidelink_now_ns()));
}

// None for a report, which may come to the same port, or for what is not RTP at all.
std::optional<RtpHeader> packet_in(GstBuffer* buffer) {
  std::array<uint8_t, 12> header{};
  if (gst_buffer_extract(buffer, 0, header.data(), header.size()) < header.size() || header[0] >> 6 != 2 ||
      media::is_rtcp(header))
    return std::nullopt;
  return RtpHeader{GST_READ_UINT16_BE(&header[2]), GST_READ_UINT32_BE(&header[4]),
                   GST_READ_UINT32_BE(&header[8])};
}

void take(Intake& intake, GstPad* input, GstBuffer* buffer) {
  const int64_t now_ns = sidelink_now_ns();
  g_autoptr(GstElement) element = gst_pad_get_parent_element(input);
  const int64_t lead_ns = element != nullptr ? running_lead(element).value_or(0) : 0;
  const int64_t stamp_ns = running_time_at(input, *buffer).value_or(now_ns + lead_ns);
  // A jitter buffer smooths its timestamps, so they can be a little ahead.
  const int64_t read_ns = std::min(now_ns, stamp_ns - lead_ns);
  const std::lock_guard lock(intake.mutex);
  bool sound = true;
  if (!intake.ages) {
    sound = intake.pace.is_kept_by(read_ns);
  } else if (const std::optional<RtpHeader> packet = packet_in(buffer); !packet) {
    if (const std::optional<media::SenderReport> report = report_in(buffer)) intake.ages->on_report(*report);
  } else if (!intake.copies.is_copy(*packet)) {
    intake.chain.on_packet(*packet, buffer->pts);
    sound = intake.ages->on_packet(*packet, read_ns, stamp_ns, lead_ns) && intake.chain.is_whole();
  }
  if (!sound) intake.doubted_ns = std::max(intake.doubted_ns, read_ns);
}

GstPadProbeReturn watch_reports(GstPad* /*input*/, GstPadProbeInfo* info, gpointer data) {
  Reports& reports = *static_cast<Reports*>(data);
  const std::optional<media::SenderReport> report = report_in(gst_pad_probe_info_get_buffer(info));
  const std::lock_guard lock(reports.mutex);
  if (report) reports.last = report;
  return GST_PAD_PROBE_OK;
}

std::optional<media::SenderReport> last_report_at(GstPad* input) {
  Reports& reports = watcher_at<Reports>(input, GST_PAD_PROBE_TYPE_BUFFER, watch_reports, std::nullopt).state;
  const std::lock_guard lock(reports.mutex);
  return reports.last;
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

Intake& intake_at(GstPad* input, const std::optional<RtpAges>& ages) {
  const Watcher<Intake> watcher =
      watcher_at<Intake>(input, GST_PAD_PROBE_TYPE_BUFFER | GST_PAD_PROBE_TYPE_BUFFER_LIST, watch, ages);
  if (ages && watcher.is_new)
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

constexpr const char* kVideoRtp = "application/x-rtp,clock-rate=90000";

// The demuxer of MPEG-TS stamps pictures anew, and nothing shows which of them a loss has spoilt. RTP's
// timestamps are read only at video's usual rate.
bool is_unreadable(const Way& way) {
  return carries(way, "video/mpegts") || (carries(way, "application/x-rtp") && !carries(way, kVideoRtp));
}

// RTP has the camera's own times, up to its depayloader. Otherwise there is only the pace of the pictures.
Intake* intake_on(const Way& way, int64_t delay_ns) {
  if (!stamps_at_reading(way.source.get())) return nullptr;
  for (const std::shared_ptr<GstPad>& input : way.inputs)
    if (carries(input.get(), kVideoRtp)) return &intake_at(input.get(), RtpAges(delay_ns));
  for (size_t i = way.inputs.size(); i-- > 0;)
    if (has_pictures(way.inputs[i].get())) return &intake_at(way.inputs[i].get(), std::nullopt);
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

std::optional<int64_t> came_in_by(const Way& way, const std::optional<Origin>& origin, int64_t lead_ns,
                                  int64_t delay_ns) {
  if (holds_a_still(way) || is_unreadable(way)) return std::nullopt;
  Intake* intake = intake_on(way, delay_ns);
  if (!origin) return std::nullopt;
  // videorate holds each picture until the next has come, and nothing shows which of the two it gives.
  if (intake == nullptr) return evens_the_rate(way) ? std::nullopt : std::optional(origin->earliest_ns);
  const std::lock_guard lock(intake->mutex);
  // A parser or a decoder may move a timestamp on by a picture.
  if (origin->first_ns - lead_ns <= intake->doubted_ns + kFrameLife) return std::nullopt;
  if (!intake->ages) return origin->earliest_ns;
  for (const std::shared_ptr<GstPad>& input : way.report_inputs)
    if (const std::optional<media::SenderReport> report = last_report_at(input.get()))
      intake->ages->on_report(*report);
  const std::optional<int64_t> due_ns = intake->ages->due_by(origin->first_ns);
  return due_ns ? std::optional(std::min(*due_ns, origin->earliest_ns)) : std::nullopt;
}

}  // namespace sidelink::gstreamer
