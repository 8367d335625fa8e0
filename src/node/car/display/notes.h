// The few words that stand on a driver's screen. The status and the log have the full sentences.
#pragma once

#include <optional>

#include "base/trouble.h"
#include "car/ahead/car_ahead.h"
#include "node/car/display/screen.h"

namespace sidelink::node {

// Whether a sender's pictures bear the label that nothing proves its camera live.
struct UnverifiedLabel {
  static constexpr Duration kHeldFor =
      200ms;  // after the last frame with that mark, so that it does not flicker

  void note_frame(bool marked, Instant deadline) {
    if (marked) until = deadline + kHeldFor;
    stands = deadline <= until;
  }

  Instant until = kLongAgo;
  bool stands = false;
};

// `ahead` is given if the screen shows whichever car is ahead, and so must say which that is.
Notes notes_for(CarId sender, std::optional<car::Whereabouts> ahead, SenderTrouble trouble,
                bool unverified = false);

// For such a screen while it has no car.
Notes notes_for(car::CarAhead::Doubt doubt, bool radio_in_trouble);

}  // namespace sidelink::node
