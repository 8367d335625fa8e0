// Holds each receiver's repairs to half of the packets sent in the last second, so that cellular never
// carries the whole stream, however small its frames.
#pragma once

#include <deque>

#include "base/ids.h"
#include "base/time.h"

namespace sidelink::car {

class RepairQuota {
 public:
  void note_sent(size_t packets, Instant now) {
    while (!sent_.empty() && now - sent_.front().at > kSpan) sent_.pop_front();
    while (!granted_.empty() && now - granted_.front().at > kSpan + kMargin) granted_.pop_front();
    sent_.push_back({now, packets});
  }
  void note_granted(CarId car, size_t packets, Instant now) { granted_.push_back({now, packets, car}); }

  // How many more packets that receiver may be granted now.
  size_t left(CarId car, Instant now) const {
    size_t sent = 0;
    for (const Batch& batch : sent_) sent += now - batch.at < kSpan - kMargin ? batch.packets : 0;
    size_t granted = 0;
    for (const Batch& batch : granted_)
      granted += batch.car == car && now - batch.at < kSpan + kMargin ? batch.packets : 0;
    return sent / 2 - std::min(granted, sent / 2);
  }

 private:
  static constexpr Duration kSpan = 1s;
  static constexpr Duration kMargin = 25ms;  // from a decision until its datagrams leave

  struct Batch {
    Instant at;
    size_t packets = 0;
    CarId car{};
  };

  std::deque<Batch> sent_;
  std::deque<Batch> granted_;
};

}  // namespace sidelink::car
