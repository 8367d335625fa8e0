// How a picture's samples are to be understood.
#pragma once

#include <cstdint>

#include "base/result.h"

namespace sidelink::media {

namespace h264 {
class BitReader;
}

// How brightness and colour were worked out from red, green and blue. Our own pictures use BT.601.
enum class ColourMatrix : uint8_t { kBt601, kBt709, kBt2020 };

struct VideoSignal {
  double pixel_aspect = 1;  // a pixel's width over its height
  bool full_range = false;  // black is 0 and white 255, not 16 and 235
  ColourMatrix matrix = ColourMatrix::kBt601;
};

// What an SPS of H.264 or H.265 says of its pictures.
struct StreamForm {
  uint64_t width = 0;  // as coded, before cropping
  uint64_t height = 0;
  bool plain = false;          // progressive 8-bit 4:2:0, and not lossless
  uint32_t count_modulus = 0;  // of the count in slice headers by which a missing frame shows
  VideoSignal signal;
  bool sao = false;  // H.265's filter of that name may be used
};

inline constexpr uint64_t kCodedPixelsMax = 4096 * 4096ULL;
// Refuses pictures so large that a decoder would take too much memory for them.
Result<> check_coded_size(uint64_t width, uint64_t height);

// From the flag in an SPS that says whether VUI follows. H.264 and H.265 begin it alike (E.1.1, E.2.1).
VideoSignal read_video_signal(h264::BitReader& in);

}  // namespace sidelink::media
