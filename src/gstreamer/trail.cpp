#include "trail.h"

#include <gst/video/gstvideoaggregator.h>
#include <sidelink/sidelink.h>

#include <algorithm>
#include <deque>
#include <span>

#include "elements.h"
#include "watcher.h"

namespace sidelink::gstreamer {
namespace {

// A picture that so many have followed is too old.
constexpr size_t kPassingsMax = 256;

struct Passing {
  GstClockTime pts = GST_CLOCK_TIME_NONE;
  int64_t running_ns = 0;
  int64_t at_ns = 0;
  const GstPad* input = nullptr;  // at a mixer's output: one of those that it drew, with that picture's stamp
  GstClockTime drawn_pts = GST_CLOCK_TIME_NONE;
};

struct Passings {
  static constexpr const char* kKey = "sidelink-passings";

  void add(const Passing& passing) {
    const std::lock_guard lock(mutex);
    if (all.size() == kPassingsMax) all.pop_back();
    all.push_front(passing);
  }

  std::optional<Passing> newest(auto fits) {
    const std::lock_guard lock(mutex);
    const auto found = std::ranges::find_if(all, fits);
    return found == all.end() ? std::nullopt : std::optional(*found);
  }

  std::deque<Passing> all;
  std::mutex mutex;
};

GstPadProbeReturn watch_input(GstPad* input, GstPadProbeInfo* info, gpointer data) {
  const GstBuffer& buffer = *gst_pad_probe_info_get_buffer(info);
  if (const std::optional<int64_t> running_ns = running_time_at(input, buffer))
    static_cast<Passings*>(data)->add({buffer.pts, *running_ns, sidelink_now_ns()});
  return GST_PAD_PROBE_OK;
}

// This runs on the mixer's own thread, before it chooses the next pictures.
GstPadProbeReturn watch_mixer(GstPad* output, GstPadProbeInfo* info, gpointer data) {
  g_autoptr(GstElement) mixer = gst_pad_get_parent_element(output);
  if (mixer == nullptr) return GST_PAD_PROBE_OK;
  GST_OBJECT_LOCK(mixer);
  for (const GList* each = mixer->sinkpads; each != nullptr; each = each->next) {
    const GstBuffer* drawn =
        gst_video_aggregator_pad_get_current_buffer(GST_VIDEO_AGGREGATOR_PAD(each->data));
    static_cast<Passings*>(data)->add({.pts = gst_pad_probe_info_get_buffer(info)->pts,
                                       .input = GST_PAD(each->data),
                                       .drawn_pts = drawn != nullptr ? drawn->pts : GST_CLOCK_TIME_NONE});
  }
  GST_OBJECT_UNLOCK(mixer);
  return GST_PAD_PROBE_OK;
}

Passings& passings_at(GstPad* pad, GstPadProbeCallback probe) {
  return watcher_at<Passings>(pad, GST_PAD_PROBE_TYPE_BUFFER, probe, std::deque<Passing>()).state;
}

// What came to that input of its element, of the picture that left it. One with no timestamp was not drawn.
std::optional<Passing> before(GstPad* input, GstElement* element, const std::optional<Passing>& after) {
  Passings& came = passings_at(input, watch_input);
  g_autoptr(GstPad) output =
      GST_IS_VIDEO_AGGREGATOR(element) ? gst_element_get_static_pad(element, "src") : nullptr;
  Passings* mixed = output != nullptr ? &passings_at(output, watch_mixer) : nullptr;
  if (!after || !GST_CLOCK_TIME_IS_VALID(after->pts)) return after;
  const auto with_pts = [&](GstClockTime pts) {
    return came.newest([&](const Passing& each) { return each.pts == pts && each.at_ns <= after->at_ns; });
  };
  if (mixed != nullptr) {
    const std::optional<Passing> drawing =
        mixed->newest([&](const Passing& each) { return each.pts == after->pts && each.input == input; });
    if (!drawing) return std::nullopt;
    return GST_CLOCK_TIME_IS_VALID(drawing->drawn_pts) ? with_pts(drawing->drawn_pts) : Passing{};
  }
  // Another kind of mixer has stamps of its own, which may be the same as its inputs' by chance.
  if (const std::optional<Passing> same = with_pts(after->pts); same && !is_of_kind(element, "Compositor"))
    return same;
  return came.newest([&](const Passing& each) {
    return each.running_ns <= after->running_ns && each.at_ns <= after->at_ns;
  });
}

}  // namespace

bool has_pictures(GstPad* input) {
  g_autoptr(GstCaps) caps = gst_pad_get_current_caps(input);
  return caps != nullptr && gst_structure_has_name(gst_caps_get_structure(caps, 0), "video/x-raw");
}

std::optional<int64_t> running_time_at(GstPad* input, const GstBuffer& buffer) {
  g_autoptr(GstEvent) event = gst_pad_get_sticky_event(input, GST_EVENT_SEGMENT, 0);
  if (event == nullptr) return std::nullopt;
  const GstSegment* segment = nullptr;
  gst_event_parse_segment(event, &segment);
  const std::optional<GstClockTime> running = running_time_of(buffer, *segment);
  return running ? std::optional(static_cast<int64_t>(*running)) : std::nullopt;
}

std::optional<Origin> origin_of(const Way& way, GstClockTime pts, int64_t running_ns) {
  std::optional<Passing> passing = Passing{pts, running_ns, sidelink_now_ns()};
  int64_t earliest_ns = running_ns;
  for (const std::shared_ptr<GstPad>& input : std::span(way.inputs).subspan(1)) {
    g_autoptr(GstElement) element = gst_pad_get_parent_element(input.get());
    if (element == nullptr || GST_IS_BIN(element) || !has_pictures(input.get())) continue;
    passing = before(input.get(), element, passing);
    if (passing) earliest_ns = std::min(earliest_ns, passing->running_ns);
  }
  if (!passing) return std::nullopt;
  return Origin{GST_CLOCK_TIME_IS_VALID(passing->pts), passing->running_ns, earliest_ns};
}

}  // namespace sidelink::gstreamer
