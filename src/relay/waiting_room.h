// Receivers' tries that came before their sender's invitation, and so could not be checked. Keeping them lets
// a receiver and its sender meet at a relay whichever of them gets there first.
//
// Anyone can fill it, so no try makes it grow. A try that is pushed out only costs its receiver another.
#pragma once

#include <array>
#include <vector>

#include "base/address.h"
#include "wire/cellular.h"

namespace sidelink::relay {

class WaitingRoom {
 public:
  // A try may have a short report, and its receiver cannot know that a restarted relay has lost its seat.
  static constexpr size_t kTryBytesMax = 160;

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
  explicit WaitingRoom(uint64_t key, size_t shelves = 512) : key_(key), shelves_(shelves) {}

  void keep(const wire::CellularDatagram& parsed, ByteView datagram, const Address& from, Instant arrived);
  // Both give the newest first.
  std::vector<Try> take(StreamId stream, CarId car, Instant now);
  std::vector<Try> take_all(CarId car) { return take_since(std::nullopt, car, kLongAgo); }

  // Grows until that many tries would hardly ever push one another out. The caller must bound the number.
  void make_room_for(size_t tries);

 private:
  using Shelf = std::array<Try, 8>;

  std::vector<Try> take_since(std::optional<StreamId> stream, CarId car, Instant since);
  Shelf& shelf_for(CarId car);

  uint64_t key_;
  std::vector<Shelf> shelves_;
};

}  // namespace sidelink::relay
