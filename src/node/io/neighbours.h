// Listens to what the kernel says of its neighbours' hardware addresses (ARP, and IPv6's like).
#pragma once

#include "node/io/routes.h"

namespace sidelink::node {

class Neighbours {
 public:
  enum class State : uint8_t { kAsked, kKnown, kGivenUp };
  struct News {
    std::vector<std::pair<Hop, State>> neighbours;  // oldest first
    bool routes_changed = false;                    // or may have
    bool some_missed = false;
  };

  static Result<Neighbours> open();

  void ask();  // makes the state of every neighbour news
  News take_news();

 private:
  explicit Neighbours(Descriptor netlink) : netlink_(std::move(netlink)) {}

  Descriptor netlink_;
};

}  // namespace sidelink::node
