#include "base/address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <span>

#include "base/number.h"

namespace sidelink {
namespace {

constexpr std::array<uint8_t, 12> kMappedPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

bool parse_ip(std::string_view host, Address& address) {
  if (host.starts_with('[') && host.ends_with(']'))
    return inet_pton(AF_INET6, std::string(host.substr(1, host.size() - 2)).c_str(), address.ip.data()) == 1;
  std::ranges::copy(kMappedPrefix, address.ip.begin());
  return inet_pton(AF_INET, std::string(host).c_str(), &address.ip[kMappedPrefix.size()]) == 1;
}

}  // namespace

Result<Address> parse_address(std::string_view text) {
  Address address;
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos || !parse_ip(text.substr(0, colon), address))
    return fail("'{}' is not an IP address and port, such as 192.0.2.1:7400 or [2001:db8::1]:7400", text);
  const std::optional<uint16_t> port = parse_number<uint16_t>(text.substr(colon + 1));
  if (!port) return fail("the port of '{}' must be from 0 to 65535", text);
  address.port = *port;
  return address;
}

std::string ip_to_string(const Address& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (is_ipv4(address))
    return inet_ntop(AF_INET, &address.ip[kMappedPrefix.size()], text.data(), text.size());
  return inet_ntop(AF_INET6, address.ip.data(), text.data(), text.size());
}

std::string to_string(const Address& address) {
  if (is_ipv4(address)) return fmt::format("{}:{}", ip_to_string(address), address.port);
  return fmt::format("[{}]:{}", ip_to_string(address), address.port);
}

bool is_ipv4(const Address& address) {
  return std::equal(kMappedPrefix.begin(), kMappedPrefix.end(), address.ip.begin());
}

bool is_destination(const Address& address) {
  const auto host = std::span(address.ip).subspan(is_ipv4(address) ? kMappedPrefix.size() : 0);
  return address.port != 0 && std::ranges::any_of(host, [](uint8_t byte) { return byte != 0; });
}

bool is_loopback(const Address& address) {
  return is_ipv4(address)
             ? address.ip[12] == 127
             : address.ip == decltype(address.ip){0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
}

Address loopback_address(uint16_t port) {
  return {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 127, 0, 0, 1}, port};
}

}  // namespace sidelink
