// What makes a view round a corner unlike the road ahead: a banner, a tinted border, and a plan of both
// cameras.
#pragma once

#include <string_view>

#include "base/position.h"
#include "media/display/drawing.h"

namespace sidelink::media {

// Seen from above, in metres and degrees, with the road on which we come pointing north.
struct CornerPlan {
  Offset us;
  double our_heading = 0;
  Offset camera;
  double camera_heading = 0;
  double corner = 0;  // how far north the two roads meet

  bool operator==(const CornerPlan&) const = default;
};

std::string_view banner_of(const CornerPlan& plan);

// The banner fills that strip. The plan lies where only the road's nearest 8 m show.
void draw_corner_label(Picture& picture, const CornerPlan& plan, Box strip, int letter_scale);

}  // namespace sidelink::media
