// Says once, of each datagram that the kernel took from a socket, whether it left the machine. No driver is
// asked, and a datagram has left unless the kernel shows that it dropped it, in one of two ways:
//
// - Its link has no carrier when the kernel lets go of it.
// - It waited for its next hop's hardware address, and the kernel gave that neighbour up.
//
// A full queue is not among them, because it refuses the send itself.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "node/io/neighbours.h"
#include "node/io/port.h"

namespace sidelink::node {

class Outflow {
 public:
  struct Datagram {
    std::optional<uint64_t> ticket;  // one without takes room in the same queues, and has no fate
    Address to;
    size_t bytes = 0;
    Instant sent;
    unsigned interface = 0;  // which it is bound to, or 0 for that of its route
  };

  Outflow(Routes routes, Neighbours neighbours)
      : routes_(std::move(routes)), neighbours_(std::move(neighbours)) {}

  void read_news();  // before each send, so that nothing older is laid to its datagrams
  bool has_room_for(const Address& to) const;
  void note_taken(Datagram datagram, const Address& from);
  void note_socket_closed();
  // `held_bytes` is what the kernel now holds of the socket's, with its own overhead.
  void review(const Descriptor& socket, size_t held_bytes);
  void take_fates(std::vector<Fate>& out);

  bool holds_any() const { return !queue_.empty() || !waiting_.empty(); }
  bool holds_for(const Address& to) const;
  Instant oldest_held() const;  // when that was sent, or kNever. It is one that nothing has overtaken

 private:
  void ask_about_neighbours(Instant now);
  void end_wait(const Hop& hop, bool dropped);
  void settle(const Datagram& datagram, bool left);

  Routes routes_;
  Neighbours neighbours_;
  absl::flat_hash_map<std::array<uint8_t, 16>, Hop> hops_;  // by destination
  absl::flat_hash_set<Hop> clear_;                          // the kernel makes nothing wait for these
  absl::flat_hash_map<Hop, std::vector<Datagram>> waiting_;
  std::deque<Datagram> queue_;  // those that a link's queue may still hold, oldest first
  size_t queue_bytes_ = 0;
  std::vector<Fate> fates_;
  Instant asked_at_ = kLongAgo;
  Instant newest_left_ = kLongAgo;  // when that was sent
};

}  // namespace sidelink::node
