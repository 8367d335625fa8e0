// By which a datagram is known in its transmit stamp. That is a copy of the packet as the driver had it, with
// headers of any length, and with addresses that a NAT may have changed.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/address.h"
#include "base/bytes.h"

namespace sidelink::node {

class Fingerprint {
 public:
  // The copies of a repair for two viewers differ only in the tag at their end, which a first fragment lacks.
  enum class Match : uint8_t { kNone, kBeginning, kSure };

  Fingerprint() = default;
  explicit Fingerprint(ByteView datagram);

  bool empty() const { return head_.empty(); }
  Match match(ByteView stamp, const Address& to) const;

 private:
  static constexpr size_t kHeadBytes = 40;  // which the smallest first fragment still has
  static constexpr size_t kTailBytes = 8;

  absl::InlinedVector<uint8_t, kHeadBytes> head_;
  absl::InlinedVector<uint8_t, kTailBytes> tail_;
  size_t size_ = 0;
};

}  // namespace sidelink::node
