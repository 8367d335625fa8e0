// Draws labelled views next to each other in one picture, as the demo shows them.
#pragma once

#include <string>
#include <vector>

#include "media/picture/picture.h"

namespace sidelink::lab {

struct Panel {
  std::string label;                        // ASCII, such as "Camera"
  std::string note;                         // in smaller letters, such as "missed 4.1%"
  const media::Picture* picture = nullptr;  // none: the view is lost, and the panel says so
};

// Each view is scaled to `view`, under a strip for its label.
media::Picture side_by_side(const std::vector<Panel>& panels, media::PictureSize view = {640, 360});

}  // namespace sidelink::lab
