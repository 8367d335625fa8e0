// Two cars tell each other, over the free direct link, the records that bear on the other's concerns.
//
// Relays also pass records on, but a car attaches only for a stream, and a car that has missed a new fleet
// key could never join one. Records prove themselves, so the exchange needs no keys. Every datagram has one
// size and gets at most one answer, so a forged one multiplies nothing.
#pragma once

#include <map>

#include "base/ids.h"
#include "wire/credential.h"

namespace sidelink::wire {

inline constexpr size_t kRecordsDatagramBytes = 18 + kRevocationBytesMax;

class RecordExchange {
 public:
  using Members = std::vector<Concerns::Member>;

  // `dealings` are the members that this car deals with, those that matter most first.
  RecordExchange(CarId self, Trust& trust, const Members& dealings)
      : self_(self), trust_(trust), dealings_(dealings) {}

  // Each gives the datagram to send, if there is one. An exchange that a loss cuts short is begun again, and
  // sooner with a car that is `close`: one that we watch, or whose fleet key we lack.
  std::optional<Bytes> begin(StreamId stream, CarId peer, bool close, Instant now);
  std::optional<Bytes> on_datagram(ByteView datagram);

  Members cars_named_by(CarId close_peer) const;  // the first few, on its own unproved word

 private:
  struct Close {
    Instant begun;
    Members cars_named;
  };

  std::optional<Bytes> on_question(StreamId stream, CarId peer, const Concerns& concerns, bool ask_back);
  Bytes message(StreamId stream, CarId peer, ByteView record, ByteView rest = {}) const;
  Bytes question(StreamId stream, CarId peer, bool ask_back) const;

  CarId self_;
  Trust& trust_;
  const Members& dealings_;
  std::map<CarId, Close> close_;
  Instant close_begun_ = kLongAgo;
  Instant other_begun_ = kLongAgo;
};

}  // namespace sidelink::wire
