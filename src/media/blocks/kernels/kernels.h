// The loops over pixels that take most of the codec's time. They are written once, on the rows of lanes.h,
// and compiled for each width of vector. All widths give the same results from any input.
#pragma once

#include <cstddef>
#include <cstdint>

namespace sidelink::media::blocks {

inline constexpr int kSide = 16;
inline constexpr int kHalf = kSide / 2;

// A macroblock has 16 rows of brightness, and then 8 in which the two colours lie side by side.
inline constexpr int kColourFirst = kSide * kSide;
inline constexpr int kPairSamples = kSide * kHalf;
inline constexpr int kSamples = kColourFirst + kPairSamples;

// A prediction from the reference may read this many pixels before and after its square, each way.
inline constexpr int kReachBefore = 1;
inline constexpr int kReachAfter = 7;

// The size of the smallest road user that must show, at 1280 by 720: a motorcycle 200 m away.
inline constexpr int kPatchWidth = 4;
inline constexpr int kPatchHeight = 7;
inline constexpr int kColourPatchHeight = 4;  // a light as large as a far car, in samples of colour

// The last four predict from the pixels above and to the left.
enum class Mode : uint8_t { kInherited, kMoved, kSloped, kFlat, kVertical, kHorizontal };

// A macroblock's first pixel in each plane.
template <typename Byte>
struct Corner {
  Byte* brightness;
  Byte* blue;
  Byte* red;
  ptrdiff_t stride;  // of the brightness; the colours have half
};

// The pixels above a macroblock and to its left. The second 16 are the two colours'.
struct Borders {
  uint8_t above[2 * kSide];
  uint8_t left[2 * kSide];
};

struct Error {
  int squares = 0;
  int sum = 0;
};

// Where the errors of a row's two halves are kept.
struct ErrorPlanes {
  int16_t* low;
  int16_t* high;
  ptrdiff_t stride;
};

// Sums of products of the error and of twice the source's slopes to the right and downward.
struct Slopes {
  int right_right;
  int right_down;
  int down_down;
  int right_error;
  int down_error;
};

// A guess at what coefficients will cost, in squared error. One under its knee is dropped. One above it costs
// the knee's square, and a slope that falls to a quarter after a while.
struct Estimator {
  alignas(32) int16_t knees[kPairSamples];
  int16_t slope = 0;
  int16_t steep_max = 0;
};

// How one transform's coefficients become levels. Each row has a line of its upper half, and one of its
// lower.
struct alignas(32) Rounding {
  int16_t ranks[kHalf / 2][kSide];  // in the scan
  int16_t knees[kHalf / 2][kSide];  // it ends with the last coefficient that is over its knee
  int16_t faint[kHalf / 2][kSide];  // one that is no larger gets no level
  int16_t large[kSide];             // a coefficient counts for no more than this in the surplus
  int16_t bias[kSide];              // this is taken off before it is rounded
  int16_t per_step[kSide];          // in 32768ths
};

struct Rounded {
  int end;      // the rank of the last level
  int surplus;  // by how much the coefficients with levels are more than faint, in all
};

// Edges between blocks, each eight pixels long. A kernel takes up to kEdgesAtOnce, so the last must be
// repeated to fill those, and it reads 16 limits.
inline constexpr int kEdgesAtOnce = 4;
struct Edges {
  const int* places;      // of the first pixel beyond each
  const uint8_t* limits;  // no larger step than half of this is taken out. It is at most 30
  int count;
};

// Pixels and coefficients are in rows of 16, which begin at multiples of 16 bytes. Coefficients are four
// times those of an orthonormal DCT, and are transposed. A pair is two transforms of 8 side by side. A whole
// transform has only its lower 8 frequencies each way, which lie where a pair's first would.
struct Kernels {
  void (*fetch)(const Corner<const uint8_t>& from, int16_t* pixels);
  void (*put)(const int16_t* pixels, const Corner<uint8_t>& to);

  // These move the square right and down, by quarters of a pixel and by eighths. A smooth one loses noise.
  void (*move_brightness)(const uint8_t* first, ptrdiff_t stride, int right, int down, bool smooth,
                          int16_t* pixels);
  void (*move_colour)(const uint8_t* blue, const uint8_t* red, ptrdiff_t stride, int right, int down,
                      int16_t* pixels);
  void (*extend_brightness)(const Borders& borders, Mode mode, int16_t* pixels);
  void (*extend_colour)(const Borders& borders, Mode mode, int16_t* pixels);

  Error (*brightness_error)(const int16_t* source, const int16_t* pixels);
  Error (*colour_error)(const int16_t* source, const int16_t* pixels);
  Slopes (*find_slopes)(const int16_t* source, const int16_t* pixels);
  // These write the errors among those of the macroblocks above and to the left, in one plane or in the two
  // colours'. For the patch that ends at each sample, they give their sum. The result is the largest of
  // those.
  int (*sum_patches)(const int16_t* source, const int16_t* pixels, const ErrorPlanes& errors, int16_t* sums);
  int (*sum_colour_patches)(const int16_t* source, const int16_t* pixels, const ErrorPlanes& errors,
                            int16_t* sums);

  // These transform the error, and give 16 times what its levels are likely to save.
  int (*transform_whole)(const int16_t* source, const int16_t* pixels, const Estimator& estimator,
                         int16_t* out);
  int (*transform_pair)(const int16_t* source, const int16_t* pixels, const Estimator& estimator,
                        int16_t* out);
  // It writes all 64 levels of one transform.
  Rounded (*round_levels)(const int16_t* coefficients, const Rounding& rounding, int16_t* levels);

  void (*add_whole)(const int16_t* levels, int step, int16_t* pixels);
  void (*add_pair)(const int16_t* levels, int step, int16_t* pixels);

  // Edges that are more bent on their two sides than `roughness` are left alone. It is at least 4.
  void (*filter_above)(uint8_t* first, ptrdiff_t stride, const Edges& edges, int roughness);
  void (*filter_left_of)(uint8_t* first, ptrdiff_t stride, const Edges& edges, int roughness);
  // The places are those of macroblocks, and the last is repeated likewise. The limit is at most 15.
  void (*calm)(uint8_t* first, ptrdiff_t stride, const int* places, int count, int limit);
};

extern const Kernels kNarrowKernels;  // for SSSE3 or NEON
#if defined(__x86_64__)
extern const Kernels kWideKernels;  // for AVX2
#endif

}  // namespace sidelink::media::blocks
