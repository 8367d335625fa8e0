// VP8 at the camera's resolution cannot make a frame of one packet, so small frames are coded at a fraction
// of it. Their key frames end with the camera's size, which other decoders ignore and ours enlarges them to.
#pragma once

#include <array>
#include <optional>

#include "media/picture/picture.h"

namespace sidelink::media {

// What the width and the height may be divided by.
inline constexpr std::array kReductions{1, 2, 3, 4, 6, 8, 12, 16, 32};
inline constexpr size_t kFullSizeNoteBytes = 6;

PictureSize reduced(PictureSize full, int reduction);

void append_full_size(Bytes& key_frame, PictureSize full);
std::optional<PictureSize> find_full_size(ByteView key_frame, PictureSize coded);

}  // namespace sidelink::media
