// The library's pictures as GStreamer's buffers.
#pragma once

#include <gst/video/video.h>
#include <sidelink/sidelink.h>

#include <vector>

namespace sidelink::gstreamer {

// A sink keeps its last buffer, and an image is only lent.
GstBuffer* copy_of(const SidelinkImage& image, const GstVideoInfo& info);
GstVideoInfo info_of(const SidelinkImage& image);

void mark_as_road(GstBuffer* buffer, int64_t deadline_ns);
bool is_marked_as_road(GstBuffer* buffer);

// The picture that says VIEW LOST, as near to that size as the library can draw it.
class LostView {
 public:
  LostView(int width, int height);
  SidelinkImage image() const { return {width_, height_, pixels_.data(), pixels_.size()}; }

 private:
  int width_;
  int height_;
  std::vector<uint8_t> pixels_;
};

// Whether those are the caps of pictures in ordinary memory, which lost_view_for() can make.
bool is_drawable(const GstCaps* caps);
GstBuffer* lost_view_for(const GstCaps* caps);

bool is_in_gl_memory(const GstCaps* caps);
// In the same kind of memory as that picture. Null if that cannot be copied and written.
GstBuffer* lost_view_like(GstBuffer* model, const GstCaps* caps);

}  // namespace sidelink::gstreamer
