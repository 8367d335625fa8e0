// SPDX-License-Identifier: GPL-2.0-only
// The cars' radios: ns-3's 802.11p, outside the context of a BSS, at 24 Mbps in one 10 MHz channel.
//
// They send at 23 dBm, sense a preamble from -85 dBm, and switch to a packet that is 10 dB stronger. Path
// loss has exponent 2 up to 100 m and 3.8 beyond. Each link has 3 dB of fixed shadowing, and each packet its
// own Nakagami fading. A packet takes 0.1 to 0.3 ms between a TUN device and its radio, and keeps its order.
// Its traffic class picks one of the four access categories.
#pragma once

#include <ns3/net-device-container.h>
#include <ns3/wifi-psdu.h>

#include <random>

#include "courier.h"

namespace air {

struct Place {
  double x = 0;  // metres
  double y = 0;
};

class Radios {
 public:
  // The simulator's zero is now. Fades of a millisecond take `fade_share` of the time on each link.
  Radios(const std::vector<int>& devices, const std::vector<Place>& places, double fade_share, uint64_t seed);

  // Waits for the wall clock to reach the simulator's, and takes what the cars have sent. It returns how
  // late the simulator was.
  Milliseconds keep_pace();

  // Packets since the start. carried()[i][i] is what car i sent, and carried()[i][j] what car j heard of
  // that.
  const std::vector<std::vector<uint64_t>>& carried() const { return carried_; }
  // For how long each radio has sent, or sensed the channel busy.
  const std::vector<double>& busy_ms() const { return busy_ms_; }

 private:
  struct Sent {
    size_t car = 0;
    Clock::time_point at;
    IpPacket bytes;
  };

  bool is_faded(size_t from, size_t to) const;
  void hear(size_t car, const ns3::WifiPsdu& frame);
  double through_driver(double enters_ms, double& busy_until_ms);

  std::vector<int> devices_;
  double fade_share_;
  uint64_t seed_;
  std::mt19937_64 random_;
  ns3::NetDeviceContainer radios_;
  std::map<ns3::Address, size_t> car_of_address_;
  std::vector<double> sending_until_ms_;
  std::vector<double> hearing_until_ms_;
  std::vector<std::vector<uint64_t>> carried_;
  std::vector<double> busy_ms_;
  Clock::time_point zero_;
  std::mutex mutex_;
  std::vector<Sent> sent_;  // under that lock
  Courier courier_;
  Reader reader_;
};

}  // namespace air
