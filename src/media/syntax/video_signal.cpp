#include "media/syntax/video_signal.h"

#include "media/syntax/h264_bits.h"

namespace sidelink::media {

Result<> check_coded_size(uint64_t width, uint64_t height) {
  constexpr uint64_t kSideMax = 8192;
  if (std::max(width, height) <= kSideMax && width * height <= kCodedPixelsMax) return {};
  return fail("its pictures are {}x{}, and the limits are {} on a side and 16 megapixels", width, height,
              kSideMax);
}

VideoSignal read_video_signal(h264::BitReader& in) {
  constexpr uint32_t kSpelledOut = 255;
  constexpr std::array kAspects{1.,       1.,        12. / 11, 10. / 11, 16. / 11, 40. / 33,
                                24. / 11, 20. / 11,  32. / 11, 80. / 33, 18. / 11, 15. / 11,
                                64. / 33, 160. / 99, 4. / 3,   3. / 2,   2.};
  VideoSignal signal;
  if (!in.get_flag()) return signal;
  const uint32_t aspect = in.get_flag() ? in.get(8) : 0;
  if (aspect < kAspects.size()) signal.pixel_aspect = kAspects[aspect];
  if (aspect == kSpelledOut) {
    const double width = in.get(16);
    const double height = in.get(16);
    if (width > 0 && height > 0) signal.pixel_aspect = width / height;
  }
  if (in.get_flag()) in.skip(1);  // overscan
  if (in.get_flag()) {
    signal.full_range = (in.get(4) & 1) != 0;                       // after the format
    const uint32_t matrix = in.get_flag() ? in.get(24) & 0xff : 0;  // after the primaries and the transfer
    if (matrix == 1) signal.matrix = ColourMatrix::kBt709;
    if (matrix == 9) signal.matrix = ColourMatrix::kBt2020;
  }
  return in.ok() ? signal : VideoSignal{};
}

}  // namespace sidelink::media
