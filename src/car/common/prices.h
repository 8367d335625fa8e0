// The most that a stream's cellular datagrams cost any of its cars.
#pragma once

#include <algorithm>

#include "base/tariff.h"
#include "wire/cellular.h"

namespace sidelink::car {

struct Prices {
  size_t header_bytes = kIpv4HeaderBytes;  // what a carrier bills beyond a whole datagram's payload
  size_t mtu = 0;  // of our own uplinks. A receiver pays for the fragments of its downlinks from its credit

  size_t billed_up(size_t body_bytes) const {
    return Tariff{header_bytes, mtu}.billed(body_bytes + wire::kUplinkWrapBytes);
  }
  size_t billed_down(size_t body_bytes) const { return body_bytes + wire::kDownlinkWrapBytes + header_bytes; }

  // Sums for upkeep are reckoned for IPv4. Its datagrams are small, so longer headers can double them.
  int64_t for_headers(int64_t ipv4_bytes) const {
    constexpr int64_t kUsualBodyBytes = 10;
    constexpr int64_t kIpv4Bytes = kUsualBodyBytes + wire::kUplinkWrapBytes + kIpv4HeaderBytes;
    return ipv4_bytes * std::max(static_cast<int64_t>(billed_up(kUsualBodyBytes)), kIpv4Bytes) / kIpv4Bytes;
  }
};

}  // namespace sidelink::car
