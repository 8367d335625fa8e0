// Passes repairs, probes and answers on to the cars that they are for, which are all served here.
//
// A grant is honoured at most once because it is never copied: both legs have a replay window, and keys that
// die with the process.
//
// A receiver pays only for a probe's way up, which is what makes a try cheap. The sender pays ahead for the
// way down, one probe at a time, and a probe that it has not paid for waits here until it has.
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

  // Keeps the probe until the sender has paid for it. Any feedback is dropped, because that points into a
  // datagram which does not last, and the sender's payment does not cover it.
  void hold(Session& seat, const wire::Probe& probe, Instant arrived) const;
  void note_prepaid(Session& seat, Moment moment);

  void tick(Instant now) { cache_.expire(now); }
  size_t cache_bytes() const { return cache_.bytes(); }

 private:
  Session* route(const Session& from, CarId to);
  void pass_on_held(Session& seat, Moment moment);
  void pass_on(const Session& seat, const wire::Probe& probe, Moment moment);
  void repair(const Session& from, const Cache::Claim& claim, ByteView packet, Moment moment);

  Context& context_;
  Sessions& sessions_;
  Cache cache_;
};

}  // namespace sidelink::relay
