// What the kernel's tables said of this machine's network interfaces when they were read.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/result.h"

namespace sidelink::node {

class Links {
 public:
  static Result<Links> read();
  // Without addresses and routes, of which there may be very many.
  static Result<Links> read_layout(const Descriptor& netlink);

  // A link is closed if it is an Ethernet or a Wi-Fi that is built in, or a bridge, bond or VLAN of such, and
  // no route in any table leads by it beyond its own subnets. An error says why this one is not.
  Result<> check_closed(unsigned link, const std::vector<unsigned>& modems) const;

  // The 464XLAT translator that can only be that modem's: it is the only one, and no other link could carry
  // its IPv6. Nothing if there is none, and an error if that cannot be told.
  Result<std::optional<std::string>> translator_of(unsigned modem) const;

  std::set<unsigned> below(unsigned link) const;  // itself, and the parents and ports that it sends through
  bool has_modem(unsigned link,
                 const std::vector<unsigned>& modems) const;  // it is one, or shares one's wire
  bool has_any_modem(const std::vector<unsigned>& modems) const;
  bool has_tunnel(unsigned link) const;                     // it is a VPN's, or may send through one
  bool is_on(unsigned link, const Address& address) const;  // its subnets cover it, or it never leaves a link
  bool has_ipv6_address(unsigned link) const;               // other than a link-local one

 private:
  struct Prefix {
    Address address;
    int bits = 0;

    bool covers(const Prefix& other) const;
  };
  struct Link {
    std::string name;
    std::string kind;  // empty for hardware
    bool ethernet = false;
    bool of_guest = false;  // a virtual machine's tap
    unsigned master = 0;    // the bridge or bond that it is a port of
    unsigned parent = 0;    // what it is a VLAN of, if that is in our namespace
    std::vector<Prefix> subnets;
    std::vector<Prefix> beyond;  // where its other routes lead

    bool holds(const Prefix& prefix) const;
  };

  void add_link(ByteView message);
  void add_address(ByteView message);
  void add_route(ByteView message);
  Result<> check_plain(unsigned index, const std::vector<unsigned>& modems) const;

  std::map<unsigned, Link> links_;
};

}  // namespace sidelink::node
