// sidelinksink: a whole car, which streams the pipeline's pictures. A picture's first timestamp, less the
// config's delay and any wait that its RTP shows, is its capture time.
#include <gst/base/gstbasesink.h>
#include <gst/video/video.h>
#include <sidelink/sidelink.h>

#include <algorithm>

#include "camera_restart.h"
#include "elements.h"
#include "intake.h"

namespace sidelink::gstreamer {
namespace {

// A source is paused after its sink, and may stamp a picture in between.
constexpr GstClockTime kPausingTime = 50 * GST_MSECOND;
// Two clocks are never read at quite the same instant.
constexpr int64_t kAheadMax = GST_MSECOND;
// Timestamps that run ahead would make a picture that was held up seem fresh. So after one from the future,
// this many must seem fresh before they are believed again.
constexpr int kProbation = 15;
constexpr int kBacklogSaidAfter = 30;  // pictures

struct Sink {
  static inline GstElementClass* parent = nullptr;

  GstBaseSink base;
  char* path;
  SidelinkVehicle* vehicle;
  GstVideoInfo info;
  bool live;      // the source of this segment has said so
  bool stamped;   // It has had a picture with a timestamp.
  int backlog;    // pictures in a row that may have been part of one
  int probation;  // pictures still to be withheld
  int64_t started_ns;
  int64_t came_ns;  // of the last picture
};

Sink& sink_of(GstBaseSink* base) { return *reinterpret_cast<Sink*>(base); }

gboolean start(GstBaseSink* base) {
  g_autofree char* path = nullptr;
  g_object_get(base, "config", &path, nullptr);
  sink_of(base).vehicle = sidelink_open(path);
  sink_of(base).started_ns = sidelink_now_ns();
  if (sink_of(base).vehicle != nullptr) return TRUE;
  GST_ELEMENT_ERROR(base, RESOURCE, OPEN_WRITE,
                    ("%s", path == nullptr ? "set `config` to a car's config file" : sidelink_error()),
                    (nullptr));
  return FALSE;
}

SidelinkPicture picture_of(const GstVideoFrame& frame) {
  const GstVideoFormat format = GST_VIDEO_FRAME_FORMAT(&frame);
  const GstVideoColorimetry& colours = frame.info.colorimetry;
  SidelinkPicture picture{.format = format == GST_VIDEO_FORMAT_I420   ? SIDELINK_I420
                                    : format == GST_VIDEO_FORMAT_NV12 ? SIDELINK_NV12
                                                                      : SIDELINK_YUYV,
                          .width = frame.info.width,
                          .height = frame.info.height,
                          .matrix = colours.matrix == GST_VIDEO_COLOR_MATRIX_BT709    ? SIDELINK_BT709
                                    : colours.matrix == GST_VIDEO_COLOR_MATRIX_BT2020 ? SIDELINK_BT2020
                                                                                      : SIDELINK_BT601,
                          .full_range = colours.range == GST_VIDEO_COLOR_RANGE_0_255};
  for (guint i = 0; i < GST_VIDEO_FRAME_N_PLANES(&frame); ++i) {
    const auto* bytes = static_cast<const uint8_t*>(frame.data[i]);
    const GstMapInfo& memory = frame.map[frame.meta != nullptr ? i : 0];
    picture.planes[i] = {bytes, static_cast<size_t>(memory.data + memory.size - bytes), frame.info.stride[i]};
  }
  return picture;
}

GstFlowReturn refuse(GstBaseSink* base, const char* cause) {
  GST_ELEMENT_ERROR(base, STREAM, FAILED, ("%s", cause), (nullptr));
  return GST_FLOW_ERROR;
}

// One picture that cannot be sent must not end the car's video.
GstFlowReturn withhold(GstBaseSink* base, const char* cause) {
  GST_ELEMENT_WARNING(base, STREAM, ENCODE, ("%s", cause), (nullptr));
  return GST_FLOW_OK;
}

// None if it cannot say yet, as a camera that has not fixed its rate.
std::optional<bool> is_told_live(GstPad* input) {
  g_autoptr(GstQuery) query = gst_query_new_latency();
  if (!gst_pad_peer_query(input, query)) return std::nullopt;
  gboolean live = FALSE;
  gst_query_parse_latency(query, &live, nullptr, nullptr);
  return live != FALSE;
}

// The sources are asked too, since an element that paces its pictures says that they are live wherever they
// came from. A logo may come from a file: a still beside a camera is an overlay, or else is withheld.
std::optional<bool> is_live(GstBaseSink* base) {
  std::optional<bool> live = true;
  std::vector<Way> ways = ways_to(base->sinkpad);
  if (!std::ranges::all_of(ways, holds_a_still)) std::erase_if(ways, holds_a_still);
  for (const Way& way : ways) {
    const std::optional<bool> told = is_told_live(way.inputs.back().get());
    if (told == false) return false;
    if (!told) live.reset();
  }
  return live ? is_told_live(base->sinkpad) : live;
}

// In running time. None if the picture may have been part of a backlog, or has nothing of any camera's.
std::optional<int64_t> time_of_coming(Sink& sink, GstClockTime pts, int64_t running_ns, int64_t lead_ns) {
  std::optional<int64_t> came_ns = running_ns;
  bool drawn = false;
  for (const Way& way : without_overlays(ways_to(sink.base.sinkpad))) {
    const std::optional<Origin> origin = origin_of(way, pts, running_ns);
    const bool sound = is_kept_sound(way, sink.started_ns);
    const std::optional<int64_t> by_way =
        came_in_by(way, origin, lead_ns, sidelink_capture_delay_ns(sink.vehicle));
    if (origin && !origin->drawn) continue;
    came_ns = std::min(came_ns, sound ? by_way : std::nullopt);
    drawn = true;
  }
  if (!drawn) came_ns.reset();
  sink.backlog = came_ns ? 0 : std::min(sink.backlog + 1, kBacklogSaidAfter + 1);
  if (sink.backlog == kBacklogSaidAfter)
    withhold(&sink.base,
             "pictures are withheld: the source stamps them as it reads them, and they come too late or too "
             "unevenly to be told from a backlog; or a lost packet has spoilt them until the next key frame; "
             "or videorate or intervideosrc stamps them anew, or imagefreeze repeats them; or they come as "
             "MPEG-TS, or as RTP whose clock-rate is not 90000");
  return came_ns;
}

bool is_believed(Sink& sink, int64_t age_ns) {
  if (age_ns < -kAheadMax) {
    if (std::exchange(sink.probation, kProbation) == 0)
      withhold(&sink.base, "pictures are withheld: a timestamp in the future cannot be a capture time");
    return false;
  }
  if (sink.probation == 0) return true;
  if (age_ns <= kFrameLife) --sink.probation;
  return false;
}

GstFlowReturn render(GstBaseSink* base, GstBuffer* buffer) {
  Sink& sink = sink_of(base);
  // A camera's restart can leave an element with one such picture.
  if (!is_stamped(*buffer, base->segment))
    return (sink.stamped ? withhold : refuse)(base,
                                              "a picture has no timestamp, so its capture time is not known");
  const std::optional<GstClockTime> running = running_time_of(*buffer, base->segment);
  if (!running) return GST_FLOW_OK;
  sink.stamped = true;
  const std::optional<bool> live = sink.live ? true : is_live(base);
  if (!live) return withhold(base, "a picture is withheld: its source has not said whether it is live");
  sink.live = *live;
  if (!sink.live)
    return refuse(base,
                  "the source is not live, so its timestamps are not capture times, and a pipe or a file "
                  "may hold old pictures: read the camera in this pipeline, and give an appsrc is-live=true");
  const std::optional<GstClockTimeDiff> lead = running_lead(GST_ELEMENT(base));
  if (!lead) return refuse(base, "the pipeline has no clock, so capture times are not known");
  // Running time stands still in a pause, so a picture from before one would seem that much younger.
  const GstClockTime paused_at = gst_element_get_start_time(GST_ELEMENT(base));
  if (GST_CLOCK_TIME_IS_VALID(paused_at) && paused_at > 0 && *running < paused_at + kPausingTime)
    return GST_FLOW_OK;
  const auto running_ns = static_cast<int64_t>(*running);
  const std::optional<int64_t> came_ns = time_of_coming(sink, buffer->pts, running_ns, *lead);
  // A mixer may draw one picture again.
  if (!came_ns || std::exchange(sink.came_ns, *came_ns) == *came_ns) return GST_FLOW_OK;
  const int64_t stamp_ns = *came_ns - *lead + gst_base_sink_get_ts_offset(base);
  const int64_t now_ns = sidelink_now_ns();
  if (!is_believed(sink, now_ns - stamp_ns)) return GST_FLOW_OK;

  if (is_damaged(*buffer)) return withhold(base, "a picture is withheld: it is marked as damaged");

  GstVideoFrame frame;
  if (!gst_video_frame_map(&frame, &sink.info, buffer, GST_MAP_READ))
    return refuse(base, "a buffer does not hold the picture that its caps describe");
  const SidelinkPicture picture = picture_of(frame);
  const bool sent = sidelink_send_picture(sink.vehicle, &picture, std::min(stamp_ns, now_ns));
  gst_video_frame_unmap(&frame);
  return sent ? GST_FLOW_OK : withhold(base, sidelink_error());
}

void make_class(gpointer type, gpointer /*data*/) {
  gst_element_class_set_static_metadata(GST_ELEMENT_CLASS(type), "Sidelink sink", "Sink/Video/Network",
                                        "Streams a camera to the cars behind", "The sidelink authors");
  describe<Sink>(GST_ELEMENT_CLASS(type), GST_PAD_SINK,
                 "video/x-raw,format={I420,NV12,YUY2},width=[16,4096,2],height=[16,4096,2],"
                 "framerate=[0/1,2147483647/1],pixel-aspect-ratio=1/1,interlace-mode=progressive",
                 "config", "The car's config file");
  GstBaseSinkClass* sink = GST_BASE_SINK_CLASS(type);
  sink->start = start;
  sink->render = render;
  sink->stop = [](GstBaseSink* base) -> gboolean {
    sidelink_close(std::exchange(sink_of(base).vehicle, nullptr));
    return TRUE;
  };
  sink->event = [](GstBaseSink* base, GstEvent* event) {
    if (GST_EVENT_TYPE(event) == GST_EVENT_SEGMENT) sink_of(base).live = false;
    return GST_BASE_SINK_CLASS(Sink::parent)->event(base, event);
  };
  sink->set_caps = [](GstBaseSink* base, GstCaps* caps) {
    return gst_video_info_from_caps(&sink_of(base).info, caps);
  };
  // With no times, the base class does not hold a picture back for the pipeline's latency.
  sink->get_times = [](GstBaseSink*, GstBuffer*, GstClockTime* from, GstClockTime* to) {
    *from = *to = GST_CLOCK_TIME_NONE;
  };
  // A camera may then hand over padded rows as they are.
  sink->propose_allocation = [](GstBaseSink*, GstQuery* query) -> gboolean {
    gst_query_add_allocation_meta(query, GST_VIDEO_META_API_TYPE, nullptr);
    return TRUE;
  };
}

void make_instance(GTypeInstance* instance, gpointer /*type*/) {
  gst_base_sink_set_processing_deadline(GST_BASE_SINK(instance), 0);
  gst_base_sink_set_last_sample_enabled(GST_BASE_SINK(instance), FALSE);  // A camera has few buffers.
}

}  // namespace

GType register_sink() {
  return g_type_register_static_simple(GST_TYPE_BASE_SINK, "GstSidelinkSink", sizeof(GstBaseSinkClass),
                                       make_class, sizeof(Sink), make_instance, {});
}

}  // namespace sidelink::gstreamer
