// Counts the frames that were due at this car, shown, narrow and rescued, and why the others were missed. It
// goes by frame numbers, so a frame of which nothing arrived counts too, once any later one is heard of.
#pragma once

#include "car/usage/miss_judge.h"
#include "car/usage/usage_log.h"

namespace sidelink::car {

class FrameCounter {
 public:
  FrameCounter(Context& context, UsageLog& usage) : context_(context), usage_(usage) {}

  // They are looked at about once for each frame, and not at every tick.
  bool wants_circumstances(CarId sender, Instant now) const;
  void note_circumstances(CarId sender, const Circumstances& circumstances, Instant now);
  // Totals never fall, so a frame that is handed over in time is counted only once its outcome is known.
  void note_handed_over(const ReceivedFrame& frame, Instant now);
  void note_outcome(const FrameOutcome& outcome);
  // The newest frame that the sender is known to have sent.
  void note_newest(CarId sender, StreamId stream, FrameNumber number);
  void note_repairs_needless(CarId sender);  // their packets came on the direct link after all
  void note_silent(CarId sender);            // nothing more will be shown for now
  void forget(CarId sender);

 private:
  struct Progress {
    StreamId stream{};
    FrameNumber counted = 0;  // this and all before it
    FrameNumber newest = 0;
    bool chain_repaired = false;  // the last frame, or one that it depends on, needed a repair
    Circumstances circumstances{};
    Instant looked_at = kLongAgo;
    Narrowing narrowing{};     // of the last frame
    uint64_t unexplained = 0;  // missed frames whose cause waits for the sender's next notice
    Instant unexplained_since{};
  };

  struct Awaited {
    FrameOutcome frame;
    Video if_shown;
  };

  Progress& progress_of(CarId sender, StreamId stream, FrameNumber counted);
  void miss_through(Progress& progress, FrameNumber last);
  void count(Progress& progress, Video video);
  void explain(Progress& progress);

  Context& context_;
  UsageLog& usage_;
  std::map<CarId, Progress> senders_;
  std::vector<Awaited> awaited_;
};

}  // namespace sidelink::car
