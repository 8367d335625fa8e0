// The loop filter smooths the edges between its blocks, but not those between tiles, which would show as
// faint lines across a clear sky.
#pragma once

#include "base/coverage.h"
#include "media/picture/picture.h"

namespace sidelink::media {

// Turns small steps across the edge that two tiles share, if any, into slopes. Anything as plain as a car's
// outline is left alone. No two seams share a pixel, so they can be smoothed in any order.
void smooth_seam(Picture& picture, Window a, Window b);

}  // namespace sidelink::media
