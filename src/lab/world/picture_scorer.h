// Scores a camera's picture against everything that a screen could be showing in its place: its own frame,
// those before it for as long as a display keeps one, and VIEW LOST. A shown frame has the pixels of a
// loss-free decoder, so the checker needs no pictures: it picks the score by what was shown.
#pragma once

#include <deque>

#include "lab/record/events.h"
#include "media/codec/tile_decoder.h"

namespace sidelink::lab {

class PictureScorer {
 public:
  // Takes every frame in turn. `decoded` is what a loss-free decoder makes of it.
  record::Scored score(const record::Captured& frame, const media::Picture& original,
                       const media::DecodedFrame& decoded);
  // A picture of which no frame was made has only the scores of those before it. There must have been one.
  record::Scored score(const record::Captured& frame, const media::Picture& original) const;
  bool has_frames_like(const media::Picture& original) const { return view_lost_.size() == original.size(); }

 private:
  struct Decoded {
    Instant capture;
    media::Picture picture;
  };

  std::deque<Decoded> recent_;  // the newest first
  media::Picture view_lost_;
};

}  // namespace sidelink::lab
