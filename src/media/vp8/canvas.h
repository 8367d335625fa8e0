// The frame that a decoder builds, and that an encoder builds in just the same way: its macroblocks, and
// their pixels.
#pragma once

#include "media/picture/halving.h"
#include "media/vp8/macroblock.h"

namespace sidelink::media::vp8 {

// Coders lie side by side, one for each thread, and must not share a pair of cache lines.
inline constexpr size_t kThreadsApart = 128;

class Canvas {
 public:
  // The pixels are then arbitrary. Memory is kept, so that tiles of many sizes share one canvas.
  void begin(PictureSize size);

  Grid& grid() { return grid_; }
  const Grid& grid() const { return grid_; }

  void put(Place place, const Pixels& pixels);

  // Intra prediction, from the macroblocks above and to the left, which must have been put.
  void predict_brightness(Place place, Mode mode, Pixels& pixels) const;
  void predict_colour(Place place, Mode mode, Pixels& pixels) const;

  // Whole macroblocks, so it may be larger than the frame.
  Image image() const;
  // The window has the frame's size.
  void copy_to(Picture& picture, Window window) const { paste(picture_, window, picture); }

 private:
  template <int kLength>
  std::array<std::array<uint8_t, kLength>, kLength> predict(int plane, Place place, Mode mode) const;

  Grid grid_;
  Picture picture_;  // the frame is in its top left corner
};

}  // namespace sidelink::media::vp8
