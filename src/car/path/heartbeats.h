// Writes a car's heartbeats with their ledger reports, and matches replies to them. It does not know when one
// is due, or who pays.
#pragma once

#include "car/path/relay_sessions.h"

namespace sidelink::car {

class Heartbeats {
 public:
  struct Beat {
    uint16_t counter = 0;
    uint32_t session = 0;
    Instant sent;
    bool closing = false;
  };

  Heartbeats(UsageLog& usage, RelaySessions& sessions) : usage_(usage), sessions_(sessions) {}

  // Both need a current session. The first adds a report of up to `entries_max` entries, and gives the body.
  Bytes encode(StreamId stream, wire::Heartbeat& heartbeat, size_t entries_max, Instant now) const;
  void send(StreamId stream, const wire::Heartbeat& heartbeat, ByteView body, Instant now);

  const Beat* find(const RelaySession& session, uint16_t echo) const;  // among the last few that were sent

 private:
  UsageLog& usage_;
  RelaySessions& sessions_;
  std::vector<Beat> beats_;
};

}  // namespace sidelink::car
