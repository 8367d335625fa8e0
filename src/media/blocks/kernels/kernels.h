// The loops over pixels that take most of the codec's time. They are written once, on the rows of lanes.h, and
// compiled for each width of vector. All widths give the same results from any input.
#pragma once

#include <cstddef>
#include <cstdint>

namespace sidelink::media::blocks {

inline constexpr int kSide = 16;
inline constexpr int kHalf = kSide / 2;

// A macroblock has 16 rows of brightness, and then 8 in which the two colours lie side by side.
inline constexpr int kColourFirst = kSide * kSide;
inline constexpr int kSamples = kColourFirst + kSide * kHalf;

// How a prediction finds values between the reference's pixels. The later ones also remove noise.
enum Blur : uint8_t { kSharp, kLinear, kSmooth };
inline constexpr int kBlurs = 3;

inline constexpr int kZoomMax = 16;
// A prediction may read this many pixels before and after its square, each way.
inline constexpr int kReachBefore = 4;
inline constexpr int kReachAfter = 6;

// Where a prediction's middle lies after the pixel that it is given, in eighths, and by how many 64ths its
// pixels lie further apart than the reference's.
struct Warp {
  int x = 0;
  int y = 0;
  int zoom_x = 0;
  int zoom_y = 0;
};

// How a macroblock's brightness changes as it moves right, moves down, grows wider and grows higher.
struct Slopes {
  alignas(32) int16_t along[4][kSide * kSide];
  int32_t products[4][4];  // of each with each
};

// A guess at what coefficients will cost, in squared error. One under its knee is dropped, and one above it
// costs the knee's square and a slope.
struct Estimator {
  alignas(32) int16_t knees[kSide * kSide];
  int16_t slope = 0;
  int16_t steep_max = 0;  // beyond which the slope is a quarter
};

// The loop filter's limits, for the first and the second eight lines that cross an edge.
struct EdgeLimits {
  int16_t steps[2];  // it takes out no larger step than this
  int16_t roughness;
};

// Pixels and coefficients are in rows of 16. Coefficients are four times those of an orthonormal DCT, and are
// transposed. A pair is two squares of 8 side by side.
struct Kernels {
  void (*predict_brightness[kBlurs])(const uint8_t* first, ptrdiff_t stride, Warp warp, uint8_t* pixels);
  void (*predict_colour)(const uint8_t* blue, const uint8_t* red, ptrdiff_t stride, Warp warp, uint8_t* pixels);
  int (*squared_error)(const uint8_t* source, const uint8_t* pixels, int rows);

  void (*find_slopes)(const uint8_t* source, Slopes& slopes);
  // The products of the error with each slope.
  void (*project)(const Slopes& slopes, const uint8_t* source, const uint8_t* pixels, int32_t* products);

  // These transform the error, and give 16 times its estimated cost.
  int (*transform_whole)(const uint8_t* source, const uint8_t* pixels, const Estimator& estimator, int16_t* out);
  int (*transform_pair)(const uint8_t* source, const uint8_t* pixels, const Estimator& estimator, int16_t* out);
  // For each half of the rows, the greatest rank of a coefficient that is over its knee.
  void (*find_ends)(const int16_t* coefficients, const int16_t* knees, const int16_t* ranks, int rows, int* ends);

  // A small transform has levels only in its first 8 rows and columns.
  void (*add_whole)(const int16_t* levels, int step, bool small, uint8_t* pixels);
  void (*add_pair)(const int16_t* levels, int step, uint8_t* pixels);

  // `low` and `high` are the first pixels beyond the edge, for each eight of its lines.
  void (*filter_above)(uint8_t* low, uint8_t* high, ptrdiff_t stride, EdgeLimits limits);
  void (*filter_left_of)(uint8_t* low, uint8_t* high, ptrdiff_t stride, EdgeLimits limits);
};

extern const Kernels kNarrowKernels;  // for SSSE3 or NEON
#if defined(__x86_64__)
extern const Kernels kWideKernels;  // for AVX2
#endif

}  // namespace sidelink::media::blocks
