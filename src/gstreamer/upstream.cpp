#include "upstream.h"

#include <set>

namespace sidelink::gstreamer {
namespace {

struct Walk {
  std::set<GstPad*> met;
  std::vector<std::shared_ptr<GstPad>> inputs;  // so far
  std::vector<Way> ways;
  std::vector<std::shared_ptr<GstPad>> report_inputs;
};

gboolean walk_back(GstPad* input, gpointer data) {
  Walk& walk = *static_cast<Walk*>(data);
  g_autoptr(GstPad) output = gst_pad_get_peer(input);
  if (output == nullptr || !walk.met.insert(input).second) return FALSE;
  // An input for reports is linked to its element's video inside, but brings none.
  if (takes_only(input, "application/x-rtcp; application/x-srtcp")) return FALSE;
  if (g_autoptr(GstElement) element = gst_pad_get_parent_element(input); element != nullptr) {
    if (GstPad* reports = gst_element_get_static_pad(element, "sink_rtcp"))  // a jitter buffer's
      walk.report_inputs.emplace_back(reports, gst_object_unref);
  }
  walk.inputs.emplace_back(GST_PAD(gst_object_ref(input)), gst_object_unref);
  const GstPadForwardFunction any = [](GstPad*, gpointer) -> gboolean { return TRUE; };
  if (gst_pad_forward(output, any, nullptr)) {
    gst_pad_forward(output, walk_back, data);
  } else {
    walk.ways.push_back({walk.inputs, nullptr});
    if (GstElement* source = gst_pad_get_parent_element(output))
      walk.ways.back().source.reset(source, gst_object_unref);
  }
  walk.inputs.pop_back();
  return FALSE;  // to go on with the other inputs
}

}  // namespace

std::vector<Way> ways_to(GstPad* input) {
  Walk walk;
  walk_back(input, &walk);
  for (Way& way : walk.ways) way.report_inputs = walk.report_inputs;
  return walk.ways;
}

bool takes_only(GstPad* input, const char* caps) {
  g_autoptr(GstCaps) taken = gst_pad_get_pad_template_caps(input);
  g_autoptr(GstCaps) wanted = gst_caps_from_string(caps);
  return gst_caps_is_subset(taken, wanted);
}

}  // namespace sidelink::gstreamer
