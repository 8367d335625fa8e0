// The kernels, for whichever vectors the including file is compiled for.
#pragma once

#include "media/blocks/kernels/edge.h"
#include "media/blocks/kernels/transform.h"
#include "media/blocks/kernels/warp.h"

namespace sidelink::media::blocks {
namespace {

inline constexpr Kernels kTable{
    .predict_brightness = {predict_brightness<6>, predict_brightness<2>, predict_brightness<4>},
    .predict_colour = predict_colour,
    .squared_error = squared_error,
    .find_slopes = find_slopes,
    .project = project,
    .transform_whole = transform<kSide>,
    .transform_pair = transform<kHalf>,
    .find_ends = find_ends,
    .add_whole = add_whole,
    .add_pair = add_pair,
    .filter_above = filter_above,
    .filter_left_of = filter_left_of};

}  // namespace
}  // namespace sidelink::media::blocks
