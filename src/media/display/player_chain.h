// Whether a player that is not ours holds the frames that the next one builds on. Once it lacks one, it must
// be sent nothing until a key frame. The RTP output and the lab's display of chained video share this rule.
#pragma once

#include "base/frame.h"

namespace sidelink::media {

class PlayerChain {
 public:
  // Takes each frame in turn, and says whether the player could decode it.
  bool admit(const ReceivedFrame& frame) {
    intact_ = intact_ || !frame.reference;
    return intact_;
  }

  // The player lacks what the next frame needs. Either the frame just admitted was withheld, or the picture
  // of a lost view, which is a key frame, has replaced its references.
  void note_broken() { intact_ = false; }

  bool intact() const { return intact_; }

 private:
  bool intact_ = false;
};

}  // namespace sidelink::media
