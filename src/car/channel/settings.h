// What a car is told about its radio channel, and what it reports of it.
#pragma once

#include <optional>

#include "wire/sharing.h"

namespace sidelink::car {

struct ChannelSettings {
  double rate_mbps = 24;
  double share = 0.7;         // of the channel's time, for all streams together
  bool turns = true;          // false for a radio that schedules for itself
  bool priority = true;       // requests go at 802.11p's voice priority, so they need not wait long for a gap
  bool shared = true;         // false if each car has a channel to itself, as in some of the lab's scenarios
  bool listens_first = true;  // false if no other stream can have begun before the car
};

struct ChannelStatus {
  wire::Standing standing = wire::Standing::kIdle;
  size_t streams = 0;  // on the air, this car's included
  size_t streams_waiting = 0;
  std::optional<double> fair_bytes_per_s;  // if that is less than this car's stream would take
  Duration turn_wait{};                    // of its last frame
  uint64_t datagrams_dropped = 0;          // in all, for being over their ration
  Duration capture_shift{};  // how much later a triggered camera should fire next; negative for sooner
  // Only with the direct resend on: the share of the channel's time that is taken, and whether by the radio's
  // word.
  double load = 0;
  bool load_is_read = false;
};

}  // namespace sidelink::car
