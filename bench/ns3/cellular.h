// SPDX-License-Identifier: GPL-2.0-only
// The carrier: it delays IPv4 packets between the cars' modems and the relays' network.
//
// Each car's leg takes 1.5 to 20 ms in each direction, and a draw lasts 100 ms on average. For 1% of the time
// both directions take 120 ms, in spikes of 50 to 350 ms. A leg loses one packet in a thousand.
#pragma once

#include <optional>
#include <random>

#include "courier.h"

namespace air {

class Cellular {
 public:
  Cellular(int relays, const std::vector<int>& modems, uint64_t seed);

 private:
  struct Draw {
    double ms = 0;
    Clock::time_point until;
  };

  struct Leg {
    int modem = -1;
    Draw up;
    Draw down;
    Clock::time_point spike_from;
    Clock::time_point spike_until;
  };

  void carry(size_t from, IpPacket packet);
  double delay_ms(Leg& leg, Draw& draw, Clock::time_point now);
  double between(double low, double high) { return std::uniform_real_distribution(low, high)(random_); }
  double around(double mean) { return std::exponential_distribution(1 / mean)(random_); }

  std::vector<int> devices_;  // the modems, and then the relays' network
  std::vector<Leg> legs_;
  std::map<uint32_t, size_t> leg_of_address_;
  std::mt19937_64 random_;
  Courier courier_;
  std::optional<Reader> reader_;
};

}  // namespace air
