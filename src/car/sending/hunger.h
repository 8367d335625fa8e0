// How long each receiver has gone without a rescued frame, and what that entitles it to. In a thin stream the
// market's price is too low for any repair, and then this alone shares out what there is.
#pragma once

#include <map>
#include <optional>

#include "base/frame.h"

namespace sidelink::car {

class Hunger {
 public:
  // Its count of rescued frames, as it gives that with each request.
  void note_rescues(CarId car, uint8_t rescues, Instant now);
  void forget_if(auto gone) { std::erase_if(waits_, gone); }

  // Notes a request for so many packets, with that chance of being in time. If it should be granted at any
  // price, this gives how much of the spare budget it must leave.
  std::optional<int64_t> claim(CarId car, FrameNumber frame, size_t packets, double chance,
                               bool path_recovering, Instant now);

 private:
  // A receiver's cheap requests since a repair last saved it a frame.
  struct Wait {
    Instant since;
    uint8_t rescues = 0;
    int frames = 0;
    double chances = 0;
    std::optional<FrameNumber> last;
  };

  std::map<CarId, Wait> waits_;
};

}  // namespace sidelink::car
