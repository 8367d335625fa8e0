// A picture as a camera or a decoder lays it out, and its conversion to what our encoder takes.
#pragma once

#include <array>

#include "media/picture/picture.h"
#include "media/syntax/video_signal.h"

namespace sidelink::media {

struct RawPlane {
  const uint8_t* samples = nullptr;  // none: there is no colour
  int stride = 0;                    // bytes from row to row
  int width = 0;
  int height = 0;
  int step = 1;  // bytes from sample to sample: 1, 2 or 4
  int skip = 0;  // bytes of other planes before the first sample
  int bits = 8;  // a sample of more takes a 16-bit word, and its plane has no others in it
};

struct RawPicture {
  std::array<RawPlane, Picture::kPlanes> planes;  // Y, Cb, Cr
  VideoSignal signal;
  int divisor = 1;  // of each side, by a decoder that shrinks
};

Original original_of(const Picture& picture);
Original as_original(const Picture& picture);  // by its own bytes, whatever it was made from

// The largest even size within `most` that shows such a picture in its right shape, with square pixels.
// Neither side is enlarged.
PictureSize fit_size(int width, int height, double pixel_aspect, PictureSize most);

class PictureFitter {
 public:
  explicit PictureFitter(PictureSize most) : most_(most) {}

  // In I420 with limited range and BT.601's colours, at fit_size(). Valid until the next call.
  Result<const Picture*> fit(const RawPicture& raw);

 private:
  RawPlane unpack(RawPlane plane);

  PictureSize most_;
  Picture picture_;
  std::array<Bytes, 4> halves_;
};

}  // namespace sidelink::media
