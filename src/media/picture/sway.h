// A camera's electronic stabiliser shifts and turns its crop, also over a sensor that has frozen. A road that
// goes by is no such movement, since its near parts move more than its far ones.
#pragma once

#include <deque>
#include <optional>

#include "base/time.h"
#include "media/picture/picture.h"

namespace sidelink::media {

class Sway {
 public:
  struct Pair {
    const Picture& newest;
    Picture earlier;  // with its brightness moved to lie under that
  };

  void add(const Picture& picture, Instant capture);
  // The newest picture, shrunk, and the recent one that suits it best among those that are at least that much
  // older. None if they lie further apart than a sway, or the picture has slid steadily for further than a
  // crop can. Call it once after add().
  std::optional<Pair> undo(Duration age);

 private:
  struct Kept {
    Instant capture;
    Picture fine;
    Picture medium;
    Picture coarse;
  };

  bool slides_on(double right, Instant from, Instant now);

  std::deque<Kept> kept_;  // the newest first
  double speed_ = 0;       // to the right, in widths a second
  double slid_ = 0;        // at about that speed, in widths
  Instant speed_until_ = kLongAgo;
};

}  // namespace sidelink::media
