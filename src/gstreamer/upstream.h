// The ways by which video comes to a pad.
#pragma once

#include <gst/gst.h>

#include <memory>
#include <vector>

namespace sidelink::gstreamer {

struct Way {
  std::vector<std::shared_ptr<GstPad>> inputs;  // from that pad back to the one that a source feeds
  std::shared_ptr<GstElement> source;           // null if that pad is fed by no element, as inside rtspsrc
  std::vector<std::shared_ptr<GstPad>> report_inputs;  // for RTCP, on this way or any beside it
};

std::vector<Way> ways_to(GstPad* input);

// Whether that input's element takes nothing but those caps there.
bool takes_only(GstPad* input, const char* caps);

}  // namespace sidelink::gstreamer
