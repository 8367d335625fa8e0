// How a car and a relay come to share a session, in one round trip and with no public-key work once they
// have met. Both derive a lasting secret from their own keys. A session's keys take in a salt that the relay
// draws, so nothing sealed in one session is honoured in another, even by a relay that has restarted.
//
// An attach can be replayed. It gets an answer and does nothing else, until a datagram under the new keys
// proves the session. Nothing on this leg is secret, so there are no ephemeral keys.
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
};

struct Attached {
  uint32_t session = 0;
  uint32_t salt = 0;
  WallTime time{};  // by the relay's own clock
  Reply reply;      // it echoes the attach's number
};
inline constexpr size_t kAttachedBytes = 11 + 8 + kWallTimeBytes + 10 + kTagBytes;

// These prove nothing, and need no key.
std::optional<Attach> parse_attach(ByteView body);
std::optional<Attached> parse_attached(ByteView body);
void put_attach(ByteWriter& out, const Attach& attach);
void put_attached(ByteWriter& out, const Attached& attached);

// The same for every copy of an attach, and different for every other.
inline uint64_t attach_name(ByteView datagram) {
  return ByteReader(datagram.last(kTagBytes)).get<uint64_t>();
}

// What one car and one relay share for as long as they keep their keys.
class PairSecret {
 public:
  // Either end gives its own keys and the other's. Nothing if the other's would make the secret predictable.
  static std::optional<PairSecret> agree(const ExchangeKeys& ours, const PublicKey& theirs);

  // The car's end.
  Bytes write_attach(StreamId stream, Day day, SiteId site, const Attach& attach) const;
  std::optional<Channel> read_attached(uint64_t name, ByteView datagram) const;

  // The relay's end. The answer is appended to `out`, which holds its header.
  bool sealed_attach(ByteView datagram) const;
  Channel write_attached(uint64_t name, const Attached& attached, Bytes& out) const;

 private:
  explicit PairSecret(const Digest& secret) : secret_(secret) {}

  SessionKeys car_keys(uint64_t name, ByteView answer_without_tag) const;

  Digest secret_;
};

}  // namespace sidelink::wire
