// Asks the kernel where datagrams would go. Nothing is sent, so nothing is billed.
#pragma once

#include <optional>
#include <string>

#include "base/address.h"
#include "base/descriptor.h"
#include "base/result.h"

namespace sidelink::node {

class Routes {
 public:
  static Result<Routes> open();

  // The address from which a socket that is bound to `from` and `interface` would send there. Either may be
  // left open. Nothing if there is no such route, or no address to go with it.
  std::optional<Address> source_for(const Address& to, const Address& from, const std::string& interface);

 private:
  explicit Routes(Descriptor netlink) : netlink_(std::move(netlink)) {}
  bool has_route(const Address& to, const Address& from, unsigned interface);

  Descriptor netlink_;
};

// 464XLAT carries IPv4 over an IPv6 bearer. Its translator has an address in 192.0.0.0/29 (RFC 7335).
bool is_translator_address(const Address& address);
std::optional<std::string> find_translator_interface();
bool has_global_ipv6_address(const std::string& interface);

}  // namespace sidelink::node
