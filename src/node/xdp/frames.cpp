#include "node/xdp/frames.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include <cstring>

#include "node/io/socket_address.h"

namespace sidelink::node::xdp {
namespace {

constexpr uint8_t kHopsMax = 64;

template <typename T>
T read(const uint8_t* place) {
  T value;
  std::memcpy(&value, place, sizeof value);
  return value;
}

template <typename T>
ByteView view_of(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof value};
}

// The sum of RFC 1071, not yet folded. It is the same in either order of bytes.
uint64_t sum_of(ByteView bytes) {
  using Words = uint64_t __attribute__((vector_size(16)));
  Words low{}, high{};
  for (; bytes.size() >= sizeof(Words); bytes = bytes.subspan(sizeof(Words))) {
    const auto words = read<Words>(bytes.data());
    low += words & UINT32_MAX;
    high += words >> 32;
  }
  uint64_t sum = low[0] + low[1] + high[0] + high[1];
  for (; bytes.size() >= sizeof(uint16_t); bytes = bytes.subspan(sizeof(uint16_t)))
    sum += read<uint16_t>(bytes.data());
  return bytes.empty() ? sum : sum + htons(bytes[0] << 8);
}

uint16_t checksum_of(uint64_t sum) {
  while (sum > UINT16_MAX) sum = (sum & UINT16_MAX) + (sum >> 16);
  return static_cast<uint16_t>(~sum);
}

bool can_be_answered(const Address& address) {
  return is_destination(address) && !is_loopback(address) && !is_multicast(address) &&
         !is_link_local(address);
}

}  // namespace

std::optional<Datagram> read_frame(ByteView frame) {
  if (frame.size() < kEthernetBytes + kIpv4HeaderBytes) return {};
  const bool ipv4 = read<ether_header>(frame.data()).ether_type == htons(ETHERTYPE_IP);
  const ByteView packet = frame.subspan(kEthernetBytes);
  const size_t headers = ipv4 ? kIpv4HeaderBytes : kIpv6HeaderBytes;
  if (packet.size() < headers) return {};
  const auto udp = read<udphdr>(packet.data() + headers - kUdpBytes);
  const size_t end = headers - kUdpBytes + ntohs(udp.len);
  if (end < headers || end > packet.size()) return {};

  Datagram datagram{.bytes = packet.first(end).subspan(headers)};
  if (ipv4) {
    const auto ip = read<iphdr>(packet.data());
    if (ntohs(ip.tot_len) != end || checksum_of(sum_of(view_of(ip))) != 0) return {};
    datagram.from = from_socket_address({.v4 = {AF_INET, udp.source, {ip.saddr}}});
    datagram.to = from_socket_address({.v4 = {AF_INET, udp.dest, {ip.daddr}}});
  } else {
    const auto ip = read<ip6_hdr>(packet.data());
    datagram.from = from_socket_address({.v6 = {AF_INET6, udp.source, 0, ip.ip6_src}});
    datagram.to = from_socket_address({.v6 = {AF_INET6, udp.dest, 0, ip.ip6_dst}});
    if (ip.ip6_plen != udp.len || is_ipv4(datagram.from) || is_ipv4(datagram.to)) return {};
  }
  return can_be_answered(datagram.from) ? std::optional(datagram) : std::nullopt;
}

ByteView after_headers(ByteView frame) {
  if (frame.size() < kEthernetBytes) return {};
  const bool ipv4 = read<ether_header>(frame.data()).ether_type == htons(ETHERTYPE_IP);
  return frame.subspan(std::min(kEthernetBytes + (ipv4 ? kIpv4HeaderBytes : kIpv6HeaderBytes), frame.size()));
}

size_t write_headers(std::span<uint8_t> payload, const Address& from, const Address& to,
                     const EthernetAddresses& ethernet, uint16_t number) {
  uint8_t* first = payload.data();
  const auto prepend = [&](const auto& header) {
    std::memcpy(first -= sizeof header, &header, sizeof header);
  };

  udphdr udp{};
  udp.source = htons(from.port);
  udp.dest = htons(to.port);
  udp.len = htons(kUdpBytes + payload.size());
  udp.check = checksum_of(sum_of(payload) + sum_of(ip_of(from)) + sum_of(ip_of(to)) + htons(IPPROTO_UDP) +
                          udp.source + udp.dest + 2 * uint64_t{udp.len});
  if (udp.check == 0) udp.check = UINT16_MAX;  // zero would say that there is none
  prepend(udp);

  if (is_ipv4(to)) {
    iphdr ip{};
    ip.version = IPVERSION;
    ip.ihl = sizeof ip / 4;
    ip.tot_len = htons(kIpv4HeaderBytes + payload.size());
    ip.id = htons(number);
    ip.ttl = kHopsMax;
    ip.protocol = IPPROTO_UDP;
    ip.saddr = read<uint32_t>(ip_of(from).data());
    ip.daddr = read<uint32_t>(ip_of(to).data());
    ip.check = checksum_of(sum_of(view_of(ip)));
    prepend(ip);
  } else {
    prepend(ip6_hdr{{{htonl(6 << 28), udp.len, IPPROTO_UDP, kHopsMax}},
                    read<in6_addr>(from.ip.data()),
                    read<in6_addr>(to.ip.data())});
  }
  prepend(htons(is_ipv4(to) ? ETHERTYPE_IP : ETHERTYPE_IPV6));
  prepend(ethernet);
  return payload.data() - first;
}

}  // namespace sidelink::node::xdp
