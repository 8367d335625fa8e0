// The few words that stand on a driver's screen. The status and the log have the full sentences.
#pragma once

#include <optional>

#include "base/trouble.h"
#include "node/car/screen.h"

namespace sidelink::node {

// A distance is given if the screen shows whichever car is ahead, and so must say which that is.
Notes notes_for(CarId sender, std::optional<double> metres_ahead, SenderTrouble trouble);

}  // namespace sidelink::node
