// What all the parts of one relay share.
#pragma once

#include <deque>

#include "base/random.h"
#include "relay/backlog.h"
#include "relay/buffer_pool.h"
#include "relay/commons.h"
#include "relay/config.h"
#include "relay/counter.h"
#include "relay/door.h"

namespace sidelink::relay {

// A datagram that waited longer, as across a pause, gets no answer: its car has stopped waiting, and the
// stream's budget no longer has room set aside for one.
inline constexpr Duration kWaitMax = 250ms;

// A probe waits this long for its sender, and what a sender has paid for passing one on holds as long. Both
// ends try again sooner than that.
inline constexpr Duration kProbeLife = 2s;

// Public-key work waits until no datagram does. A relay that is never idle still lets in one car this often,
// and checks one other relay, each of which takes about a twentieth of its time.
inline constexpr Duration kBusyGap = 2ms;

struct Context {
  Config config;
  Entropy& entropy;
  WallTime wall;
  WriterId incarnation{};
  bool draining = false;
  Output output;
  Counters<Counter> counters;
  Commons& commons = *(config.commons ? config.commons
                                      : config.commons = std::make_shared<Commons>(
                                            std::exchange(config.undated_answered, {}), raw(incarnation)));
  Backlog backlog{config.worker.has_value()};
  Door door{raw(incarnation)};
  BufferPool buffers;
  std::vector<std::pair<SiteId, wire::Credential>> introductions;  // to be sent around each car's home
  std::deque<wire::Credential> introduced;                         // by other relays, and not yet checked
  LedgerLags ledger_lags = [](CarId, Instant) { return false; };

  // Only a car knows what its carrier bills. The address that its datagrams come from may be a balancer's.
  Tariff tariff(const Tariff& said) const {
    return {std::max(config.overhead_bytes, said.header_bytes), said.mtu};
  }

  wire::CellRoom room(wire::CellRoom in_cell) const {
    if (!config.overload_control) return wire::kRoomFull;
    // A relay whose queue stands has no use for the large repairs of bursts.
    return std::min<wire::CellRoom>(in_cell, wire::kRoomFull / (backlog.standing() ? 2 : 1));
  }

  void send(Send send) {
    counters.add(Counter::kDatagramsOut);
    if (send.peer != kNoSite) counters.add(Counter::kBackhaulBytes, send.bytes.size());
    output.sends.push_back(std::move(send));
  }
};

}  // namespace sidelink::relay
