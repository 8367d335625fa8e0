// Counts the frames that were due at this car, shown and rescued. It goes by frame numbers, so a frame of
// which nothing arrived counts too, once any later one is heard of.
#pragma once

#include "car/usage/usage_log.h"

namespace sidelink::car {

class FrameCounter {
 public:
  FrameCounter(Context& context, UsageLog& usage) : context_(context), usage_(usage) {}

  void note_handed_over(const ReceivedFrame& frame, Instant now);
  // The newest frame that the sender is known to have sent.
  void note_newest(CarId sender, StreamId stream, FrameNumber number);
  void note_not_shown(CarId sender);  // one that was handed over in time
  void note_silent(CarId sender);     // nothing more will be shown for now
  void forget(CarId sender);

 private:
  struct Progress {
    StreamId stream{};
    FrameNumber counted = 0;  // this and all before it
    FrameNumber newest = 0;
    bool chain_repaired = false;  // the last frame, or one that it depends on, needed a repair
    // Totals never fall, so a frame that was counted as shown and then was not comes off the next one.
    uint32_t not_shown = 0;
  };

  Progress& progress_of(CarId sender, StreamId stream, FrameNumber counted);
  void count(Progress& progress, FrameNumber through, Video video);

  Context& context_;
  UsageLog& usage_;
  std::map<CarId, Progress> senders_;
};

}  // namespace sidelink::car
