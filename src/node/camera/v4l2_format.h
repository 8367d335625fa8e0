// V4L2's pixel formats: which we can read, how each is laid out, and which of a camera's modes to ask for.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "media/picture/raw_picture.h"
#include "media/sources/picture_source.h"

namespace sidelink::node {

struct V4l2Mode {
  uint32_t pixel_format = 0;
  int width = 0;
  int height = 0;
  double fps = 0;
};

bool is_readable(uint32_t pixel_format);
std::string name_of_format(uint32_t pixel_format);

// First the frame rate, then enough pixels, then the shape, then the least work. `modes` are all readable.
V4l2Mode best_mode(const std::vector<V4l2Mode>& modes, const media::PictureFormat& wanted);

// One of a buffer's pieces of memory. A stride of zero means that rows have no padding.
struct V4l2Memory {
  ByteView bytes;
  int stride = 0;
};

// Where an uncompressed picture's samples are. RGB is first converted into `scratch`.
Result<media::RawPicture> lay_out(const V4l2Mode& mode, std::span<const V4l2Memory> memory, Bytes& scratch);

}  // namespace sidelink::node
