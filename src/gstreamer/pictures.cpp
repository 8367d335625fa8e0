#include "pictures.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace sidelink::gstreamer {
namespace {

GstCaps* kind_of_deadlines() { return gst_caps_new_empty_simple("timestamp/x-sidelink-deadline"); }

int drawable_side(int pixels) { return std::clamp(pixels / 2 * 2, 16, 4096); }

}  // namespace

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

GstVideoInfo info_of(const SidelinkImage& image) {
  GstVideoInfo info;
  gst_video_info_set_format(&info, GST_VIDEO_FORMAT_I420, image.width, image.height);
  gst_video_colorimetry_from_string(&info.colorimetry, GST_VIDEO_COLORIMETRY_BT601);
  info.chroma_site = GST_VIDEO_CHROMA_SITE_JPEG;  // The default varies with the size, which ends a recording.
  return info;
}

void mark_as_road(GstBuffer* buffer, int64_t deadline_ns) {
  g_autoptr(GstCaps) kind = kind_of_deadlines();
  gst_buffer_add_reference_timestamp_meta(buffer, kind, deadline_ns, GST_CLOCK_TIME_NONE);
}

bool is_marked_as_road(GstBuffer* buffer) {
  g_autoptr(GstCaps) kind = kind_of_deadlines();
  return gst_buffer_get_reference_timestamp_meta(buffer, kind) != nullptr;
}

LostView::LostView(int width, int height)
    : width_(drawable_side(width)), height_(drawable_side(height)), pixels_(width_ * height_ * 3 / 2) {
  sidelink_draw_lost_view(pixels_.data(), pixels_.size(), width_, height_);
}

bool is_drawable(const GstCaps* caps) {
  GstVideoInfo info;
  return caps != nullptr && gst_video_info_from_caps(&info, caps) && info.finfo->pack_func != nullptr &&
         gst_caps_features_contains(gst_caps_get_features(caps, 0), GST_CAPS_FEATURE_MEMORY_SYSTEM_MEMORY);
}

GstBuffer* lost_view_for(const GstCaps* caps) {
  GstVideoInfo wanted;
  gst_video_info_from_caps(&wanted, caps);
  const LostView lost(wanted.width, wanted.height);
  GstVideoInfo plain = info_of(lost.image());
  // The converter changes none of these.
  plain.fps_n = wanted.fps_n;
  plain.fps_d = wanted.fps_d;
  plain.interlace_mode = wanted.interlace_mode;

  g_autoptr(GstBuffer) drawn = copy_of(lost.image(), plain);
  GstBuffer* converted = gst_buffer_new_wrapped(g_malloc0(wanted.size), wanted.size);
  GstVideoFrame from;
  GstVideoFrame to;
  gst_video_frame_map(&from, &plain, drawn, GST_MAP_READ);
  gst_video_frame_map(&to, &wanted, converted, GST_MAP_WRITE);
  if (GstVideoConverter* converter = gst_video_converter_new(&plain, &wanted, nullptr)) {
    gst_video_converter_frame(converter, &from, &to);
    gst_video_converter_free(converter);
  }
  gst_video_frame_unmap(&from);
  gst_video_frame_unmap(&to);
  return converted;
}

bool is_in_gl_memory(const GstCaps* caps) {
  return caps != nullptr && gst_caps_features_contains(gst_caps_get_features(caps, 0), "memory:GLMemory");
}

GstBuffer* lost_view_like(GstBuffer* model, const GstCaps* caps) {
  GstVideoInfo info;
  if (!gst_video_info_from_caps(&info, caps) || info.finfo->pack_func == nullptr) return nullptr;
  g_autoptr(GstBuffer) copy = gst_buffer_copy_deep(model);
  if (copy == nullptr || gst_buffer_n_memory(copy) == 0 ||
      gst_buffer_peek_memory(copy, 0)->allocator != gst_buffer_peek_memory(model, 0)->allocator)
    return nullptr;
  g_autoptr(GstCaps) kind = kind_of_deadlines();
  if (GstReferenceTimestampMeta* mark = gst_buffer_get_reference_timestamp_meta(copy, kind))
    gst_buffer_remove_meta(copy, &mark->parent);
  copy->pts = copy->dts = GST_CLOCK_TIME_NONE;

  g_autoptr(GstBuffer) drawn = lost_view_for(caps);
  GstVideoFrame from;
  GstVideoFrame to;
  if (!gst_video_frame_map(&to, &info, copy, GST_MAP_WRITE)) return nullptr;
  gst_video_frame_map(&from, &info, drawn, GST_MAP_READ);
  const bool copied = gst_video_frame_copy(&to, &from);
  gst_video_frame_unmap(&from);
  gst_video_frame_unmap(&to);
  return copied ? std::exchange(copy, nullptr) : nullptr;
}

}  // namespace sidelink::gstreamer
