// The pictures that later frames may be predicted from. The encoder and each decoder keep them by the rule in
// reference_planner.h, so a decoder holds every frame that it has decoded and that the encoder could still
// choose.
//
// The pictures are kept here, and not in the codec. That is why a tile can be any rectangle in any frame, and
// why a frame that is never finished spoils nothing.
#pragma once

#include <optional>
#include <vector>

#include "base/frame.h"
#include "media/picture/picture.h"

namespace sidelink::media {

class ReferenceStore {
 public:
  const Picture* find(FrameNumber number) const;

  // The picture to which the next frame's tiles are written. Its pixels are arbitrary at first.
  Picture& draft(PictureSize size);

  // Keeps the draft as that frame.
  void keep(FrameNumber number, std::optional<FrameNumber> reference);

 private:
  struct Frame {
    FrameNumber number = 0;
    Picture picture;
  };

  std::vector<Frame> frames_;  // the oldest first
  Picture draft_;
};

}  // namespace sidelink::media
