// A buffer's flag does not say whether it is a key frame. A depayloader may call anything with parameter sets
// one, or everything, and a USB camera's driver nothing.
#pragma once

#include <gst/gst.h>

#include <string_view>

#include "rtp_chain.h"

namespace sidelink::gstreamer {

class KeyFrames {
 public:
  // Whether the buffer that leaves by that pad is known to stand alone.
  bool is_one(GstPad* output, GstBuffer* buffer) {
    const bool is_delta = GST_BUFFER_FLAG_IS_SET(buffer, GST_BUFFER_FLAG_DELTA_UNIT);
    marks_deltas_ = marks_deltas_ || is_delta;
    g_autoptr(GstCaps) caps = gst_pad_get_current_caps(output);
    if (caps == nullptr) return false;
    const GstStructure* said = gst_caps_get_structure(caps, 0);
    const std::string_view codec = gst_structure_get_name(said);
    if (codec.starts_with("image/") || codec == "video/x-raw" || codec == "video/x-bayer" ||
        codec == "video/x-dv")
      return true;
    int version = 0;
    const bool is_mpeg4 = gst_structure_get_int(said, "mpegversion", &version) && version == 4;
    if (!is_mpeg4 && codec != "video/x-h265" && codec != "video/x-h264") return marks_deltas_ && !is_delta;
    GstMapInfo memory;
    if (!gst_buffer_map(buffer, &memory, GST_MAP_READ)) return false;
    const std::span<const uint8_t> bytes(memory.data, memory.size);
    const bool has_start_codes =
        g_strcmp0(gst_structure_get_string(said, "stream-format"), "byte-stream") == 0;
    const bool is_key =
        is_mpeg4 ? has_key_plane(bytes) : has_key_slice(bytes, codec == "video/x-h265", has_start_codes);
    gst_buffer_unmap(buffer, &memory);
    return is_key;
  }

 private:
  bool marks_deltas_ = false;
};

}  // namespace sidelink::gstreamer
