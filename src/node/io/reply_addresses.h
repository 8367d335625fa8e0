// For a socket that listens on every address: which of ours each peer last wrote to. A reply from any other
// would not pass the peer's NAT. The peers that were heard longest ago are forgotten first.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "node/io/routes.h"

namespace sidelink::node {

class ReplyAddresses {
 public:
  void note(const Address& peer, const Address& ours) {
    if (recent_.size() == kGenerationMax) older_ = std::exchange(recent_, {});
    recent_.insert_or_assign(Peer{words_of(peer.ip), peer.port}, ours);
  }

  std::optional<Address> find(const Address& peer) const {
    for (const Generation* generation : {&recent_, &older_}) {
      const auto found = generation->find(Peer{words_of(peer.ip), peer.port});
      if (found != generation->end()) return found->second;
    }
    return {};
  }

  void forget(const Address& peer) {
    for (Generation* generation : {&recent_, &older_}) generation->erase(Peer{words_of(peer.ip), peer.port});
  }

 private:
  static constexpr size_t kGenerationMax = 100'000;
  using Peer = std::pair<IpWords, uint16_t>;
  using Generation = absl::flat_hash_map<Peer, Address>;

  Generation recent_;
  Generation older_;
};

}  // namespace sidelink::node
