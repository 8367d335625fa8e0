// Says once, of each datagram that the kernel took from a socket, whether it left the machine. It has left
// unless the kernel shows that it dropped it, in one of three ways:
//
// - Its link has no carrier when the kernel lets go of it, or is a bridge that has lost its next hop's port.
// - It waited for its next hop's hardware address, and the kernel gave that neighbour up.
// - A driver that timestamps all that it is given did not stamp it, and the kernel counted a drop on its link
// or
//   one below, or it waited for its next hop, where drops are not counted.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <boost/container/deque.hpp>

#include "base/prefetch_map.h"
#include "node/io/bridges.h"
#include "node/io/egress.h"
#include "node/io/fingerprint.h"
#include "node/io/port.h"
#include "node/io/queue_share.h"
#include "node/io/routes.h"

namespace sidelink::node {

class Outflow {
 public:
  struct Datagram {
    std::optional<uint64_t> ticket;  // one without takes room in the same queues, and has no fate
    Address to;
    size_t bytes = 0;
    Instant sent;
    Hop hop;
    std::optional<Fate::Part> part;
    Fingerprint print;    // empty unless a timestamp was asked for
    size_t count = 1;     // of a run that was sent as one, whose tickets follow each other
    Instant entered;      // its link
    bool queued = false;  // which then had a queue
    bool stamped = false;
    bool overtaken = false;  // a later one has its timestamp
    bool discarded = false;  // with its queue
    bool waited = false;     // for its next hop, or may have
    Egress::Place place;     // while it does
  };

  static Result<Outflow> open();

  // For what is stamped: see open_outlet().
  void set_outlet(bool ipv4, Descriptor outlet);
  const Descriptor& outlet(bool ipv4) const { return outlets_[ipv4 ? 0 : 1]; }
  Fingerprint print_of(ByteView datagram, const Descriptor& sent_by);
  void read_news();  // before each send, so that nothing older is laid to its datagrams
  void read_errors(const Descriptor& socket);  // which are ICMP errors and transmit timestamps
  void expect(const Address& to) const { exits_.prefetch_entry(words_of(to.ip)); }
  Exit exit_to(const Address& to, const Address& from, unsigned interface, Instant now);
  bool wants_stamp(const Hop& hop);
  bool takes_runs(const Hop& hop) { return is_clear(hop) && link(hop).keeps_runs_whole(); }
  bool would_drop(const Hop& hop);  // because so much waits for its address
  std::unique_lock<std::mutex> take_turn(const Hop& hop, Instant now);  // from room() to note_taken()
  size_t room(const Hop& hop, Instant now);  // in its link's queue, for one system call
  void note_refused(const Hop& hop) { link(hop).queue().note_refusal(); }
  void note_taken(const Datagram& datagram, bool by_mark);
  void note_socket_closed();
  void settle(const Datagram& datagram, bool left);
  // These look at the outlets too.
  size_t held_bytes(const Descriptor& socket) const;
  void review(const Descriptor& socket);
  void take_fates(std::vector<Fate>& out);

  bool holds_any() const { return !queue_.empty() || !waiting_.empty(); }
  bool holds_for(const Address& to) const;
  Instant oldest_held() const;  // when that was sent, or kNever. It is one that nothing has overtaken

 private:
  Outflow(Routes routes, Descriptor news) : routes_(std::move(routes)), news_(std::move(news)) {
    bridges_.read(routes_.socket());
  }

  QueueShare& link(const Hop& hop) {
    return link_last_ != nullptr && link_last_->first == hop.interface ? link_last_->second : find_link(hop);
  }
  QueueShare& find_link(const Hop& hop);
  // Most have only their gateway, which then needs no hash.
  bool is_clear(const Hop& hop) const {
    return clear_.size() == 1 ? *clear_.begin() == hop : clear_.contains(hop);
  }
  bool waits_for(const Hop& hop, Instant now);
  void enqueue(const Datagram& datagram, Instant now);
  void dequeue(const Datagram& datagram, bool left);
  bool is_numbered(const Descriptor& socket) const;
  void read_stamps();
  void match_stamps();
  Datagram* owner_of(ByteView copy);
  Datagram* owner_of(uint32_t number, size_t& place);
  void settle_stamped(Instant now);
  void settle_unstamped(size_t held_bytes, Instant now);
  bool carries(unsigned interface);
  bool reaches(const Hop& hop);
  bool lacks_stamp(const Datagram& datagram);
  bool was_dropped(const Datagram& unstamped, Instant now);
  void note_queue_deleted(ByteView message);
  bool is_gone(const Datagram& oldest, size_t held_bytes, Instant now);
  void note_neighbour(ByteView message, bool deleted);
  void ask_about_neighbours(Instant now);
  void end_wait(const Hop& hop, bool dropped);

  Routes routes_;
  Descriptor news_;  // of neighbours, links, routes and rules
  Bridges bridges_;
  std::array<Descriptor, 2> outlets_;
  std::array<bool, 2> stamped_{};   // whether a timestamp was ever asked for in that outlet's family
  std::array<bool, 2> numbered_{};  // whether that outlet's stamps are
  uint32_t number_last_ = 0;
  size_t stamps_unread_ = 0;
  std::shared_ptr<Egress> egress_ = Egress::of_this_thread();
  std::map<unsigned, QueueShare> links_;
  std::pair<const unsigned, QueueShare>* link_last_ = nullptr;
  absl::flat_hash_map<unsigned, bool> carriers_;  // as of this review
  PrefetchMap<IpWords, Exit> exits_;              // by destination
  Instant exits_since_ = kLongAgo;
  absl::flat_hash_map<unsigned, size_t> mtus_;
  absl::flat_hash_set<Hop> clear_;  // the kernel makes nothing wait for these
  absl::flat_hash_map<Hop, std::vector<Datagram>> waiting_;
  // Those that a link's queue may still hold, oldest first. The standard one would allocate for every other.
  boost::container::deque<Datagram, void, boost::container::deque_options_t<boost::container::block_size<64>>>
      queue_;
  size_t queue_bytes_ = 0;
  std::vector<Bytes> stamp_copies_;
  std::vector<uint32_t> stamp_numbers_;
  uint32_t overflows_ = 0;  // of a socket without an outlet, such as a maker's, which lose stamps too
  Instant overflowed_by_ = kLongAgo;
  std::vector<Fate> fates_;
  Instant asked_at_ = kLongAgo;
  Instant newest_left_ = kLongAgo;  // when that was sent
};

}  // namespace sidelink::node
