// A screen that is a player at the other end of RTP.
#pragma once

#include "node/car/common/car_config.h"
#include "node/car/display/view.h"

namespace sidelink::node {

// Also writes the player's SDP file, if the config names one. The car's `data` folder tells it from others.
Result<std::unique_ptr<Screen>> open_rtp_output(const OutputConfig& config,
                                                const std::filesystem::path& data);

}  // namespace sidelink::node
