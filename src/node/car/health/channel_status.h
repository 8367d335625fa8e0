// Puts a car's standing on the radio channel into words and metrics.
#pragma once

#include <string>

#include "car/channel/settings.h"
#include "node/service/metrics.h"

namespace sidelink::node {

// Why the car's stream is not being sent, or soon will not be. Empty if the channel is no obstacle.
std::string explain_channel(const car::ChannelStatus& channel);

void add_channel_metrics(Metrics& out, const car::ChannelStatus& channel);
std::string_view explain(car::RadioFit fit);  // empty if it fits

}  // namespace sidelink::node
