// sidelinksrc: the pictures of a car's raw output, and its lost view. It pushes on the thread of the
// library's display, and so is no GstBaseSrc: when a push returns, the screens' gates have said what became
// of the picture, and the car can be told. See journal/gates-at-the-screens.md.
#include <algorithm>

#include "elements.h"
#include "pictures.h"
#include "screens.h"

namespace sidelink::gstreamer {
namespace {

constexpr int64_t kRoadLife = 30 * GST_MSECOND;
constexpr int64_t kNoticeLife = 200 * GST_MSECOND;
constexpr int64_t kRoadsFlowFor = 150 * GST_MSECOND;

struct Source {
  static inline GstElementClass* parent = nullptr;

  GstElement element;
  char* path;
  GstPad* pad;
  SidelinkDisplay* display;
  Screens* screens;

  // Under the object's lock.
  bool playing;
  bool ending;
  bool dropped;  // the last buffer, by the application

  // The display's thread's, while there is one.
  GstVideoInfo info;
  bool ended;
  int64_t stamp;            // of the last buffer
  int64_t recording_until;  // roads flow, but to no screen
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
  source.info = info_of(image);
  g_autoptr(GstCaps) caps = gst_video_info_to_caps(&source.info);
  gst_pad_push_event(source.pad, gst_event_new_caps(caps));
  if (!first) return;
  GstSegment segment;
  gst_segment_init(&segment, GST_FORMAT_TIME);
  gst_pad_push_event(source.pad, gst_event_new_segment(&segment));
}

// Captures can fall just before the last notice, and a recording needs timestamps that rise. A longer way
// back is the pipeline's own doing, as after a seek.
int64_t next_stamp(Source& source, std::optional<int64_t> capture_ns) {
  const std::optional<GstClockTimeDiff> lead = capture_ns ? running_lead(&source.element) : std::nullopt;
  const int64_t running = lead ? std::max<int64_t>(*lead + *capture_ns, 0) : source.stamp;
  return source.stamp = running < source.stamp - kNoticeLife ? running : std::max(running, source.stamp + 1);
}

void end_stream(Source& source) {
  source.ended = true;
  source.screens->leave();
  gst_pad_push_event(source.pad, gst_event_new_eos());
}

// Whether a screen drew the picture. One without a deadline is a notice, which is pushed even in a pause.
bool push(Source& source, const SidelinkImage& image, std::optional<int64_t> deadline_ns) {
  const auto [playing, ending] = locked(source, [&] {
    source.dropped = false;
    return std::pair(source.playing, source.ending);
  });
  if (source.ended) return false;
  const bool vouched = source.screens->survey(source.pad);
  if (deadline_ns && !(playing && vouched)) return false;
  announce(source, image);

  g_autoptr(GstBuffer) buffer = copy_of(image, source.info);
  if (ending) {  // A sink goes on showing its last picture, so that is black.
    deadline_ns.reset();
    gst_buffer_memset(buffer, 0, 16, source.info.offset[1]);
    gst_buffer_memset(buffer, source.info.offset[1], 128, source.info.size - source.info.offset[1]);
  }
  const int64_t capture_ns = deadline_ns ? *deadline_ns - kFrameLife : sidelink_now_ns();
  buffer->pts = next_stamp(source, playing ? std::optional(capture_ns) : std::nullopt);
  buffer->duration = deadline_ns ? kRoadLife : kNoticeLife;
  if (deadline_ns) {
    mark_as_road(buffer, *deadline_ns);
    if (sidelink_now_ns() > *deadline_ns) return false;
  }
  Passage passage(buffer->pts, deadline_ns);
  GstFlowReturn flow = gst_pad_push(source.pad, std::exchange(buffer, nullptr));
  if (flow <= GST_FLOW_EOS && source.screens->cut_off_failures(source.pad)) flow = GST_FLOW_OK;
  const bool failed = flow == GST_FLOW_NOT_LINKED || flow < GST_FLOW_EOS;
  if (failed)
    GST_ELEMENT_ERROR(&source.element, STREAM, FAILED,
                      ("the pipeline takes no pictures: %s", gst_flow_get_name(flow)), (nullptr));
  if (failed || ending || flow == GST_FLOW_EOS) end_stream(source);
  if (locked(source, [&] { return source.dropped; })) return false;
  if (deadline_ns && !passage.met_a_screen()) source.recording_until = sidelink_now_ns() + kRoadsFlowFor;
  return passage.was_shown();
}

// Until the car has been reached, a notice has a size that the pipeline may not take.
void push_notice(Source& source, const SidelinkImage& notice) {
  if (sidelink_now_ns() < source.recording_until) return;
  g_autoptr(GstCaps) ours = gst_pad_get_pad_template_caps(source.pad);
  g_autoptr(GstCaps) taken = gst_pad_peer_query_caps(source.pad, ours);
  g_autoptr(GstCaps) size = gst_caps_new_simple("video/x-raw", "width", G_TYPE_INT, notice.width, "height",
                                                G_TYPE_INT, notice.height, nullptr);
  if (gst_caps_is_empty(taken) || gst_caps_can_intersect(taken, size)) {
    push(source, notice, {});
    return;
  }
  taken = gst_caps_make_writable(taken);
  const auto nearest = [&](const char* side, int pixels) {
    gst_structure_fixate_field_nearest_int(gst_caps_get_structure(taken, 0), side, pixels);
    gst_structure_get_int(gst_caps_get_structure(taken, 0), side, &pixels);
    return pixels;
  };
  push(source, LostView(nearest("width", notice.width), nearest("height", notice.height)).image(), {});
}

bool open_display(Source& source) {
  source.info = {};
  source.ended = false;
  source.stamp = source.recording_until = 0;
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
      path, &viewer, [](void* user, const SidelinkImage* image) { push_notice(source_of(user), *image); });
  if (source.display != nullptr) return true;
  GST_ELEMENT_ERROR(&source.element, RESOURCE, OPEN_READ,
                    ("%s", path == nullptr ? "set `raw` to the path of an output's pipe" : sidelink_error()),
                    (nullptr));
  return false;
}

GstStateChangeReturn change_state(GstElement* element, GstStateChange change) {
  Source& source = source_of(element);
  const GstState next = GST_STATE_TRANSITION_NEXT(change);
  locked(source, [&] { source.playing = next == GST_STATE_PLAYING; });
  if (change == GST_STATE_CHANGE_PLAYING_TO_PAUSED) source.screens->blank();
  if (next == GST_STATE_PLAYING && source.display == nullptr && !open_display(source))
    return GST_STATE_CHANGE_FAILURE;
  const GstStateChangeReturn outcome = Source::parent->change_state(element, change);
  if (change == GST_STATE_CHANGE_PAUSED_TO_READY) {  // The pad is flushing by now, so no push waits.
    sidelink_close_display(std::exchange(source.display, nullptr));
    source.screens->leave();
    locked(source, [&] { source.ending = false; });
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
  if (gst_event_has_name(event, "sidelink-dropped")) locked(source, [&] { source.dropped = true; });
  return GST_EVENT_TYPE(event) != GST_EVENT_SEEK;
}

gboolean answer(GstPad* pad, GstObject* element, GstQuery* query) {
  if (GST_QUERY_TYPE(query) != GST_QUERY_LATENCY) return gst_pad_query_default(pad, element, query);
  // No screen waits for the pipeline's latency, so the other branches may have any.
  gst_query_set_latency(query, TRUE, 0, GST_CLOCK_TIME_NONE);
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
  source.screens = new Screens;
  g_object_set_data_full(G_OBJECT(instance), "screens", source.screens,
                         [](gpointer screens) { delete static_cast<Screens*>(screens); });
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
