// Receivers' tries that came before their sender's invitation, and so could not be checked. Keeping them lets
// a receiver and its sender meet at a relay whichever of them gets there first.
//
// Anyone can fill it, so it has a fixed bound. A try that is pushed out only costs its receiver another.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/address.h"
#include "wire/cellular.h"

namespace sidelink::relay {

class WaitingRoom {
 public:
  static constexpr size_t kTryBytesMax = 48;

  struct Try {
    StreamId stream{};
    CarId car{};
    Address from;
    Instant arrived = kLongAgo;
    uint8_t size = 0;
    std::array<uint8_t, kTryBytesMax> buffer{};

    ByteView bytes() const { return {buffer.data(), size}; }
  };

  // `key` decides which tries share a shelf, and should be hard to guess.
  explicit WaitingRoom(uint64_t key) : key_(key) {}

  void keep(const wire::CellularDatagram& parsed, ByteView datagram, const Address& from, Instant arrived);
  std::vector<Try> take(StreamId stream, CarId car, Instant now);  // the newest first

 private:
  using Shelf = std::array<Try, 8>;

  Shelf& shelf_for(StreamId stream, CarId car);

  uint64_t key_;
  // Enough for all the receivers of a dead relay. Each is made when it is first used.
  std::vector<std::unique_ptr<Shelf>> shelves_ = std::vector<std::unique_ptr<Shelf>>(4096);
};

}  // namespace sidelink::relay
