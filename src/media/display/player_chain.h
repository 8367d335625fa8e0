// Whether a player that is not ours holds the frames that the next one builds on. Once it lacks one, it must
// be sent nothing until a key frame. The RTP output and the lab's display of chained video share this rule.
#pragma once

#include <utility>

#include "base/frame.h"

namespace sidelink::media {

class PlayerChain {
 public:
  // Takes each frame in turn, and says whether the player could decode it.
  bool admit(const ReceivedFrame& frame) {
    intact_ = intact_ || !frame.reference;
    key_wanted_ = !intact_;
    return intact_;
  }

  // The frame just admitted was not sent, and later ones need it.
  void note_withheld() {
    intact_ = false;
    key_wanted_ = true;
  }

  // The picture of a lost view is a key frame, and has replaced the player's references.
  void note_view_lost() { intact_ = false; }

  bool intact() const { return intact_; }
  bool key_wanted() const { return key_wanted_; }
  bool take_key_wanted() { return std::exchange(key_wanted_, false); }

 private:
  bool intact_ = false;
  bool key_wanted_ = false;
};

}  // namespace sidelink::media
