// The real network between a street and a relay on another machine. It can lose or delay a relay's datagram
// before the meter has seen it, yet that datagram is billed, and is judged by when it was sent. So on
// separate machines each one travels under a label with a number and the time of sending, and the relay's end
// keeps a copy until the street has acknowledged it. A copy is only ever metered, as lost: no car gets it.
// Labels are never billed, and the product does not see them. Neither end here does I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <optional>
#include <set>

#include "base/address.h"
#include "base/bytes.h"
#include "base/time.h"

namespace sidelink::lab::run {

using AddressKey = std::pair<std::array<uint8_t, 16>, uint16_t>;
inline AddressKey key_of(const Address& address) { return {address.ip, address.port}; }

// For all the cars of one run of a relay's process.
class TrunkRelayEnd {
 public:
  static constexpr Duration kCopyAfter = 1s;
  static constexpr Duration kKeepFor = 120s;

  explicit TrunkRelayEnd(uint32_t life) : life_(life) {}  // different for each run of the process

  struct Labelled {
    ByteView bytes;  // valid until the next call
    uint32_t number;
  };
  Labelled wrap(const Address& to, ByteView datagram, Instant now);
  void withdraw(const Address& to, uint32_t number);  // it was not sent after all

  // The car's datagram, or nothing if there was only an acknowledgement.
  ByteView unwrap(const Address& from, ByteView labelled);

  void send_copies(Instant now, const std::function<void(const Address&, ByteView)>& send);

 private:
  struct Kept {
    uint32_t number;
    Instant sent;
    Bytes bytes;
  };
  struct Flow {
    uint32_t source = 0;
    uint32_t number_next = 0;
    std::deque<Kept> kept;
  };

  ByteView label(const Flow& flow, const Kept& kept, bool copy);

  uint32_t life_;
  absl::flat_hash_map<AddressKey, Flow> flows_;
  Bytes labelled_;
};

// Turns the clock readings of one relay's process into this machine's, from the quickest datagrams. It errs
// late, by the network's least delay, which is the strict side for a deadline.
class TrunkClock {
 public:
  Instant to_own(uint32_t life, Instant theirs, Instant arrived);

 private:
  std::optional<uint32_t> life_;
  Duration offset_{};
  Instant measured_;
};

// For one car's address and one relay.
class TrunkStreetEnd {
 public:
  // `source` tells it from whoever had the same port before.
  explicit TrunkStreetEnd(uint32_t source) : source_(source) {}

  struct Unwrapped {
    ByteView bytes;  // empty if the meter has had it already
    Instant sent;
    bool copy = false;  // its original was lost, and the relay is waiting for wrap() of anything or nothing
  };
  Unwrapped unwrap(ByteView labelled, Instant arrived, TrunkClock& clock);

  Bytes wrap(ByteView datagram) const;

 private:
  uint32_t source_;
  uint32_t life_ = 0;
  // Every datagram from the relay with a lower number than this has been seen.
  uint32_t number_next_ = 0;
  std::set<uint32_t> seen_beyond_;
};

}  // namespace sidelink::lab::run
