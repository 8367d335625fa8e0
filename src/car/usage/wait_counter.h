// Counts the frames that a car misses while it asks for a stream and has yet to join it, as when the stream
// waits for a place on the channel. They have no numbers, so it goes by the time between the stream's offers.
#pragma once

#include "car/usage/usage_log.h"
#include "wire/joining.h"

namespace sidelink::car {

class WaitCounter {
 public:
  explicit WaitCounter(UsageLog& usage) : usage_(usage) {}

  // `offered` is the stream that the sender was last heard to offer.
  void note_asking(CarId sender, std::optional<StreamId> offered, Instant now);
  void note_offer(CarId sender, const wire::Offer& offer, Instant arrived);
  void note_joined(CarId sender, StreamId stream, Instant now);  // from now on, its frames count by number
  void forget(CarId sender) { waits_.erase(sender); }

 private:
  struct Wait {
    std::optional<StreamId> stream;
    Instant counted_until;
    bool joined = false;
    Duration period{};  // 0 if its camera may be giving no frames
    MissCause cause{};
  };

  void count_until(Wait& wait, Instant until);

  UsageLog& usage_;
  std::map<CarId, Wait> waits_;
};

}  // namespace sidelink::car
