// Passes repairs, feedback and notices down to the cars that they are for, which are all attached here.
//
// A grant is honoured at most once because it is never copied: both legs have a replay window, and keys that
// die with the process.
#pragma once

#include "relay/cache.h"
#include "relay/sessions.h"

namespace sidelink::relay {

// When the datagram in hand reached the machine, and the time now.
struct Moment {
  Instant arrived;
  Instant now;
};

class Forwarder {
 public:
  Forwarder(Context& context, Sessions& sessions) : context_(context), sessions_(sessions), cache_(context) {}

  // Each is false if the body is malformed.
  bool on_upload(CarId from, const wire::CellularDatagram& datagram, Moment moment);
  bool on_release(CarId from, const wire::CellularDatagram& datagram, Moment moment);

  // False if the car that it is for is not here, or not in that stream.
  bool carry(Session& from, const wire::CellularDatagram& datagram, const wire::Carried& carried,
             Moment moment);

  void tick(Instant now) { cache_.expire(now); }
  size_t cache_bytes() const { return cache_.bytes(); }

 private:
  Session* find(CarId car, const Binding& binding);
  void repair(const Binding& binding, const Cache::Claim& claim, ByteView packet, Moment moment);

  Context& context_;
  Sessions& sessions_;
  Cache cache_;
};

}  // namespace sidelink::relay
