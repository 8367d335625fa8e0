// The kernels, for whichever vectors the including file is compiled for.
#pragma once

// GCC would reorder the long sums, and so keep more terms at hand than there are registers.
#if !defined(__clang__)
#pragma GCC optimize("no-tree-reassoc", "no-tree-ter")
#endif

#include "media/blocks/kernels/edge.h"
#include "media/blocks/kernels/levels.h"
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
                                .brightness_error = error_of<kSide>,
                                .colour_error = error_of<kHalf>,
                                .find_slopes = find_slopes,
                                .sum_patches = sum_patches<kSide, kPatchHeight>,
                                .sum_colour_patches = sum_patches<kHalf, kColourPatchHeight>,
                                .transform_whole = transform_whole,
                                .transform_pair = transform_pair,
                                .round_levels = round_levels,
                                .add_whole = add_whole,
                                .add_pair = add_pair,
                                .filter_above = filter_edges<true>,
                                .filter_left_of = filter_edges<false>,
                                .calm = calm};

}  // namespace
}  // namespace sidelink::media::blocks
