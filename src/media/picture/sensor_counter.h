// The count of exposures that a sensor writes into each picture. It is the best evidence of life, because an
// old buffer bears an old count. A driver's count of buffers is none: it goes on over a frozen picture.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace sidelink::media {

enum class Count : uint8_t { kNone, kNew, kOld };

// A count wraps after 8 to 32 bits, so each is both ahead of the newest and behind it. It is new only if it
// is nearer ahead, and the sensor's own pace explains the step. Where counts have gone back to, all are old
// until they pass the newest. A count that has never been given is believed once the next one follows on from
// it.
class SensorCounter {
 public:
  Count judge(uint32_t count, int bits, Instant capture);

 private:
  struct Reading {
    uint32_t count = 0;
    Instant at = kLongAgo;
  };

  double reach(Duration time) const;  // how far the sensor may have counted in it

  Reading newest_;
  Reading last_;
  uint64_t span_ = 0;       // from the first count to the newest
  uint64_t gone_back_ = 0;  // the furthest within that, since the newest
  // The steps that its pace explained, of late.
  double steps_ = 0;
  double counted_ = 0;
  double seconds_ = 0;
};

}  // namespace sidelink::media
