#include "screens.h"

#include <gst/video/video.h>

#include <algorithm>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "elements.h"

namespace sidelink::gstreamer {
namespace {

struct End {
  std::shared_ptr<GstElement> sink;
  std::string mixer;  // on the way to it
};

struct Walk {
  std::vector<End> ends;
  std::string mixer;
  std::vector<std::shared_ptr<GstPad>> failed;  // at which a branch begins
};

bool mixes(GstElement* element) {
  int inputs = 0;
  const GstElementForeachPadFunc count = [](GstElement*, GstPad* pad, gpointer sum) -> gboolean {
    *static_cast<int*>(sum) += gst_pad_is_linked(pad);
    return TRUE;
  };
  gst_element_foreach_sink_pad(element, count, &inputs);
  return inputs > 1;
}

bool may_be_a_screen(GstElement* sink) {
  const bool writes_files = g_object_class_find_property(G_OBJECT_GET_CLASS(sink), "location") != nullptr;
  return GST_IS_VIDEO_SINK(sink) || (GST_IS_BASE_SINK(sink) && !writes_files && !is_of_kind(sink, "Network"));
}

bool is_video_sink(const End& end) {
  GstElement* sink = end.sink.get();
  return GST_IS_VIDEO_SINK(sink) || (may_be_a_screen(sink) && is_of_kind(sink, "Video"));
}

bool feeds_another_pipeline(GstElement* sink) {
  const std::string_view type = G_OBJECT_TYPE_NAME(sink);
  if (type == "GstInterVideoSink" || type == "GstProxySink" || type == "GstIpcPipelineSink") return true;
  // These may carry a recording instead.
  return (type == "GstShmSink" || type == "GstUnixFdSink" || type == "GstPipeWireSink" ||
          type == "GstInterPipeSink") &&
         GST_IS_BASE_SINK(sink) && takes_pixels(GST_BASE_SINK(sink));
}

bool begins_a_branch(GstPad* pad) {
  g_autoptr(GstElement) element = gst_pad_get_parent_element(pad);
  return element != nullptr && !GST_IS_BIN(element) && element->numsrcpads > 1;
}

gboolean walk_on(GstPad* from, gpointer data) {
  Walk& walk = *static_cast<Walk*>(data);
  g_autoptr(GstPad) pad = gst_pad_get_peer(from);
  if (pad == nullptr) return FALSE;
  if (begins_a_branch(from) && gst_pad_get_last_flow_return(from) <= GST_FLOW_EOS)
    walk.failed.emplace_back(GST_PAD(gst_object_ref(from)), gst_object_unref);
  g_autoptr(GstElement) element = gst_pad_get_parent_element(pad);
  const bool real = element != nullptr && !GST_IS_BIN(element);  // and not a side of a bin's pad
  const std::string mixer = walk.mixer;
  if (real && mixes(element)) walk.mixer = GST_OBJECT_NAME(element);
  if (real && element->numsrcpads == 0)
    walk.ends.push_back({{GST_ELEMENT(gst_object_ref(element)), gst_object_unref}, mixer});
  else
    gst_pad_forward(pad, walk_on, data);
  walk.mixer = mixer;
  return FALSE;  // to go on with the other branches
}

bool leads_to_the_driver(GstPad* from) {
  Walk walk;
  walk_on(from, &walk);
  return std::ranges::any_of(walk.ends, [](const End& end) {
    return may_be_a_screen(end.sink.get()) && Screen::of(GST_BASE_SINK(end.sink.get())).is_drivers();
  });
}

}  // namespace

bool Screens::survey(GstPad* from) {
  Walk walk;
  walk_on(from, &walk);
  const bool has_video_sink = std::ranges::any_of(walk.ends, is_video_sink);
  std::set<GstBaseSink*> sinks;
  std::string no_gate;
  std::string no_road;
  for (const End& end : walk.ends) {
    const std::string name = GST_OBJECT_NAME(end.sink.get());
    if (feeds_another_pipeline(end.sink.get()))
      no_gate =
          name + " hands pictures to another pipeline, where they could wait: put the screen in this one";
    if (!may_be_a_screen(end.sink.get())) continue;
    GstBaseSink* sink = GST_BASE_SINK(end.sink.get());
    const bool drivers = is_video_sink(end) || !has_video_sink;
    if (end.mixer.empty()) {
      sinks.insert(sink);
      Screen::of(sink).set_as_drivers(drivers);
      if (Screen::of(sink).take_strays())
        no_road = "an element before " + name +
                  " holds pictures back or makes new ones, so that screen gets no "
                  "road: take out any queue, videorate or compositor";
    } else if (is_video_sink(end) || (drivers && takes_pixels(sink))) {
      // A gate could not tell an old road from the other input's pictures.
      no_gate = end.mixer + " mixes other pictures with the road, whose age is then not known at " + name +
                ": give sidelinksrc a video sink of its own";
    }
  }
  keep(sinks);
  const std::string& refusal = no_gate.empty() ? no_road : no_gate;
  if (!refusal.empty() && !std::exchange(refused_, true))
    GST_ELEMENT_ERROR(GST_PAD_PARENT(from), STREAM, FAILED, ("%s", refusal.c_str()), (nullptr));
  return no_gate.empty();
}

// A tee stops at the first branch that fails, but passes over one that is not linked.
bool Screens::cut_off_failures(GstPad* from) {
  if (!leads_to_the_driver(from)) return false;
  Walk walk;
  walk_on(from, &walk);
  bool helped = false;
  for (const std::shared_ptr<GstPad>& pad : walk.failed) {
    g_autoptr(GstPad) peer = gst_pad_get_peer(pad.get());
    if (peer == nullptr || leads_to_the_driver(pad.get()) || !gst_pad_unlink(pad.get(), peer)) continue;
    GST_ELEMENT_WARNING(GST_PAD_PARENT(from), STREAM, FAILED,
                        ("the branch at %s:%s takes no pictures, so the screens go on without it",
                         GST_DEBUG_PAD_NAME(pad.get())),
                        (nullptr));
    const std::scoped_lock lock(mutex_);
    cut_.emplace_back(GST_PAD(gst_object_ref(pad.get())), std::exchange(peer, nullptr));
    helped = true;
  }
  return helped;
}

// Unless the application has changed them meanwhile.
void Screens::mend() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [from, to] : std::exchange(cut_, {})) {
    if (GST_PAD_PARENT(from) != nullptr && GST_PAD_PARENT(to) != nullptr)
      gst_pad_link_full(from, to, GST_PAD_LINK_CHECK_HIERARCHY);
    gst_object_unref(from);
    gst_object_unref(to);
  }
}

void Screens::keep(const std::set<GstBaseSink*>& sinks) {
  const std::scoped_lock lock(mutex_);
  for (GstBaseSink* sink : sinks)
    if (!sinks_.contains(sink)) Screen::of(GST_BASE_SINK(gst_object_ref(sink))).join();
  for (GstBaseSink* sink : std::exchange(sinks_, sinks)) {
    if (sinks.contains(sink)) continue;
    Screen::of(sink).leave();
    gst_object_unref(sink);
  }
}

void Screens::blank() {
  const std::scoped_lock lock(mutex_);
  const auto begun = Screen::Clock::now();
  for (GstBaseSink* sink : sinks_) Screen::of(sink).blank();
  for (GstBaseSink* sink : sinks_) Screen::of(sink).await_blank(begun);
}

void Screens::leave() {
  blank();
  keep({});
  mend();
  refused_ = false;
}

}  // namespace sidelink::gstreamer
