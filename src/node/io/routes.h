// Asks the kernel where datagrams would go. Nothing is sent, so nothing is billed.
#pragma once

#include <linux/rtnetlink.h>

#include <optional>
#include <string>

#include "base/address.h"
#include "base/descriptor.h"
#include "base/result.h"

namespace sidelink::node {

class Routes {
 public:
  static Result<Routes> open();

  struct Source {
    Address address;
    size_t mtu = 0;  // of the route; 0 if it is not known
  };
  // Where a socket that is bound to `from` and `interface` would send there from. Either may be left open.
  // Nothing if there is no such route, or no address to go with it.
  std::optional<Source> source_for(const Address& to, const Address& from, const std::string& interface);

  struct Way {
    unsigned interface = 0;
    std::string name;
    int prefix_bits = 0;      // of the route
    bool local = false;       // the address is this machine's
    bool tunnel = false;      // the interface may carry it over any other
    bool neighbour = false;   // the address is on an Ethernet of this machine's, with no gateway between
    bool translator = false;  // it is that of 464XLAT
  };
  // The way that a socket would take which is bound to `from`, and to no interface. `from` may be left open.
  std::optional<Way> way_to(const Address& to, const Address& from = {});

 private:
  struct Route {
    rtmsg header;
    unsigned interface = 0;
    bool gateway = false;
  };

  explicit Routes(Descriptor netlink) : netlink_(std::move(netlink)) {}
  std::optional<Route> find(const Address& to, const Address& from, unsigned interface, unsigned flags);

  Descriptor netlink_;
};

// The kernel takes datagrams for an interface without a carrier, and drops them unseen. True for an empty
// name.
bool has_carrier(const std::string& interface);

// An interface may also be given by an alternative name. Its addresses are listed only under this one.
std::string main_name_of(const std::string& interface);

// 464XLAT carries IPv4 over an IPv6 bearer. Its translator has an address in 192.0.0.0/29 (RFC 7335).
bool is_translator_address(const Address& address);
std::optional<std::string> find_translator_interface();
bool has_global_ipv6_address(const std::string& interface);

}  // namespace sidelink::node
