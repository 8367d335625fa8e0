// Draws labelled views next to each other in one picture, as the demo shows them.
#pragma once

#include <string>
#include <vector>

#include "media/picture/picture.h"

namespace sidelink::media {

struct Panel {
  std::string label;                 // ASCII, such as "Camera"
  std::string note;                  // in smaller letters, such as "missed 4.1%"
  const Picture* picture = nullptr;  // none: the view is lost, and the panel says so
};

// One view alone, scaled to that size with bars if need be. Given none, it says that the view is lost.
Picture full_view(const Picture* picture, PictureSize size);

// Each view is scaled to `view`, under a strip for its label.
Picture side_by_side(const std::vector<Panel>& panels, PictureSize view = {640, 360});

}  // namespace sidelink::media
