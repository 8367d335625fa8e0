// Which of a socket's datagrams really left the machine. The kernel takes a datagram without complaint, and
// may then drop it from a queue, or for want of a neighbour's address. So it is asked for a stamp as the
// datagram enters the interface's queue, and for another as the driver takes it.
//
// A datagram that the driver has stamped has left. If the driver is known to stamp, any other was dropped
// once the queue is empty. If it is not, one that was queued has left once the queue empties with a carrier.
//
// A full receive buffer has no room for stamps, so what was under way then is taken to have left.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/descriptor.h"
#include "node/io/port.h"

namespace sidelink::node {

class Departures {
 public:
  // For a new socket, or one on which a send has failed: that may or may not have used up a stamp's number.
  static bool begin_numbering(const Descriptor& socket);
  void note_renumbered() { number_next_ = 0; }

  // A socket that is bound to an interface has one driver. Any other's route may move, but all of its
  // destinations are taken to share a driver: a wrong "dropped" is made up by the other end's count, and a
  // wrong "left" is billed for good.
  explicit Departures(bool one_driver) : one_driver_(one_driver) {}

  uint32_t stamps_wanted(Instant now) const;  // for SO_TIMESTAMPING, with that datagram
  void note_sent(uint64_t ticket, const Address& to, Instant now);
  void note_socket_closed();
  // The socket's count of drops, as an arrival gives it. Those from before a send cost that one no stamp.
  void note_drops(uint32_t total) { drops_ = open_.empty() ? std::max(drops_, total) : drops_; }

  void read_stamps(const Descriptor& socket);
  void review(const Descriptor& socket, const std::function<bool()>& has_carrier);
  void take_fates(std::vector<Fate>& out);

  bool holds_any() const;
  bool holds_for(const Address& to) const;
  Instant oldest_held() const;  // when that was sent, or kNever. It is one that nothing has overtaken
  uint64_t left() const { return left_; }

 private:
  struct Open {
    uint64_t ticket = 0;
    Address to;
    Instant sent;
    bool queued = false;
    bool driver_stamps = false;
    bool claims = false;      // a stamp with its number has come, which may be another's
    Instant missed = kNever;  // since when the queue has been without it
  };
  // By their stamps' numbers. Those that share one are in the order of their sending.
  using OpenSet = std::multimap<uint32_t, Open>;

  bool driver_stamps(Instant now) const;
  bool is_held(const Open& open) const;
  void note_left(uint32_t number);
  OpenSet::iterator close(OpenSet::iterator open, bool left);

  bool one_driver_;
  OpenSet open_;
  std::vector<Fate> fates_;
  Instant stamped_at_ = kLongAgo;
  Instant reviewed_at_ = kLongAgo;
  Instant newest_left_ = kLongAgo;  // when that was sent
  uint32_t number_next_ = 0;
  uint32_t queue_bytes_ = 0;  // these two as of the last review
  uint32_t drops_ = 0;
  uint64_t left_ = 0;
};

}  // namespace sidelink::node
