// How the fleet's settings bear on a car's own.
#pragma once

#include "car/common/config.h"
#include "car/common/prices.h"

namespace sidelink::car {

wire::Settings without_pinned(wire::Settings settings, const Policy& own);
// The fleet does not know a car's source. If its cap would leave that source's streams unable to ask a relay
// for news, this raises it as far as that takes, but never above the car's own.
wire::Settings fitted_to(const SourceInfo& source, wire::Settings settings, const Policy& own,
                         const Prices& prices);
void take_limits(const wire::Settings& from, wire::Settings& into);  // and `repair`
Policy with_settings(Policy own, const wire::Settings& settings);

}  // namespace sidelink::car
