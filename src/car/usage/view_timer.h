// Divides the time for which a car wants a view into the time for which it has a picture, and the causes for
// which it has none. It goes by the car's own clock, so it needs no word from any sender.
#pragma once

#include "car/usage/usage_log.h"

namespace sidelink::car {

class ViewTimer {
 public:
  using Count = uint64_t Video::*;

  // What would explain a dark screen. After `until`, nothing has been heard for too long to say.
  struct Sight {
    Count cause = &Video::dark_unheard;
    Instant until = kNever;
    std::optional<StreamId> stream;  // whose reports will soon carry what is counted under it
  };

  explicit ViewTimer(UsageLog& usage) : usage_(usage) {}

  void begin(CarId sender, Instant now, const Sight& sight);
  void note_asked_earlier(CarId sender, Duration by);
  void note_handed_over(CarId sender, Instant now);
  void note_outcome(const FrameOutcome& outcome);
  bool wants_look(CarId sender, bool ended, Instant now) const;  // `ended` is of its stream
  void look(CarId sender, const Sight& sight, Instant now);
  void end(CarId sender, std::optional<StreamId> stream, Instant now);
  Instant next_wakeup() const;

 private:
  struct View {
    Sight sight;
    Instant counted_until;
    Instant filed_at;
    Instant looked_at = kLongAgo;
    Instant handed_at = kLongAgo;
    Instant lit_until = kLongAgo;
    bool refused_by_display = false;  // the last frame was
    std::array<Duration, kViewTimes.size()> unfiled{};
  };

  static void count_until(View& view, Instant now);
  void file(View& view, StreamId stream, Duration rounding, Instant now);

  UsageLog& usage_;
  std::map<CarId, View> views_;
};

}  // namespace sidelink::car
