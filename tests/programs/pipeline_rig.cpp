// An application of GStreamer's, for test_pipelines.py: pipeline_rig PIPELINE.
//
// Pictures that leave the element named `sensor` get their capture time painted on them. A `testpanel` is a
// video sink with the default settings, and reads that time back. Each line printed has the milliseconds of
// CLOCK_MONOTONIC, and then `drawn PANEL CAPTURE DEADLINE`, `said MESSAGE` or `done`.
// One named `wayland` drops a picture that comes within 25 ms of the last. A `testv4l2src` is a videotestsrc
// of v4l2src's type name, and the sensor's stopping is said.
// Pictures that leave the element named `upload` are said to be in GL memory.
// The orders on its input are `state NAME STATE`, `set NAME PROPERTY VALUE`, `rewind NAME`, `block NAME`,
// `starve NAME`, `mute NAME`, `damage NAME`, `hush NAME`, `key NAME` and `free`.
#include <gst/video/video.h>

#include <atomic>
#include <cstring>
#include <iostream>
#include <sstream>
#include <syncstream>

namespace {

constexpr int kBits = 16;  // in one band, with their opposites in the next

std::atomic<bool> blocked = false;

int64_t now_ms() { return g_get_monotonic_time() / 1000; }

void say(int64_t at, const auto&... words) {
  std::osyncstream line(std::cout);
  line << at;
  ((line << ' ' << words), ...);
  line << std::endl;
}

GstPadProbeReturn paint(GstPad* pad, GstPadProbeInfo* probe, gpointer sensor) {
  g_autoptr(GstCaps) caps = gst_pad_get_current_caps(pad);
  GstVideoInfo info;
  gst_video_info_from_caps(&info, caps);
  GstBuffer* buffer = gst_buffer_make_writable(GST_BUFFER(probe->data));
  probe->data = buffer;
  const uint64_t capture = (gst_element_get_base_time(GST_ELEMENT(sensor)) + buffer->pts) / GST_MSECOND;
  const int bar = info.width / kBits;
  for (int y = info.height * 3 / 8; y < info.height * 5 / 8; ++y)
    for (int bit = 0; bit < kBits; ++bit)
      gst_buffer_memset(buffer, y * info.stride[0] + bit * bar,
                        (capture >> bit & 1) == (y < info.height / 2) ? 225 : 25, bar);
  return GST_PAD_PROBE_OK;
}

GstPadProbeReturn claim_gl_memory(GstPad* /*pad*/, GstPadProbeInfo* probe, gpointer /*data*/) {
  if (GST_EVENT_TYPE(probe->data) != GST_EVENT_CAPS) return GST_PAD_PROBE_OK;
  g_autoptr(GstEvent) given = GST_EVENT(probe->data);
  GstCaps* plain = nullptr;
  gst_event_parse_caps(given, &plain);
  g_autoptr(GstCaps) caps = gst_caps_copy(plain);
  gst_caps_set_features(caps, 0, gst_caps_features_from_string("memory:GLMemory"));
  probe->data = gst_event_new_caps(caps);
  return GST_PAD_PROBE_OK;
}

GstFlowReturn show(GstVideoSink* panel, GstBuffer* buffer) {
  const int64_t at = now_ms();
  if (std::strcmp(GST_OBJECT_NAME(panel), "wayland") == 0) {
    static int64_t last = 0;
    if (at - last < 25) return GST_FLOW_OK;
    last = at;
  }
  g_autoptr(GstCaps) caps = gst_pad_get_current_caps(GST_BASE_SINK_PAD(panel));
  GstVideoInfo info;
  if (!gst_video_info_from_caps(&info, caps) || gst_buffer_get_size(buffer) < info.size)
    return GST_FLOW_ERROR;
  const auto band = [&](int y) {
    uint16_t bits = 0;
    for (int bit = 0; bit < kBits; ++bit) {
      uint8_t level = 0;
      const int x = (2 * bit + 1) * info.width / (2 * kBits);
      gst_buffer_extract(buffer, y * info.stride[0] + x * info.finfo->pixel_stride[0], &level, 1);
      bits |= (level > 128) << bit;
    }
    return bits;
  };
  const uint16_t capture = band(info.height * 7 / 16);
  const GstReferenceTimestampMeta* deadline = gst_buffer_get_reference_timestamp_meta(buffer, nullptr);
  const bool painted = (capture ^ band(info.height * 9 / 16)) == UINT16_MAX;
  say(at, "drawn", GST_OBJECT_NAME(panel), painted ? at - static_cast<uint16_t>(at - capture) : 0,
      deadline != nullptr ? deadline->timestamp / GST_MSECOND : 0);
  return GST_FLOW_OK;
}

void make_panel(gpointer type, gpointer /*data*/) {
  g_autoptr(GstCaps) caps = gst_caps_from_string(
      "video/x-raw,format={I420,NV12,YUY2,BGRx}; video/x-raw(memory:GLMemory),format=I420");
  gst_element_class_set_static_metadata(GST_ELEMENT_CLASS(type), "Panel", "Sink/Video", "For tests", "-");
  gst_element_class_add_pad_template(GST_ELEMENT_CLASS(type),
                                     gst_pad_template_new("sink", GST_PAD_SINK, GST_PAD_ALWAYS, caps));
  GST_VIDEO_SINK_CLASS(type)->show_frame = show;
}

GstBusSyncReply report(GstBus* /*bus*/, GstMessage* given, gpointer /*data*/) {
  g_autoptr(GstMessage) message = given;
  g_autoptr(GError) error = nullptr;
  if (message->type == GST_MESSAGE_ERROR) gst_message_parse_error(message, &error, nullptr);
  if (message->type == GST_MESSAGE_WARNING) gst_message_parse_warning(message, &error, nullptr);
  if (error != nullptr) say(now_ms(), "said", GST_MESSAGE_TYPE_NAME(message), error->message);
  if (message->type == GST_MESSAGE_STATE_CHANGED &&
      std::strcmp(GST_MESSAGE_SRC_NAME(message), "sensor") == 0) {
    GstState was = GST_STATE_NULL;
    GstState is = GST_STATE_NULL;
    gst_message_parse_state_changed(message, &was, &is, nullptr);
    if (was == GST_STATE_PAUSED && is == GST_STATE_READY) say(now_ms(), "said", "the sensor has stopped");
  }
  return GST_BUS_DROP;
}

GstPadProbeReturn hold_up(GstPad* /*pad*/, GstPadProbeInfo* /*probe*/, gpointer /*data*/) {
  blocked.wait(true);
  return GST_PAD_PROBE_REMOVE;
}

GstPadProbeReturn starve(GstPad* /*pad*/, GstPadProbeInfo* /*probe*/, gpointer /*data*/) {
  return blocked ? GST_PAD_PROBE_DROP : GST_PAD_PROBE_REMOVE;
}

// As a compositor does, whose own stream goes on.
GstPadProbeReturn drop_starts(GstPad* /*pad*/, GstPadProbeInfo* probe, gpointer /*data*/) {
  return GST_EVENT_TYPE(probe->data) == GST_EVENT_STREAM_START ? GST_PAD_PROBE_DROP : GST_PAD_PROBE_OK;
}

GstPadProbeReturn mark_as_damaged(GstPad* /*pad*/, GstPadProbeInfo* probe, gpointer /*data*/) {
  probe->data = gst_buffer_make_writable(GST_BUFFER(probe->data));
  GST_BUFFER_FLAG_SET(probe->data, GST_BUFFER_FLAG_CORRUPTED);
  return GST_PAD_PROBE_OK;
}

// As v4l2src does until it has fixed its rate.
GstPadProbeReturn fail_latency(GstPad* /*pad*/, GstPadProbeInfo* probe, gpointer /*data*/) {
  return blocked && GST_QUERY_TYPE(probe->data) == GST_QUERY_LATENCY ? GST_PAD_PROBE_DROP : GST_PAD_PROBE_OK;
}

void obey(GstElement* pipeline, const std::string& line) {
  std::string order, name, key, value;
  std::istringstream(line) >> order >> name >> key >> value;
  g_autoptr(GstElement) found = gst_bin_get_by_name(GST_BIN(pipeline), name.c_str());
  GstElement* element = name == "all" ? pipeline : found;
  if (order == "set") gst_util_set_object_arg(G_OBJECT(element), key.c_str(), value.c_str());
  if (order == "rewind") gst_element_seek_simple(element, GST_FORMAT_TIME, GST_SEEK_FLAG_FLUSH, 0);
  if (order == "rewind") gst_element_get_state(pipeline, nullptr, nullptr, 10 * GST_SECOND);
  for (const GstState state : {GST_STATE_NULL, GST_STATE_READY, GST_STATE_PAUSED, GST_STATE_PLAYING})
    if (order == "state" && key == gst_element_state_get_name(state)) gst_element_set_state(element, state);
  if (order == "mute")
    gst_pad_add_probe(GST_PAD(element->srcpads->data), GST_PAD_PROBE_TYPE_EVENT_DOWNSTREAM, drop_starts,
                      nullptr, nullptr);
  if (order == "key")
    gst_pad_send_event(GST_PAD(element->srcpads->data),
                       gst_video_event_new_upstream_force_key_unit(GST_CLOCK_TIME_NONE, TRUE, 0));
  if (order == "damage")
    gst_pad_add_probe(GST_PAD(element->srcpads->data), GST_PAD_PROBE_TYPE_BUFFER, mark_as_damaged, nullptr,
                      nullptr);
  if (order == "hush") {
    blocked = true;
    gst_pad_add_probe(GST_PAD(element->srcpads->data), GST_PAD_PROBE_TYPE_QUERY_UPSTREAM, fail_latency,
                      nullptr, nullptr);
  }
  const GstPadProbeCallback probe = order == "block" ? hold_up : order == "starve" ? starve : nullptr;
  if (probe != nullptr || order == "free") blocked = probe != nullptr;
  blocked.notify_all();
  if (probe != nullptr)
    gst_pad_add_probe(GST_PAD(element->sinkpads->data), GST_PAD_PROBE_TYPE_BUFFER, probe, nullptr, nullptr);
}

void register_v4l2src() {
  g_autoptr(GstElement) model = gst_element_factory_make("videotestsrc", nullptr);
  GTypeQuery parent;
  g_type_query(G_OBJECT_TYPE(model), &parent);
  gst_element_register(nullptr, "testv4l2src", GST_RANK_NONE,
                       g_type_register_static_simple(parent.type, "GstV4l2Src", parent.class_size, nullptr,
                                                     parent.instance_size, nullptr, {}));
}

}  // namespace

int main(int argc, char** argv) {
  gst_init(&argc, &argv);
  gst_element_register(
      nullptr, "testpanel", GST_RANK_PRIMARY + 100,  // so that autovideosink chooses it
      g_type_register_static_simple(GST_TYPE_VIDEO_SINK, "TestPanel", sizeof(GstVideoSinkClass), make_panel,
                                    sizeof(GstVideoSink), nullptr, {}));
  register_v4l2src();
  g_autoptr(GError) error = nullptr;
  GstElement* pipeline = gst_parse_launch(argv[1], &error);
  if (error != nullptr) g_error("%s", error->message);
  gst_bus_set_sync_handler(GST_ELEMENT_BUS(pipeline), report, nullptr, nullptr);
  if (GstElement* sensor = gst_bin_get_by_name(GST_BIN(pipeline), "sensor"))
    gst_pad_add_probe(GST_PAD(sensor->srcpads->data), GST_PAD_PROBE_TYPE_BUFFER, paint, sensor, nullptr);
  if (GstElement* upload = gst_bin_get_by_name(GST_BIN(pipeline), "upload"))
    gst_pad_add_probe(GST_PAD(upload->srcpads->data), GST_PAD_PROBE_TYPE_EVENT_DOWNSTREAM, claim_gl_memory,
                      nullptr, nullptr);
  gst_element_set_state(pipeline, GST_STATE_PLAYING);
  for (std::string line; std::getline(std::cin, line); say(now_ms(), "done")) obey(pipeline, line);
  std::_Exit(0);
}
