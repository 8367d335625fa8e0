// What a carrier bills for a datagram: its payload, its IP and UDP headers, and the header of each further
// fragment.
#pragma once

#include <algorithm>

#include "base/address.h"

namespace sidelink {

// No IPv4 link may be narrower (RFC 791).
inline constexpr size_t kMtuMin = 68;

struct Tariff {
  size_t header_bytes = kIpv4HeaderBytes;
  size_t mtu = 0;  // above which IPv4 cuts a datagram up; 0 if none is that long. IPv6 carries all whole

  // `overhead_bytes` is the setting of that name.
  static constexpr Tariff of(bool ipv6, size_t overhead_bytes, size_t mtu = 0) {
    return {ipv6 ? std::max(overhead_bytes, kIpv6HeaderBytes) : overhead_bytes, mtu};
  }

  constexpr size_t billed(size_t payload_bytes) const {
    constexpr size_t kUdpBytes = 8;
    constexpr size_t kIpBytes = kIpv4HeaderBytes - kUdpBytes;
    if (mtu < kMtuMin || payload_bytes + kIpv4HeaderBytes <= mtu) return payload_bytes + header_bytes;
    const size_t step = (mtu - kIpBytes) / 8 * 8;  // every fragment but the last has a multiple of eight
    const size_t further = (payload_bytes + kIpv4HeaderBytes - mtu + step - 1) / step;
    return payload_bytes + header_bytes + further * (std::max(header_bytes, kUdpBytes) - kUdpBytes);
  }

  friend bool operator==(const Tariff&, const Tariff&) = default;
};

// How a car's modem carries the datagrams of one family of addresses.
struct Bearer {
  bool routed = true;       // false only while the other family has a route, and this one has none
  bool translated = false;  // IPv4 leaves the car as IPv6
  size_t mtu_up = 0;
  size_t mtu_down = 0;

  friend bool operator==(const Bearer&, const Bearer&) = default;
};

struct Bearers {
  Bearer ipv4;
  Bearer ipv6;

  const Bearer& to(const Address& relay) const { return is_ipv4(relay) ? ipv4 : ipv6; }

  friend bool operator==(const Bearers&, const Bearers&) = default;
};

}  // namespace sidelink
