// Holds one car to a share of the air in every second, whatever it sends.
//
// On a busy channel the share falls as in ETSI EN 302 571, 4.2.10.2. That clause also asks for 25 ms between
// two datagrams, which no frame of several packets can keep.
#pragma once

#include <deque>

#include "base/time.h"

namespace sidelink::car {

class StationLimit {
 public:
  explicit StationLimit(double share) : share_most_(share), share_(share) {}

  void note_busy(double busy_share);  // as the radio senses the channel
  double video_share() const;         // that video may take, so that short messages have the rest

  // It has lately sent faster than it can go on, and would soon have to fall silent for the rest of a second.
  bool is_ahead(Instant now) const;
  bool has_room_for_video(Duration airtime, Instant now);
  // Whether there was room, which is then taken.
  bool take(Duration airtime, Instant now);

 private:
  bool has_room(Duration airtime, double share, Instant now);

  double share_most_;
  double share_;
  std::deque<std::pair<Instant, Duration>> sent_;
  Duration taken_{};  // by those
  Instant paid_until_ = kLongAgo;
};

}  // namespace sidelink::car
