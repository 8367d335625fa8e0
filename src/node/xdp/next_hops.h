// Where on one Ethernet a datagram goes, by the kernel's own routes and neighbours. What the kernel has said
// is kept until it tells of a change.
#pragma once

#include <absl/container/node_hash_map.h>

#include "base/prefetch_map.h"
#include "node/io/routes.h"
#include "node/xdp/frames.h"

namespace sidelink::node::xdp {

class NextHops {
 public:
  static Result<NextHops> open(unsigned interface);

  bool read_news();  // gives true if the machine's addresses may have changed
  void expect(const Address& from, const Address& to) const { ways_.prefetch_entry(key_of(from, to)); }
  // Null if the kernel must send it: its route leaves by another link or is too narrow, or the kernel has to
  // find its neighbour, or to see traffic so that it checks on that.
  const EthernetAddresses* find(const Address& from, const Address& to, size_t bytes, Instant now);

 private:
  struct Neighbour {
    Hop hop;
    EthernetAddresses ethernet{};
    bool is_known = false;
    Instant ask_at = kLongAgo;
  };
  struct Way {
    Neighbour* neighbour = nullptr;
    size_t mtu = 0;
  };
  using Key = std::pair<IpWords, IpWords>;

  NextHops(unsigned interface, Routes routes, Descriptor news)
      : interface_(interface), routes_(std::move(routes)), news_(std::move(news)) {}
  static Key key_of(const Address& from, const Address& to) { return {words_of(from.ip), words_of(to.ip)}; }
  void forget();
  Way ask_for_way(const Address& from, const Address& to);
  bool ask_about(Neighbour& neighbour, Instant now);

  unsigned interface_;
  Routes routes_;
  Descriptor news_;
  std::optional<LinkState> link_;
  size_t link_mtu_ = 0;
  PrefetchMap<Key, Way> ways_;
  absl::node_hash_map<Hop, Neighbour> neighbours_;
};

}  // namespace sidelink::node::xdp
