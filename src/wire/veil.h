// Hides from outsiders whatever in a direct datagram would tell which car sent it, or where that car is. It
// changes no length, so the rest of a car deals only in plain datagrams.
//
// What a meter needs stays readable: the kind, the stream, packets' numbers and requests. A veil proves
// nothing. Without the right key it leaves noise, which the datagram's own signature or tag then refuses.
#pragma once

#include "wire/radio_keys.h"

namespace sidelink::wire {

// Not thread-safe, but copies are cheap and independent.
class Veil {
 public:
  explicit Veil(RadioKeys keys);

  const RadioKeys& keys() const { return keys_; }

  // Under that chain's key for the day of `wall`, or its last one.
  void put_on(std::span<uint8_t> datagram, uint8_t chain, WallTime wall);
  void lift(std::span<uint8_t> datagram);
  // The chain that a veiled offer names. Nothing proves it.
  static std::optional<uint8_t> chain_of_offer(ByteView datagram);

 private:
  struct Ready {
    Key first{};  // of day 0, which every member has ever had. It hides the day, in case a clock is wrong
    RadioDay day = 0;
    Key of_day = first;
  };

  const Key& key_of(uint8_t chain, RadioDay day);
  uint16_t day_mask(uint8_t chain, ByteView datagram) const;

  RadioKeys keys_;
  std::array<Ready, 2> ready_;
};

}  // namespace sidelink::wire
