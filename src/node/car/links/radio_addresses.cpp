#include "node/car/links/radio_addresses.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <cstring>
#include <memory>
#include <vector>

#include "base/random.h"
#include "base/system_call.h"
#include "node/io/socket_options.h"

namespace sidelink::node {
namespace {

// The kernel's in6_ifreq, whose header clashes with the C library's.
struct Assigned {
  in6_addr address;
  uint32_t prefix_bits;
  int link;
};

Result<std::vector<Assigned>> link_local_addresses(const std::string& interface) {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return fail("{}", last_error());
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  std::vector<Assigned> found;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    const std::string_view label = each->ifa_name;  // an IPv4 address's may be as in "eth0:1"
    if (label.substr(0, label.find(':')) != interface || each->ifa_addr == nullptr ||
        each->ifa_addr->sa_family == AF_PACKET)
      continue;
    sockaddr_in6 name{};
    if (each->ifa_addr->sa_family == AF_INET6) std::memcpy(&name, each->ifa_addr, sizeof name);
    if (!IN6_IS_ADDR_LINKLOCAL(&name.sin6_addr)) return fail("it has an IP address that is not link-local");
    found.push_back({name.sin6_addr, 64, static_cast<int>(name.sin6_scope_id)});
  }
  return found;
}

Result<> change(const std::string& interface, const std::vector<Assigned>& assigned) {
  std::array<uint8_t, 6> drawn{};
  SystemEntropy().fill(drawn);
  drawn[0] = (drawn[0] & 0xfc) | 0x02;  // of one station, and no maker's
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_hwaddr.sa_family = ARPHRD_ETHER;
  std::memcpy(request.ifr_hwaddr.sa_data, drawn.data(), drawn.size());
  const Descriptor socket = open_socket(AF_INET6);
  if (ioctl(socket.get(), SIOCSIFHWADDR, &request) != 0) return fail("{}", last_error());
  for (const Assigned& each : assigned) {
    if (ioctl(socket.get(), SIOCDIFADDR, &each) != 0) return fail("its IPv6 address stays: {}", last_error());
  }
  return {};
}

}  // namespace

Address draw_link_local_address() {
  Address address{.ip = {0xfe, 0x80}};
  SystemEntropy().fill(std::span(address.ip).last(8));
  return address;
}

Result<> change_hardware_address(const std::string& interface) {
  const Result<> changed = link_local_addresses(interface).and_then(
      [&](const std::vector<Assigned>& assigned) { return change(interface, assigned); });
  if (changed) return {};
  return fail("the car cannot change the address of {}: {}", interface, changed.error().message);
}

}  // namespace sidelink::node
