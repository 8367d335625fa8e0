// How the fleet's settings bear on a car's own.
#pragma once

#include "car/common/config.h"

namespace sidelink::car {

wire::Settings without_pinned(wire::Settings settings, const Policy& own);
Policy with_settings(Policy own, const wire::Settings& settings);

}  // namespace sidelink::car
