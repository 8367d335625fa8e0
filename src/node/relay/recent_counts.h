// Keeps samples of a relay's counters, so that its status can say what has just happened.
#pragma once

#include <deque>

#include "base/time.h"
#include "node/relay/relay_status.h"
#include "relay/counter.h"

namespace sidelink::node {

class RecentCounts {
 public:
  using Counts = Counters<relay::Counter>;

  void note(Instant now, const Counts& counts);  // every few seconds
  Recent at(Instant now, const Counts& counts) const;

 private:
  std::deque<std::pair<Instant, Counts>> samples_;
  Instant silence_at_ = kLongAgo;  // the last sample in which a car had fallen silent with all the others
  Counts before_silence_;
};

}  // namespace sidelink::node
