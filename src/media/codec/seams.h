// VP8 smooths the edges between its blocks, but not those between tiles, which would show as faint lines
// across a clear sky.
#pragma once

#include "base/coverage.h"
#include "media/picture/picture.h"

namespace sidelink::media {

// Turns small steps across the tile's top and left edges into slopes, unless they are edges of the window.
// Anything as plain as a car's outline is left alone.
void smooth_seams(Picture& picture, Window tile, Window window);

}  // namespace sidelink::media
