// State that is fed by a probe on a pad, and lives as long as that pad.
#pragma once

#include <gst/gst.h>

#include <mutex>

namespace sidelink::gstreamer {

template <typename State>
struct Watcher {
  State& state;
  bool is_new;
};

// The first call for a pad makes the state from `start`, and gives it to `probe` from then on.
template <typename State>
Watcher<State> watcher_at(GstPad* pad, int probed, GstPadProbeCallback probe, auto start) {
  static std::mutex mutex;  // Two sinks may share a camera.
  const std::lock_guard lock(mutex);
  if (void* known = g_object_get_data(G_OBJECT(pad), State::kKey))
    return {*static_cast<State*>(known), false};
  auto* state = new State{start};
  g_object_set_data_full(G_OBJECT(pad), State::kKey, state,
                         [](gpointer old) { delete static_cast<State*>(old); });
  gst_pad_add_probe(pad, static_cast<GstPadProbeType>(probed), probe, state, nullptr);
  return {*state, true};
}

}  // namespace sidelink::gstreamer
