// Asks the kernel where datagrams would go. Nothing is sent.
#pragma once

#include <linux/rtnetlink.h>
#include <netinet/in.h>

#include <bit>
#include <optional>
#include <string>

#include "base/address.h"
#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/result.h"
#include "base/time.h"

namespace sidelink::node {

inline constexpr unsigned kLoopback = 1;  // its interface

// An IP address as a table's key. An array would be hashed byte by byte.
using IpWords = std::pair<uint64_t, uint64_t>;
inline IpWords words_of(const std::array<uint8_t, 16>& ip) {
  const auto [first, second] = std::bit_cast<std::array<uint64_t, 2>>(ip);
  return {first, second};
}

// The neighbour to which the kernel hands a datagram: a gateway, or the destination itself.
struct Hop {
  unsigned interface = 0;        // 0 if it is not known
  std::array<uint8_t, 16> ip{};  // as in an Address

  static Hop of(unsigned interface, ByteView ip);  // of 4 or 16 bytes
  friend bool operator==(const Hop& a, const Hop& b) {
    return a.interface == b.interface && words_of(a.ip) == words_of(b.ip);
  }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Hop& hop) {
    return Hash::combine(std::move(hash), hop.interface, words_of(hop.ip));
  }
};

struct Exit {
  Hop hop;
  size_t mtu = 0;  // 0 if the route has none of its own
  // Only a firewall's mark picks this route. Without it, the kernel seeks the destination on that link.
  bool by_mark = false;
};

class Routes {
 public:
  static Result<Routes> open();

  struct Source {
    Address address;
    size_t mtu = 0;  // of the route; 0 if it is not known
  };
  // Where a socket that is bound to `from` and `interface` would send there from. Either may be left open.
  // Nothing if there is no such route, or no address or carrier to go with it.
  std::optional<Source> source_for(const Address& to, const Address& from, const std::string& interface);

  const Descriptor& socket() const { return netlink_; }

  struct Way {
    unsigned interface = 0;
    std::string name;
    bool local = false;      // the address is this machine's
    bool gateway = false;    // a router lies between
    bool neighbour = false;  // the address is on an Ethernet of this machine's, with no gateway between
    Hop hop;
  };
  // Both are for a socket that is bound to `from` and `interface`. Either may be left open.
  Exit exit_to(const Address& to, const Address& from, unsigned interface);
  std::optional<Way> way_to(const Address& to, const Address& from = {}, unsigned interface = 0,
                            uint8_t protocol = IPPROTO_UDP);

 private:
  struct Route {
    rtmsg header;
    unsigned interface = 0;
    bool gateway = false;
    Bytes gateway_ip;
    size_t mtu = 0;
  };

  explicit Routes(Descriptor netlink) : netlink_(std::move(netlink)) {}
  bool has_ipv4_address(unsigned interface);
  std::optional<Route> find(const Address& to, const Address& from, unsigned interface, unsigned flags,
                            uint8_t protocol = IPPROTO_UDP, uint32_t mark = 0);
  std::optional<Route> find_by_mark(const Address& to, const Address& from, unsigned interface);

  Descriptor netlink_;
  std::vector<uint32_t> marks_;  // that the rules name
  Instant marks_read_at_ = kLongAgo;
  std::array<std::optional<Source>, 2> last_sources_;  // for IPv4 and IPv6
};

// Whether this machine has the address. That it can be bound proves nothing, since a machine may allow any.
bool is_local(const Address& address);

struct LinkState {
  bool carries = false;  // by its driver's word, on which the kernel may take a second to act
  uint32_t carrier_changes = 0;
  uint32_t sends_dropped = 0;  // by its driver, in all
  std::string name;
  Bytes hardware_address;
};
// It waits for any change to any link. The next two do not.
LinkState state_of(unsigned interface, const Descriptor& netlink = Descriptor());
bool is_running(unsigned interface, const Descriptor& any_socket);
size_t mtu_of(unsigned interface, const Descriptor& any_socket);  // 0 for loopback

// The kernel takes datagrams for an interface without a carrier, and drops them unseen. True for an empty
// name.
// Both ask on `any_socket` if it is open, since the process may have no descriptor to spare.
bool has_carrier(const std::string& interface, const Descriptor& any_socket = Descriptor());
unsigned index_of(const std::string& interface, const Descriptor& any_socket);  // 0 if there is none

// How many IPv4 fragments the machine's links have taken, of any program's.
uint64_t fragments_taken();

// 464XLAT carries IPv4 over an IPv6 bearer. Its translator has an address in 192.0.0.0/29 (RFC 7335).
bool is_translator_address(const Address& address);

}  // namespace sidelink::node
