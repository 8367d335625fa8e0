// One snapshot of a running car. Each part fills in its own fields.
#pragma once

#include "car/common/path_state.h"
#include "car/common/shared_clock_state.h"
#include "node/car/display/follower.h"

namespace sidelink::node {

struct CarStatus {
  CarId car{};
  SiteId site = kNoSite;
  car::PathState path = car::PathState::kIdle;
  std::optional<SiteId> relay;
  std::string path_trouble;
  car::SharedClockState shared_clock{};
  std::optional<car::RoundTripSample> round_trip;  // the last
  bool modem_up = false;
  std::string modem_trouble;
  std::string radio_trouble;
  car::ChannelStatus channel;
  bool streaming = false;  // it was asked to
  std::optional<StreamId> stream;
  std::string source_trouble;
  std::optional<Coverage> coverage;  // of the last frame, while anyone watches
  size_t receivers = 0;
  bool below_floor = false;
  std::string floor_warning;
  size_t entries_held = 0;
  std::string clock_trouble;
  std::string disk_trouble;
  std::string gpsd_trouble;
  uint32_t settings_version = 0;
  wire::Settings settings;
  car::MonthStatus month;
  std::vector<WatchStatus> watches;
  std::optional<FollowerStatus> ahead;
  std::optional<FollowerStatus> corner;
};

}  // namespace sidelink::node
