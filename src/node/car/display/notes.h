// The few words that stand on a driver's screen. The status and the log have the full sentences.
#pragma once

#include <optional>

#include "base/trouble.h"
#include "car/ahead/car_ahead.h"
#include "car/corner/corner_view.h"
#include "node/car/display/screen.h"

namespace sidelink::node {

// For so long a stream that is being joined does not count as a lost view.
inline constexpr Duration kJoiningMax = 500ms;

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

// A camera that was asked for by its number, and that does not look along our road.
enum class Aside : uint8_t { kNone, kCar, kRoadside };
Aside aside_of(const Pose& camera, const Pose& own);

// Where a camera is, as far as its screen must say so.
struct Vantage {
  std::optional<car::Whereabouts> ahead;
  std::optional<car::Sighting> corner;
  Aside aside = Aside::kNone;
};

Notes notes_for(CarId sender, const Vantage& vantage, SenderTrouble trouble, bool unverified = false);

// For such a screen while it has no car.
Notes notes_for(car::CarAhead::Doubt doubt);
Notes notes_for(car::CornerView::Doubt doubt);
Notes notes_for_radio_trouble();

}  // namespace sidelink::node
