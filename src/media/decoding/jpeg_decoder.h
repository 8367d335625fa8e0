// A camera's Motion JPEG, one picture at a time. Huffman tables may be left out, as USB cameras do.
#pragma once

#include "media/picture/raw_picture.h"

namespace sidelink::media {

inline constexpr std::string_view kJpegHasExcess =
    "withheld a picture that has more data than its size needs";

class JpegDecoder {
 public:
  explicit JpegDecoder(PictureSize most) : most_(most), fitter_(most) {}

  // A picture that is cut short or damaged is an error. Valid until the next call.
  Result<const Picture*> decode(ByteView jpeg);

 private:
  PictureSize most_;
  PictureFitter fitter_;
  std::array<Bytes, Picture::kPlanes> planes_;
};

}  // namespace sidelink::media
