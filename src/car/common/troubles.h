// Why there is no video, as each end tells the other on the direct link. The protocol only carries these: the
// driver works them out, and explains what it hears.
#pragma once

#include <map>
#include <utility>

#include "base/frame.h"
#include "base/ids.h"
#include "base/time.h"
#include "base/trouble.h"

namespace sidelink::car {

struct Troubles {
  template <typename Kind>
  struct Heard {
    Kind kind{};
    Instant at = kLongAgo;

    Kind current(Instant now) const { return now - at < 2s ? kind : Kind{}; }
  };

  struct Watched {
    ViewTrouble view{};  // the driver's
    Heard<SenderTrouble> sender;
    Instant video_at = kLongAgo;  // when a packet last came
    bool key_wanted = false;
    Duration offset{};  // from the last first-sent packet's capture to its arrival, by the two cars' clocks
    Recurring held;     // a packet took a whole deadline longer than the one before it

    // What the sender last said holds for as long as its video comes, even if its notices do not.
    SenderTrouble senders(Instant now) const {
      return now - video_at < kCaptureGapMax ? sender.kind : sender.current(now);
    }

    void note_offset(Duration next, Instant now) {
      if (next - std::exchange(offset, next) > kFrameDeadline) held.note(now);
    }
  };

  // Frames of which a repair was granted to a receiver, and those of which it says that one came.
  struct Repairs {
    uint64_t granted = 0;
    uint64_t came = 0;
    bool stopped_for_size = false;  // only small messages reach some receiver in time
  };

  void note_receiver(CarId car, ViewTrouble kind, Instant now) {
    if (kind == ViewTrouble::kNone && receivers.empty()) return;
    receivers[car] = {kind, now};
    std::erase_if(receivers,
                  [now](const auto& each) { return each.second.current(now) == ViewTrouble::kNone; });
  }

  // Null unless the driver has made an entry for that car.
  Watched* find(CarId sender) {
    const auto found = watched.find(sender);
    return found == watched.end() ? nullptr : &found->second;
  }

  SenderTrouble own{};  // the driver's
  Repairs repairs;
  std::map<CarId, Heard<ViewTrouble>> receivers;
  std::map<CarId, Watched> watched;
};

}  // namespace sidelink::car
