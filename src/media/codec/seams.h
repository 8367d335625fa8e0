// VP8 smooths the edges between its blocks, but not those between tiles, which would show as faint lines
// across a clear sky.
#pragma once

#include "base/coverage.h"
#include "media/picture/picture.h"

namespace sidelink::media {

// Turns small steps across the tile's top edge into slopes. Anything as plain as a car's outline is left
// alone. There must be a macroblock's height of picture above that edge.
void smooth_top_edge(Picture& picture, Window tile);

}  // namespace sidelink::media
