// A UDP datagram as an Ethernet frame, in IPv4 or IPv6.
#pragma once

#include <optional>

#include "base/address.h"
#include "base/bytes.h"

namespace sidelink::node::xdp {

inline constexpr size_t kEthernetBytes = 14;
inline constexpr size_t kUdpBytes = 8;
inline constexpr size_t kHeadersBytesMax = kEthernetBytes + kIpv6HeaderBytes;

using EthernetAddresses = std::array<uint8_t, 12>;  // the destination's, and then the source's

struct Datagram {
  Address from;
  Address to;
  ByteView bytes;
};

// For a frame that the program has steered, which is whole UDP with no options. Nothing if its lengths or its
// IPv4 checksum are wrong, or no answer could go to its source. The datagram's tag stands in for UDP's
// checksum, which a virtual link leaves unfinished.
std::optional<Datagram> read_frame(ByteView frame);
ByteView after_headers(ByteView frame);  // of such a frame, with nothing checked

// Writes the headers into the bytes before `payload`, and gives how many they are. Routers may cut up IPv4,
// for which `number` must differ from that of any recent datagram.
size_t write_headers(std::span<uint8_t> payload, const Address& from, const Address& to,
                     const EthernetAddresses& ethernet, uint16_t number);

}  // namespace sidelink::node::xdp
