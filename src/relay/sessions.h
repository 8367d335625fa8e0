// The cars attached to this relay: their handshakes, keys and addresses, and the billing of what passes.
// It does not know what the datagrams mean.
//
// A first handshake message can be replayed, so a session counts for nothing against the car's older one
// until a datagram under its keys proves it. Its bytes are billed at once, since only the relay knows of a
// lost answer.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>

#include "relay/accounts.h"
#include "relay/backhaul.h"

namespace sidelink::relay {

struct Session {
  uint32_t id = 0;
  CarId car{};
  WriterId writer{};
  wire::Credential credential;
  wire::Channel channel;
  Address address;
  Instant last_heard;
  std::optional<wire::ReportNumber> saved_report;

  uint64_t handshake_name = 0;
  bool proved = false;
  uint32_t predecessor = 0;
};

class Sessions {
 public:
  Sessions(Context& context, Accounts& accounts, const Backhaul& backhaul)
      : context_(context), accounts_(accounts), backhaul_(backhaul) {}

  // Handshakes are slow, so they queue, and tick() does one at a time between batches of repairs.
  void on_attach(const Address& from, ByteView datagram, Instant arrived);

  // The session that sealed this datagram, unless it is forged or a copy. Bills it.
  Session* open(const Address& from, const wire::CellularDatagram& parsed, ByteView datagram, Instant arrived,
                Instant now);

  Bytes begin(const Session& session, wire::Kind kind, StreamId stream) const;
  void send(Session& session, StreamId stream, Send send, Instant now);  // seals and bills what begin() began
  void note_unsent(const Send& send);

  Session* find(uint32_t id);
  Session* find(CarId car);
  size_t car_count() const { return by_car_.size(); }

  void end_invalid();
  void tick(Instant now);
  Instant next_wakeup() const;

 private:
  struct Waiting {
    Address from;
    Bytes datagram;
    Instant arrived;
  };

  void attach(const Waiting& waiting, Instant now);
  void prove(Session& session);
  void remember(uint64_t name);
  void erase(uint32_t id);

  Context& context_;
  Accounts& accounts_;
  const Backhaul& backhaul_;
  absl::node_hash_map<uint32_t, Session> sessions_;
  absl::flat_hash_map<CarId, Session*> by_car_;      // proved sessions
  std::deque<std::pair<Instant, uint32_t>> rounds_;  // when to see whether each session is still in use
  std::deque<Waiting> waiting_;
  absl::flat_hash_set<uint64_t> answered_;  // handshakes, so that a copy gets no second answer
  std::deque<uint64_t> answered_order_;
};

}  // namespace sidelink::relay
