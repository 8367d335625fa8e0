// How a car and a relay come to share keys, with no public-key work once they have met. Both derive a lasting
// secret from their own keys. Nothing on this leg is secret, so there are no ephemeral keys.
//
// A sender attaches, which takes one round trip. Its session's keys take in a salt that the relay draws, so
// no grant of one session is honoured in another, even by a relay that has restarted. An attach can be
// replayed. It gets an answer and does nothing else, until a datagram under the new keys proves the session.
//
// A receiver has no handshake, only a seat that its sender asks for. The key of its probes takes in the run
// of the car, whose counter never goes back. The key of what comes down to it takes in the relay's salt too.
#pragma once

#include "wire/cellular.h"
#include "wire/channel.h"

namespace sidelink::wire {

struct Attach {
  CarId car{};
  WriterId writer{};
  uint32_t number = 0;  // counts the run's attaches, so that the newest session wins
  uint32_t revocation_version = 0;
  std::optional<Credential> credential;  // without it, only a relay that knows the car can answer
  // The car's count of its earlier uplinks on this leg. A relay that has restarted had no keys for some of
  // them.
  uint64_t counted_up = 0;
  std::optional<Tariff> tariff;  // as in a heartbeat
  // A stream without repairs has no reports. So after a fault its attaches have the counts that may be
  // nowhere else, and another car's deposit.
  std::vector<ReportEntry> counts;
  ByteView deposit;
  bool receipt_wanted = false;  // the answer waits until all that is saved, or else says `unsaved`
};

// The answer to an attach is a reply with a greeting and a status, which echoes the attach's number.
inline constexpr size_t kAttachedBytes = 11 + 5 + kGreetingBytes + kStatusBytes + kTagBytes;
inline constexpr size_t kReceiptBytesMax = 2;  // which a receipt adds to it

// These prove nothing, and need no key.
std::optional<Attach> parse_attach(ByteView body);
void put_attach(ByteWriter& out, const Attach& attach);

// The same for every copy of an attach, and different for every other.
inline uint64_t attach_name(ByteView datagram) {
  return ByteReader(datagram.last(kTagBytes)).get<uint64_t>();
}

// One run of one receiver in one sender's stream.
struct SeatName {
  StreamId stream{};
  CarId sender{};
  WriterId writer{};
};

// What one car and one relay share for as long as they keep their keys.
class PairSecret {
 public:
  // Either end gives its own keys and the other's. Nothing if the other's would make the secret predictable.
  static std::optional<PairSecret> agree(const ExchangeKeys& ours, const PublicKey& theirs);

  // A sender's end.
  Bytes write_attach(StreamId stream, Day day, SiteId site, const Attach& attach) const;
  std::optional<Channel> read_attached(uint64_t name, ByteView datagram) const;

  // The relay's end. The answer is appended to `out`, which holds its header.
  bool sealed_attach(ByteView datagram) const;
  Channel write_attached(uint64_t name, const Reply& reply, Bytes& out) const;

  // A seat's two keys, for either end.
  Key probe_key(const SeatName& seat) const;
  Key downlink_key(const SeatName& seat, uint64_t salt) const;

 private:
  explicit PairSecret(const Digest& secret) : secret_(secret) {}

  SessionKeys car_keys(uint64_t name, ByteView answer_without_tag) const;
  Key seat_key(Kind kind, const SeatName& seat, uint64_t salt) const;

  Digest secret_;
};

}  // namespace sidelink::wire
