// The constants of VP8's bitstream. Sections are those of RFC 6386.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace sidelink::media::vp8 {

// Section 14.1: the steps for a block's first coefficient and for the others, by a frame's quantiser index.
inline constexpr int kQuantiserIndices = 128;
extern const std::array<uint16_t, kQuantiserIndices> kDcSteps;
extern const std::array<uint16_t, kQuantiserIndices> kAcSteps;

// Section 13: where the nth coefficient lies in its block, and which of the eight bands it belongs to.
inline constexpr std::array<uint8_t, 16> kZigzag{0, 1, 4, 8, 5, 2, 3, 6, 9, 12, 13, 10, 7, 11, 14, 15};
inline constexpr std::array<uint8_t, 17> kBands{0, 1, 2, 3, 6, 4, 5, 6, 6, 6, 6, 6, 6, 6, 6, 7, 0};

// Section 13.2: a level from 5 up is sent as one of six categories, and then as its excess over the least.
struct Category {
  int least;
  int bits;
  std::array<uint8_t, 11> probabilities;
};
inline constexpr std::array<Category, 6> kCategories{
    {{5, 1, {159}},
     {7, 2, {165, 145}},
     {11, 3, {173, 148, 140}},
     {19, 4, {176, 155, 140, 135}},
     {35, 5, {180, 157, 141, 134, 130}},
     {67, 11, {254, 254, 243, 230, 196, 177, 153, 140, 133, 130, 129}}}};

// Sections 13.4 and 13.5: for four kinds of block, eight bands and three contexts, the probabilities of the
// token tree's eleven nodes, and the probabilities that a frame leaves each of those unchanged.
inline constexpr int kTokenNodes = 11;
inline constexpr int kTokenProbabilities = 4 * 8 * 3 * kTokenNodes;
extern const std::array<uint8_t, kTokenProbabilities> kTokenDefaults;
extern const std::array<uint8_t, kTokenProbabilities> kTokenUnchanged;

// Section 17.2: the same for a motion vector's vertical part, and then its horizontal one.
inline constexpr int kMotionNodes = 19;
inline constexpr std::array<uint8_t, std::size_t{2} * kMotionNodes> kMotionDefaults{
    162, 128, 225, 146, 172, 147, 214, 39,  156, 128, 129, 132, 75, 145, 178, 206, 239, 254, 254,
    164, 128, 204, 170, 119, 235, 140, 230, 228, 128, 130, 130, 74, 148, 180, 203, 236, 254, 254};
inline constexpr std::array<uint8_t, std::size_t{2} * kMotionNodes> kMotionUnchanged{
    237, 246, 253, 253, 254, 254, 254, 254, 254, 254, 254, 254, 254, 254, 250, 250, 252, 254, 254,
    231, 243, 245, 253, 254, 254, 254, 254, 254, 254, 254, 254, 254, 254, 251, 251, 254, 254, 254};

// Section 16.3: by the weight of the neighbours that agree, the probabilities that a macroblock's vector is
// zero, the nearest, the near one, or new.
inline constexpr std::array<std::array<uint8_t, 4>, 6> kMotionModes{{{7, 1, 1, 143},
                                                                     {14, 18, 14, 107},
                                                                     {135, 64, 57, 68},
                                                                     {60, 56, 128, 65},
                                                                     {159, 134, 128, 34},
                                                                     {234, 188, 128, 28}}};

}  // namespace sidelink::media::vp8
