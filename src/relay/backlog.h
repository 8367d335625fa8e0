// What the time that datagrams wait to be read says of a relay: whether to put off work with public keys, to
// ask senders to hold back, or to send cars away. Door decides what is shed.
//
// A burst or a stall drains by itself, so only a queue that stands counts. Nor does one that is made of other
// datagrams, as when a crowd arrives: fewer grants would not shorten it.
#pragma once

#include <utility>

#include "base/time.h"

namespace sidelink::relay {

class Backlog {
 public:
  // A worker's grants have a queue of their own.
  explicit Backlog(bool grants_apart = false) : grants_apart_(grants_apart) {}

  // One of these for every datagram: how long it waited to be read.
  void observe(Duration wait, Instant now);
  void observe_grant(Duration wait, Instant now);

  bool standing() const { return standing_; }

  // Whether the last datagram had waited so long that more are likely to be waiting. It says so only once.
  bool take_behind() { return std::exchange(behind_, false); }

  // Whether it has lately spent much of its time too far behind for any repair, as when starved of the
  // processor. Shedding is no help then, and cars are better off elsewhere.
  bool starved(Instant now) const;

 private:
  double stalled_share(Instant now) const;

  bool grants_apart_;
  Instant prompt_at_ = kLongAgo;  // when a datagram last had no long wait
  double stalled_share_ = 0;      // of the last second or so, as of stalled_until_
  Instant stalled_until_ = kLongAgo;
  bool behind_ = false;
  Instant long_since_ = kNever;
  uint64_t long_count_ = 0;  // of all datagrams since then
  uint64_t long_grants_ = 0;
  Instant standing_until_ = kLongAgo;
  bool standing_ = false;
};

}  // namespace sidelink::relay
