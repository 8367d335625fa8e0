// What a car is told about its radio channel, and what it reports of it.
#pragma once

#include <optional>

#include "wire/sharing.h"

namespace sidelink::car {

// A radio that sends in slots of its own choosing, as C-V2X does. All that differs for it follows from this.
struct Slots {
  static constexpr size_t kHeaderBytes = 56;  // in a block with each datagram: IPv6, UDP and the link's

  Duration slot = 500us;
  size_t block_bytes = 5900;    // the most that one slot carries
  Duration window = 10ms;       // within which the radio sends the video that it is given
  Duration short_window = 5ms;  // and any other datagram

  double rate_mbps() const { return 8e-3 * static_cast<double>(block_bytes) / to_ms(slot); }
};

// What such a radio should keep free for the car's video.
struct Reservation {
  Duration period{};
  size_t bytes = 0;
  uint32_t renewals = 0;  // each asks the radio to pick its slots again

  friend bool operator==(const Reservation&, const Reservation&) = default;
};

// What its windows leave no time for.
enum class RadioFit : uint8_t { kFits, kNoRepair, kNoFrame };

struct ChannelSettings {
  double rate_mbps = 24;
  double share = 0.7;         // of the channel's time, for all streams together
  bool turns = true;          // false for a radio that schedules for itself
  bool priority = true;       // requests go at 802.11p's voice priority, so they need not wait long for a gap
  bool shared = true;         // false if each car has a channel to itself, as in some of the lab's scenarios
  bool listens_first = true;  // false if no other stream can have begun before the car
  std::optional<Slots> slots;           // none for a radio that listens before it sends, as 802.11p does
  std::optional<double> station_share;  // of any second, for which this car may send; see station_limit.h

  void set_slots(const Slots& radio) {
    slots = radio;
    rate_mbps = radio.rate_mbps();
    turns = false;
  }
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
  Reservation reservation;  // these two only on a radio with slots
  RadioFit fit{};
};

}  // namespace sidelink::car
