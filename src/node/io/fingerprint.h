// By which a datagram is known in its transmit timestamp. From Linux 6.13 that can be a number of our choice.
// Otherwise the timestamp is a copy of the packet as the driver had it, with headers of any length, and with
// addresses that a NAT may have changed. The kernel's own numbers are no use, since they slip when a send
// fails.
#pragma once

#include <array>

#include "base/address.h"
#include "base/bytes.h"

namespace sidelink::node {

class Fingerprint {
 public:
  // The copies of a repair for two viewers differ only in the tag at their end, which a first fragment lacks.
  enum class Match : uint8_t { kNone, kBeginning, kSure };

  Fingerprint() = default;
  explicit Fingerprint(ByteView datagram);
  explicit Fingerprint(uint32_t number) : number_(number) {}  // not 0

  bool empty() const { return size_ == 0 && number_ == 0; }
  uint32_t number() const { return number_; }
  Match match(ByteView copy, const Address& to) const;

 private:
  static constexpr size_t kHeadBytes = 40;  // which the smallest first fragment still has
  static constexpr size_t kTailBytes = 8;

  std::array<uint8_t, kHeadBytes> head_{};
  std::array<uint8_t, kTailBytes> tail_{};
  uint32_t size_ = 0;
  uint32_t number_ = 0;
};

}  // namespace sidelink::node
