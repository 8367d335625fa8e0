// Scores a camera's picture against everything that a screen could be showing in its place: its own frame,
// those before it for as long as a display keeps one, and VIEW LOST. A shown frame has the pixels of a
// loss-free decoder, so the checker needs no pictures: it picks the score by what was shown.
#pragma once

#include <deque>

#include "lab/record/events.h"
#include "media/picture/picture.h"

namespace sidelink::lab {

class PictureScorer {
 public:
  // Takes every frame in turn. `decoded` is what a loss-free decoder makes of it.
  record::Scored score(const record::Captured& frame, const media::Picture& original,
                       const media::Picture& decoded);

 private:
  std::deque<std::pair<Instant, media::Picture>> recent_;  // as decoded, by capture, the newest first
  media::Picture view_lost_;
};

}  // namespace sidelink::lab
