// The few words that stand on a driver's screen. The status and the log have the full sentences.
#pragma once

#include <optional>

#include "base/trouble.h"
#include "car/ahead/car_ahead.h"
#include "node/car/display/screen.h"

namespace sidelink::node {

// `ahead` is given if the screen shows whichever car is ahead, and so must say which that is.
// `frozen` is whether the warning of a frozen camera stands.
Notes notes_for(CarId sender, std::optional<car::Whereabouts> ahead, SenderTrouble trouble,
                bool frozen = false);

// For such a screen while it has no car.
Notes notes_for(car::CarAhead::Doubt doubt, bool radio_in_trouble);

}  // namespace sidelink::node
