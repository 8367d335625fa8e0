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
#include "media/blocks/canvas.h"

namespace sidelink::media {

// A frame as a decoder has it.
struct Reference {
  // Takes a tile of this frame, whose own reference is `age` frames older. It gives a halved tile's pixels.
  const Picture& add(Tile tile, const blocks::Canvas& canvas, FrameNumber age);

  Picture picture;
  blocks::Legacy legacy;
};

// Gives a coder what it needs of a frame's reference for one tile. Each thread has one.
class BasisMaker {
 public:
  // `reference` is null for a key frame, and is `age` frames older than this one.
  const blocks::Basis& make(Tile tile, const Reference* reference, FrameNumber age);

 private:
  blocks::Basis basis_;
  Picture small_;
};

class ReferenceStore {
 public:
  const Reference* find(FrameNumber number) const;

  // The one to which the next frame's tiles are written. Its pixels are arbitrary at first.
  Reference& draft(PictureSize size);

  // Keeps the draft as that frame.
  void keep(FrameNumber number, std::optional<FrameNumber> reference);

 private:
  struct Frame {
    FrameNumber number = 0;
    Reference kept;
  };

  std::vector<Frame> frames_;  // the oldest first
  Reference draft_;
};

}  // namespace sidelink::media
