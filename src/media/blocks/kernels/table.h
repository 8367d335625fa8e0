// The kernels, for whichever vectors the including file is compiled for.
#pragma once

#include "media/blocks/kernels/edge.h"
#include "media/blocks/kernels/measures.h"
#include "media/blocks/kernels/prediction.h"
#include "media/blocks/kernels/transform.h"

namespace sidelink::media::blocks {
namespace {

inline constexpr Kernels kTable{.fetch = fetch,
                                .put = put,
                                .move_brightness = move_brightness,
                                .move_colour = move_colour,
                                .extend_brightness = extend<kSide>,
                                .extend_colour = extend<kHalf>,
                                .brightness_error = brightness_error,
                                .find_slopes = find_slopes,
                                .sum_patches = sum_patches<kSide, kPatchHeight>,
                                .sum_colour_patches = sum_patches<kHalf, kColourPatchHeight>,
                                .transform_whole = transform_whole,
                                .transform_pair = transform_pair,
                                .find_ends = find_ends,
                                .add_whole = add_whole,
                                .add_pair = add_pair,
                                .filter_above = filter_above,
                                .filter_left_of = filter_left_of};

}  // namespace
}  // namespace sidelink::media::blocks
