// What keeps an outsider with a radio from following the car. The other sides deal in plain datagrams, so a
// driver passes all that the direct link carries through this one.
#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace sidelink::car {

struct Parts;

inline constexpr Duration kGuiseLasts = 60s;

class PrivacySide {
 public:
  void veil_output();                    // once, just before the direct datagrams in output() are sent
  ByteView unveiled(ByteView datagram);  // for on_direct(). It holds until the next call

  // Call it before any other work, at least every few seconds. Once the car has been in no stream, or asleep,
  // for kGuiseLasts, it takes a new guise: a new name for its stream, and frames that count from 0 again.
  // This then gives true, and the driver changes the radio's addresses before it sends more.
  bool review_guise(Instant now);

 protected:
  explicit PrivacySide(Parts& parts) : parts_(parts) {}

 private:
  Parts& parts_;
};

}  // namespace sidelink::car
