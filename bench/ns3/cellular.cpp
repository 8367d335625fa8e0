// SPDX-License-Identifier: GPL-2.0-only
#include "cellular.h"

#include <cstring>

namespace air {
namespace {

constexpr double kLegMsMin = 1.5;
constexpr double kLegMsMax = 20;
constexpr double kDrawLifeMs = 100;
constexpr double kSpikeMs = 120;
constexpr double kSpikeLengthMsMin = 50;
constexpr double kSpikeLengthMsMax = 350;
constexpr double kSpikeGapMs = (kSpikeLengthMsMin + kSpikeLengthMsMax) / 2 * 99;
constexpr double kLoss = 0.001;

constexpr size_t kSourceAt = 12;  // in an IPv4 header
constexpr size_t kDestinationAt = 16;

uint32_t address_at(const IpPacket& packet, size_t offset) {
  uint32_t address = 0;
  std::memcpy(&address, &packet[offset], sizeof address);
  return address;
}

}  // namespace

Cellular::Cellular(int relays, const std::vector<int>& modems, uint64_t seed)
    : devices_(modems), random_(seed) {
  devices_.push_back(relays);
  for (const int modem : modems) legs_.push_back({modem, {}, {}, Clock::now(), Clock::now()});
  reader_.emplace(devices_, [this](size_t from, IpPacket packet) { carry(from, std::move(packet)); });
}

double Cellular::delay_ms(Leg& leg, Draw& draw, Clock::time_point now) {
  while (leg.spike_until <= now) {
    leg.spike_from = after(leg.spike_until, around(kSpikeGapMs));
    leg.spike_until = after(leg.spike_from, between(kSpikeLengthMsMin, kSpikeLengthMsMax));
  }
  if (draw.until <= now) draw = {between(kLegMsMin, kLegMsMax), after(now, around(kDrawLifeMs))};
  return now >= leg.spike_from ? kSpikeMs : draw.ms;
}

// A car's address is learned from the first packet that it sends.
void Cellular::carry(size_t from, IpPacket packet) {
  const Clock::time_point now = Clock::now();
  const bool up = from < legs_.size();
  if (up) leg_of_address_[address_at(packet, kSourceAt)] = from;
  const auto known = leg_of_address_.find(address_at(packet, up ? kSourceAt : kDestinationAt));
  if (known == leg_of_address_.end() || between(0, 1) < kLoss) return;
  Leg& leg = legs_[known->second];
  courier_.deliver(up ? devices_.back() : leg.modem, std::move(packet),
                   after(now, delay_ms(leg, up ? leg.up : leg.down, now)));
}

}  // namespace air
