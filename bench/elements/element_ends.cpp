// Either end of a stream at 1280 by 720, through the library or through GStreamer's elements, for ages.py.
//   element_ends send library|element CONFIG FORMAT FILM
//   element_ends show library|element|synchronised RAW      prints each picture's age in nanoseconds
#include <gst/gst.h>
#include <sidelink/vehicle.h>

#include <iostream>
#include <thread>

namespace {

constexpr int kWidth = 1280;
constexpr int kHeight = 720;
constexpr size_t kArea = kWidth * kHeight;
constexpr int64_t kGapNs = 33'333'333;  // Pictures are captured at its multiples, so a deadline tells when.

using Pixels = std::span<const uint8_t>;
using Clock = std::chrono::steady_clock;

[[noreturn]] void shoot(const char* path, const std::string& format,
                        const std::function<void(Pixels, Clock::time_point)>& send) {
  char* bytes = nullptr;
  size_t size = 0;
  if (!g_file_get_contents(path, &bytes, &size, nullptr)) throw std::runtime_error("cannot read the film");
  const Pixels film(reinterpret_cast<uint8_t*>(bytes), size);
  const size_t each = format == "YUY2" ? 2 * kArea : kArea * 3 / 2;
  for (size_t at = 0;; at = (at + each) % size) {
    const Clock::time_point capture(std::chrono::nanoseconds((sidelink_now_ns() / kGapNs + 1) * kGapNs));
    std::this_thread::sleep_until(capture);
    send(film.subspan(at, each), capture);
  }
}

SidelinkPicture picture_of(Pixels pixels, const std::string& format) {
  const auto plane = [&](size_t from, int stride) {
    return SidelinkPlane{&pixels[from], pixels.size() - from, stride};
  };
  if (format == "YUY2") return {SIDELINK_YUYV, kWidth, kHeight, {plane(0, 2 * kWidth)}};
  if (format == "NV12") return {SIDELINK_NV12, kWidth, kHeight, {plane(0, kWidth), plane(kArea, kWidth)}};
  return {SIDELINK_I420,
          kWidth,
          kHeight,
          {plane(0, kWidth), plane(kArea, kWidth / 2), plane(kArea * 5 / 4, kWidth / 2)}};
}

GstElement* launch(const std::string& words) {
  gst_init(nullptr, nullptr);
  GstElement* pipeline = gst_parse_launch(("pipeline. ( " + words + " name=end )").c_str(), nullptr);
  if (pipeline == nullptr || gst_element_set_state(pipeline, GST_STATE_PLAYING) == GST_STATE_CHANGE_FAILURE)
    throw std::runtime_error("cannot start " + words);
  return gst_bin_get_by_name(GST_BIN(pipeline), "end");
}

// This thread stands for that of a camera's element.
void send_by_element(const std::string& config, const std::string& format, const char* film) {
  GstElement* sink = launch("sidelinksink async=false config=" + config);
  GstPad* pad = gst_element_get_static_pad(sink, "sink");
  GstPad* camera = gst_pad_new("camera", GST_PAD_SRC);
  const GstPadQueryFunction say_live = [](GstPad*, GstObject*, GstQuery* query) -> gboolean {
    if (GST_QUERY_TYPE(query) != GST_QUERY_LATENCY) return FALSE;
    gst_query_set_latency(query, TRUE, 0, GST_CLOCK_TIME_NONE);
    return TRUE;
  };
  gst_pad_set_query_function(camera, say_live);
  gst_pad_set_active(camera, TRUE);
  gst_pad_link_full(camera, pad, GST_PAD_LINK_CHECK_NOTHING);
  const std::string caps =
      "video/x-raw,width=1280,height=720,framerate=30/1,pixel-aspect-ratio=1/"
      "1,interlace-mode=progressive,colorimetry=bt601,format=" +
      format;
  GstSegment segment;
  gst_segment_init(&segment, GST_FORMAT_TIME);
  gst_pad_send_event(pad, gst_event_new_stream_start("film"));
  gst_pad_send_event(pad, gst_event_new_caps(gst_caps_from_string(caps.c_str())));
  gst_pad_send_event(pad, gst_event_new_segment(&segment));
  shoot(film, format, [&](Pixels pixels, Clock::time_point capture) {
    g_autoptr(GBytes) bytes = g_bytes_new_static(pixels.data(), pixels.size());
    GstBuffer* buffer = gst_buffer_new_wrapped_bytes(bytes);
    buffer->pts = capture.time_since_epoch().count() - gst_element_get_base_time(sink);
    gst_pad_chain(pad, buffer);
  });
}

void print_age(int64_t deadline_ns) {
  std::cout << sidelink_now_ns() - (deadline_ns - 50'000'000 + kGapNs / 2) / kGapNs * kGapNs << std::endl;
}

void take_buffer(GstElement* /*sink*/, GstBuffer* buffer, GstPad* /*pad*/, gpointer /*user*/) {
  if (const auto* deadline = gst_buffer_get_reference_timestamp_meta(buffer, nullptr))
    print_age(deadline->timestamp);
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv, argv + argc);
  const std::string& way = words.at(2);
  if (words[1] == "send" && way == "library") {
    sidelink::Vehicle car(words.at(3));
    shoot(words.at(5).c_str(), words[4], [&](Pixels pixels, Clock::time_point capture) {
      car.send_picture(picture_of(pixels, words[4]), capture);
    });
  } else if (words[1] == "send") {
    send_by_element(words.at(3), words.at(4), words.at(5).c_str());
  } else if (way == "library") {
    const SidelinkViewer viewer{
        .on_show = [](void*, const SidelinkFrame* frame) { print_age(frame->deadline_ns); }};
    sidelink_open_display(words.at(3).c_str(), &viewer);
  } else {
    GstElement* sink = launch("sidelinksrc raw=" + words.at(3) + " ! fakesink signal-handoffs=true" +
                              (way == "element" ? "" : " sync=true processing-deadline=15000000"));
    g_signal_connect(sink, "handoff", G_CALLBACK(take_buffer), nullptr);
  }
  pause();
}
