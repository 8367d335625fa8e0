// Passes repairs, probes and answers on to the cars that they are for, which are all served here.
//
// A grant is honoured at most once because it is never copied: both legs have a replay window, and keys that
// die with the process.
//
// A receiver pays only for a probe's way up, which is what makes a try cheap. The probe waits here until the
// sender calls, and then one reply, which the sender has paid for, brings it the probes of all its receivers.
#pragma once

#include "relay/cache.h"
#include "relay/sessions.h"

namespace sidelink::relay {

class Forwarder {
 public:
  Forwarder(Context& context, Sessions& sessions) : context_(context), sessions_(sessions), cache_(context) {}

  // Each is false if the body is malformed.
  bool on_upload(Session& from, ByteView body, Moment moment);
  bool on_release(Session& from, ByteView body, Moment moment);

  void on_probe(Session& seat, const wire::Probe& probe, Moment moment);
  void on_answer(const Session& from, const wire::Answer& answer, Moment moment);

  // Sends the reply, and if it is to a sender, the probes that its receivers have left.
  void reply(Session& to, const wire::Reply& reply, Moment moment);

  void tick(Instant now) { cache_.expire(now); }
  size_t cache_bytes() const { return cache_.bytes(); }

 private:
  Session* route(const Session& from, CarId to);
  void repair(const Session& from, const Cache::Claim& claim, ByteView packet, Moment moment);

  Context& context_;
  Sessions& sessions_;
  Cache cache_;
};

}  // namespace sidelink::relay
