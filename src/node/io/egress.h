// The kernel's queues that all of a process's counted sockets share: one for each link, and one for each
// neighbour whose hardware address is being asked for. Any thread may use it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "node/io/link_queue.h"
#include "node/io/routes.h"

namespace sidelink::node {

class Egress {
 public:
  using Place =
      std::shared_ptr<const Hop>;  // each copy stands for one datagram that waits for that neighbour

  static std::shared_ptr<Egress> of_this_thread();  // each network namespace has its own

  std::shared_ptr<LinkQueue> link(unsigned interface);
  Place wait_for(const Hop& hop);
  size_t waiting_for(const Hop& hop);

 private:
  std::mutex mutex_;
  absl::flat_hash_map<unsigned, std::weak_ptr<LinkQueue>> links_;
  absl::flat_hash_map<Hop, std::weak_ptr<const Hop>> waits_;
};

}  // namespace sidelink::node
