// sidelinksrc: the pictures of a car's raw output, and its lost view. It pushes on the thread of the
// library's display, and so is no GstBaseSrc: nothing waits between the reading of the clock and the sink,
// and the car can be told what became of each picture. See journal/gstreamer-elements.md.
#include <gst/video/video.h>
#include <sidelink/sidelink.h>

#include <algorithm>
#include <cstring>

#include "elements.h"

namespace sidelink::gstreamer {
namespace {

constexpr int64_t kFrameLife = 50 * GST_MSECOND;
// A video sink's defaults. It shows a buffer that long after its timestamp, and drops one that comes over
// kSinkLateness after its end. So buffers are made to end where that is their deadline.
constexpr int64_t kSinkDelay = 15 * GST_MSECOND;
constexpr int64_t kSinkLateness = 5 * GST_MSECOND;
constexpr int64_t kNoticeLife = 200 * GST_MSECOND;

struct Source {
  static inline GstElementClass* parent = nullptr;

  GstElement element;
  char* path;
  GstPad* pad;
  SidelinkDisplay* display;

  // Under the object's lock.
  bool playing;
  bool ending;
  bool pushing_road;
  GList* flushing;             // pads
  std::optional<bool> timely;  // what the pipeline has said of the last buffer
  bool reported;               // by the sink
  int64_t stamp;               // of the last buffer

  // The display's thread's, while there is one.
  GstVideoInfo info;
  bool ended;
  bool sink_reports;  // Then its silence means that a filter has dropped the buffer to catch up.
};

Source& source_of(gpointer object) { return *static_cast<Source*>(object); }

template <typename Body>
auto locked(Source& source, Body body) {
  [[maybe_unused]] g_autoptr(GMutexLocker) lock = g_mutex_locker_new(GST_OBJECT_GET_LOCK(&source));
  return body();
}

void announce(Source& source, const SidelinkImage& image) {
  if (source.info.width == image.width && source.info.height == image.height) return;
  const bool first = source.info.width == 0;
  if (first) {
    g_autofree char* name = gst_pad_create_stream_id(source.pad, &source.element, nullptr);
    GstEvent* start = gst_event_new_stream_start(name);
    gst_event_set_group_id(start, gst_util_group_id_next());
    gst_pad_push_event(source.pad, start);
  }
  gst_video_info_set_format(&source.info, GST_VIDEO_FORMAT_I420, image.width, image.height);
  gst_video_colorimetry_from_string(&source.info.colorimetry, GST_VIDEO_COLORIMETRY_BT601);
  g_autoptr(GstCaps) caps = gst_video_info_to_caps(&source.info);
  gst_pad_push_event(source.pad, gst_event_new_caps(caps));
  if (!first) return;
  GstSegment segment;
  gst_segment_init(&segment, GST_FORMAT_TIME);
  gst_pad_push_event(source.pad, gst_event_new_segment(&segment));
}

// A sink keeps its last buffer, and the image is only lent.
GstBuffer* copy_of(const SidelinkImage& image, const GstVideoInfo& info) {
  auto* bytes = static_cast<uint8_t*>(info.size == image.size ? g_malloc(info.size) : g_malloc0(info.size));
  const uint8_t* from = image.i420;
  for (int plane = 0; plane < 3; ++plane) {
    const int width = GST_VIDEO_INFO_COMP_WIDTH(&info, plane);
    for (int y = 0; y < GST_VIDEO_INFO_COMP_HEIGHT(&info, plane); ++y, from += width)
      std::memcpy(bytes + info.offset[plane] + y * info.stride[plane], from, width);
  }
  return gst_buffer_new_wrapped(bytes, info.size);
}

// Whether the pipeline took the picture. One without a deadline is a notice, which is pushed even in a pause:
// a paused sink shows it in place of the last road.
bool push_picture(Source& source, const SidelinkImage& image, std::optional<int64_t> deadline_ns) {
  const auto [playing, ending] = locked(source, [&] {
    source.pushing_road = deadline_ns && source.playing && !source.ending;
    return std::pair(source.playing, source.ending);
  });
  if (source.ended || (deadline_ns && !playing)) return false;
  const bool road = deadline_ns && !ending;
  announce(source, image);

  g_autoptr(GstBuffer) buffer = copy_of(image, source.info);
  if (ending) {  // A sink goes on showing its last picture, so that is black.
    gst_buffer_memset(buffer, 0, 16, source.info.offset[1]);
    gst_buffer_memset(buffer, source.info.offset[1], 128, source.info.size - source.info.offset[1]);
  }
  const std::optional<GstClockTimeDiff> lead = playing ? running_lead(&source.element) : std::nullopt;
  const int64_t capture =
      lead ? *lead + (road ? *deadline_ns - kFrameLife : sidelink_now_ns() - kSinkDelay) : 0;
  const int64_t stamp = locked(source, [&] {
    source.timely.reset();
    source.reported = false;
    return source.stamp = std::max(capture, source.stamp + 1);
  });
  buffer->pts = stamp;
  buffer->duration = kNoticeLife;
  if (road) {
    buffer->duration = std::max<int64_t>(capture + kFrameLife - kSinkDelay - kSinkLateness - stamp, 1);
    g_autoptr(GstCaps) kind = gst_caps_new_empty_simple("timestamp/x-sidelink-deadline");
    gst_buffer_add_reference_timestamp_meta(buffer, kind, *deadline_ns, GST_CLOCK_TIME_NONE);
    if (sidelink_now_ns() > *deadline_ns) return false;
  }
  const GstFlowReturn flow = gst_pad_push(source.pad, std::exchange(buffer, nullptr));
  const bool failed = flow == GST_FLOW_NOT_LINKED || flow < GST_FLOW_EOS;
  if (failed)
    GST_ELEMENT_ERROR(&source.element, STREAM, FAILED,
                      ("the pipeline takes no pictures: %s", gst_flow_get_name(flow)), (nullptr));
  source.ended = failed || ending || flow == GST_FLOW_EOS;
  if (source.ended) gst_pad_push_event(source.pad, gst_event_new_eos());
  return flow == GST_FLOW_OK && locked(source, [&] {
           source.sink_reports |= source.reported;
           return source.timely.value_or(!source.sink_reports);
         });
}

GList* take_flushing(Source& source) {
  return locked(source, [&] { return std::exchange(source.flushing, nullptr); });
}

// A flush ends only here, when no road is on its way any more.
bool push(Source& source, const SidelinkImage& image, std::optional<int64_t> deadline_ns) {
  g_autolist(GstPad) pads = take_flushing(source);
  for (const GList* each = pads; each != nullptr; each = each->next) {
    gst_pad_push_event(GST_PAD(each->data), gst_event_new_flush_stop(FALSE));
    source.info = {};  // so that the stream is announced again
  }
  const bool taken = push_picture(source, image, deadline_ns);
  locked(source, [&] { source.pushing_road = false; });
  return taken;
}

// A sink that is paused with a road in its hands would keep it on the screen, hold up the notice that is to
// replace it, and show it again later. A branch that records is left alone, because a flush empties its file.
gboolean flush_screens(GstPad* pad, gpointer element) {
  Source& source = source_of(element);
  g_autoptr(GstQuery) recording = gst_query_new_uri();
  g_autoptr(GstPad) next = gst_pad_get_peer(pad);
  if (!gst_pad_peer_query(pad, recording)) {
    gst_pad_push_event(pad, gst_event_new_flush_start());
    locked(source, [&] { source.flushing = g_list_prepend(source.flushing, gst_object_ref(pad)); });
  } else if (next != nullptr) {
    gst_pad_forward(next, flush_screens, element);
  }
  return FALSE;  // to go on with the other branches
}

bool open_display(Source& source) {
  source.info = {};
  source.ended = source.sink_reports = false;
  const SidelinkViewer viewer{.user = &source,
                              .on_show =
                                  [](void* user, const SidelinkFrame* frame) {
                                    if (!push(source_of(user), *frame->image, frame->deadline_ns))
                                      sidelink_drop_frame(frame);
                                  },
                              .on_refused =
                                  [](void* user, const char* reason) {
                                    GST_ELEMENT_WARNING(user, RESOURCE, READ, ("%s", reason), (nullptr));
                                  }};
  g_autofree char* path = nullptr;
  g_object_get(&source, "raw", &path, nullptr);
  source.display = sidelink_open_display_with_notices(
      path, &viewer, [](void* user, const SidelinkImage* image) { push(source_of(user), *image, {}); });
  if (source.display != nullptr) return true;
  GST_ELEMENT_ERROR(&source.element, RESOURCE, OPEN_READ,
                    ("%s", path == nullptr ? "set `raw` to the path of an output's pipe" : sidelink_error()),
                    (nullptr));
  return false;
}

GstStateChangeReturn change_state(GstElement* element, GstStateChange change) {
  Source& source = source_of(element);
  const GstState next = GST_STATE_TRANSITION_NEXT(change);
  const bool pushing_road = locked(source, [&] {
    source.playing = next == GST_STATE_PLAYING;
    return source.pushing_road;
  });
  if (change == GST_STATE_CHANGE_PLAYING_TO_PAUSED && pushing_road) flush_screens(source.pad, element);
  if (next == GST_STATE_PLAYING && source.display == nullptr && !open_display(source))
    return GST_STATE_CHANGE_FAILURE;
  const GstStateChangeReturn outcome = Source::parent->change_state(element, change);
  if (change == GST_STATE_CHANGE_PAUSED_TO_READY) {  // The pad is flushing by now, so no push waits.
    sidelink_close_display(std::exchange(source.display, nullptr));
    g_list_free_full(take_flushing(source), gst_object_unref);
    locked(source, [&] {
      source.ending = false;
      source.stamp = 0;
    });
  }
  return next == GST_STATE_PAUSED && outcome != GST_STATE_CHANGE_FAILURE ? GST_STATE_CHANGE_NO_PREROLL
                                                                         : outcome;
}

gboolean send_event(GstElement* element, GstEvent* event) {
  if (GST_EVENT_TYPE(event) != GST_EVENT_EOS) return Source::parent->send_event(element, event);
  gst_event_unref(event);
  return locked(source_of(element), [&] { return source_of(element).ending = true; });
}

gboolean take_event(GstPad* /*pad*/, GstObject* element, GstEvent* given) {
  g_autoptr(GstEvent) event = given;
  Source& source = source_of(element);
  GstClockTimeDiff lateness = 0;
  GstClockTime stamp = GST_CLOCK_TIME_NONE;
  if (GST_EVENT_TYPE(event) == GST_EVENT_QOS) gst_event_parse_qos(event, nullptr, nullptr, &lateness, &stamp);
  locked(source, [&] {
    if (gst_event_has_name(event, "sidelink-dropped")) source.timely = false;
    if (!std::cmp_equal(stamp, source.stamp)) return;
    source.reported = true;
    source.timely = lateness <= kFrameLife - kSinkDelay;
  });
  return GST_EVENT_TYPE(event) != GST_EVENT_SEEK;
}

gboolean answer(GstPad* pad, GstObject* element, GstQuery* query) {
  if (GST_QUERY_TYPE(query) != GST_QUERY_LATENCY) return gst_pad_query_default(pad, element, query);
  // A sink holds every picture back for the least latency, so any more would only make pictures older.
  gst_query_set_latency(query, TRUE, 0, kFrameLife);
  return TRUE;
}

void make_class(gpointer type, gpointer /*data*/) {
  GstElementClass* element = GST_ELEMENT_CLASS(type);
  gst_element_class_set_static_metadata(element, "Sidelink source", "Source/Video",
                                        "Gives the video that a car watches", "The sidelink authors");
  describe<Source>(element, GST_PAD_SRC,
                   "video/x-raw,format=I420,width=[16,4096,2],height=[16,4096,2],framerate=0/1", "raw",
                   "The `raw` pipe of one of the car's outputs");
  element->change_state = change_state;
  element->send_event = send_event;
}

void make_instance(GTypeInstance* instance, gpointer type) {
  Source& source = source_of(instance);
  source.pad =
      gst_pad_new_from_template(gst_element_class_get_pad_template(GST_ELEMENT_CLASS(type), "src"), "src");
  gst_pad_set_event_function(source.pad, take_event);
  gst_pad_set_query_function(source.pad, answer);
  gst_pad_use_fixed_caps(source.pad);
  gst_element_add_pad(&source.element, source.pad);
  GST_OBJECT_FLAG_SET(instance, GST_ELEMENT_FLAG_SOURCE);
}

}  // namespace

GType register_source() {
  return g_type_register_static_simple(GST_TYPE_ELEMENT, "GstSidelinkSrc", sizeof(GstElementClass),
                                       make_class, sizeof(Source), make_instance, {});
}

}  // namespace sidelink::gstreamer
