// Keeps short datagrams until there is a gap between turns, and keeps them few.
//
// A lost packet brings requests, and requests that collide with video bring more. The protocol answers loss
// with copies, which on a crowded channel would feed that until nothing got through. So here a datagram
// replaces an earlier one that says the same thing, and a car's requests are held to a rate.
#pragma once

#include <vector>

#include "wire/direct.h"

namespace sidelink::car {

inline constexpr Duration kRoutineWaitMax = 25ms;

class GapQueue {
 public:
  // False if the datagram must go at once. Otherwise it has been kept, or dropped.
  bool keep(const Bytes& datagram, size_t streams, Instant now);

  bool empty() const { return held_.empty(); }
  Instant latest() const;  // by which they must go, gap or no gap
  void release(std::vector<Bytes>& datagrams);
  uint64_t requests_dropped() const { return requests_dropped_; }

 private:
  struct Held {
    Bytes datagram;
    bool request = false;
    Instant latest;
  };

  bool may_request(size_t streams, Instant now);

  std::vector<Held> held_;
  Instant requests_paid_until_ = kLongAgo;
  uint64_t requests_dropped_ = 0;
};

}  // namespace sidelink::car
