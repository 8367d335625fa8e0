// What a carrier bills for a datagram: its payload, its IP and UDP headers, and the header of each further
// fragment.
#pragma once

#include <algorithm>
#include <map>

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

  friend bool operator==(const Bearer&, const Bearer&) = default;
};

// As in a Tariff.
struct PathMtu {
  size_t up = 0;
  size_t down = 0;

  friend bool operator==(const PathMtu&, const PathMtu&) = default;
};

struct Bearers {
  Bearer ipv4;
  Bearer ipv6;
  std::map<std::array<uint8_t, 16>, PathMtu> narrow_paths;  // by their relays' IP addresses

  const Bearer& to(const Address& relay) const { return is_ipv4(relay) ? ipv4 : ipv6; }
  PathMtu mtu_to(const Address& relay) const {
    const auto found = narrow_paths.find(relay.ip);
    return found == narrow_paths.end() ? PathMtu{} : found->second;
  }
  size_t mtu_up_min() const {
    size_t least = 0;
    for (const auto& [relay, mtu] : narrow_paths)
      if (mtu.up != 0 && (least == 0 || mtu.up < least)) least = mtu.up;
    return least;
  }

  friend bool operator==(const Bearers&, const Bearers&) = default;
};

}  // namespace sidelink
