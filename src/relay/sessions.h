// The cars attached to this relay: their handshakes, keys, addresses and streams, and the billing of what
// passes. It does not know what the datagrams mean.
//
// An attach can be replayed, so a session counts for nothing against the car's older one until a datagram
// under its keys proves it. Its answer is billed at once, since only the relay knows of a lost answer.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>

#include "relay/accounts.h"
#include "relay/known_cars.h"

namespace sidelink::relay {

// A car's word that it is in a stream, and whose that is. Nothing else is sent down to it.
struct Binding {
  StreamId stream{};
  CarId sender{};

  friend bool operator==(const Binding&, const Binding&) = default;
};

struct Session {
  uint32_t id = 0;
  CarId car{};
  wire::Channel channel;
  Address address;
  Instant last_heard;
  Day day{};                                 // which its downlinks name
  absl::InlinedVector<Binding, 2> bindings;  // oldest first

  // For the next reply.
  uint16_t echo = 0;
  Instant echo_arrived;
  std::optional<wire::ReportNumber> saved_report;
  uint32_t revocation_version = 0;

  bool proved = false;
  uint32_t predecessor = 0;
  WriterId writer{};
  uint32_t attach_number = 0;
  uint64_t handshake_name = 0;
  wire::Credential credential;

  Accounts::Payer payer() const { return {car, id, handshake_name}; }
  void bind(const Binding& binding);
  void unbind(StreamId stream);
  bool has(const Binding& binding) const { return std::ranges::find(bindings, binding) != bindings.end(); }
};

class Sessions {
 public:
  Sessions(Context& context, Accounts& accounts, KnownCars& known_cars)
      : context_(context), accounts_(accounts), known_cars_(known_cars) {}

  // A car's first attach takes public-key work, so attaches queue, and tick() does one at a time between
  // batches of repairs.
  void on_attach(const Address& from, ByteView datagram, Instant arrived);

  // The session that sealed this datagram, unless it is forged or a copy. Bills it.
  Session* open(const Address& from, const wire::CellularDatagram& parsed, ByteView datagram, Instant arrived,
                Instant now);

  Bytes begin(const Session& session, wire::Kind kind, StreamId stream) const;
  void send(Session& session, StreamId stream, Send send, Instant now);  // seals and bills what begin() began
  void note_unsent(const Send& send);

  // What is to be told to that car now. An acknowledgement that was waiting goes with it.
  wire::Reply take_reply(Session& session, StreamId stream, Instant now) const;

  Session* find(uint32_t id);
  Session* find(CarId car);  // the one that its downlinks go to
  size_t car_count() const { return by_car_.size(); }
  size_t sender_count() const;
  Instant last_heard() const { return last_heard_; }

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
  void route_to(Session& session);
  wire::Reply status(uint32_t revocation_version, Instant now) const;
  void remember(uint64_t name);
  void erase(uint32_t id);

  Context& context_;
  Accounts& accounts_;
  KnownCars& known_cars_;
  absl::node_hash_map<uint32_t, Session> sessions_;
  absl::flat_hash_map<CarId, Session*> by_car_;
  std::deque<std::pair<Instant, uint32_t>> rounds_;  // when to see whether each session is still in use
  std::deque<Waiting> waiting_;
  absl::flat_hash_set<uint64_t> answered_;  // attaches, so that a copy gets no second answer
  std::deque<uint64_t> answered_order_;
  Instant last_heard_ = kLongAgo;
};

}  // namespace sidelink::relay
