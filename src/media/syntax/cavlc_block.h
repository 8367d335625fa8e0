// Steps over a block of coefficients in H.264's CAVLC. Clause and table numbers are those of ITU-T H.264.
#pragma once

#include "media/syntax/h264_bits.h"

namespace sidelink::media::h264 {

inline constexpr uint32_t kChromaDcSize = 4;

// Gives how many of the block's `size` coefficients are not zero: at most 16, even for a block that it
// rejects. `context` is the mean of those of its neighbours (9.2.1).
uint32_t skip_block(BitReader& in, uint32_t size, uint32_t context);

}  // namespace sidelink::media::h264
