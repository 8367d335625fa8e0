// Counts the frames that a car misses in the time that it has asked for video, and that no frame's number
// accounts for: before it joins a stream, and after the last frame that it hears of. It goes by that time, at
// the sender's frame rate. Only a sender that says it has no pictures, or is out of range, owes no frames.
#pragma once

#include "car/usage/usage_log.h"
#include "wire/joining.h"

namespace sidelink::car {

class WaitCounter {
 public:
  explicit WaitCounter(UsageLog& usage) : usage_(usage) {}

  void note_asking(CarId sender, const wire::Offer* last_offer, Instant now);
  void note_asked_earlier(CarId sender, Duration by);
  void note_offer(CarId sender, const wire::Offer& offer, Instant arrived);
  // That stream's frames are counted by number, up to `newest`. `ended` is its sender's word. Both were
  // `heard` long before now, if we have been paused.
  void note_joined(CarId sender, StreamId stream, FrameNumber newest, bool ended, Instant heard, Instant now);
  void note_tick(CarId sender, Instant next_due, Instant now);  // one that is overdue shows a pause
  void forget(CarId sender, Instant now);

 private:
  struct Wait {
    Instant counted_until;
    StreamId stream{};                  // the last that was offered
    Duration period{};                  // 0 if its camera may be giving no frames
    std::optional<FrameNumber> newest;  // once it is joined
    bool ended = false;
    MissCause cause{};
    // A sender that has just started has yet to measure its frame rate, so the time before it did waits.
    Duration before_start{};
    Instant started{};
    Duration excused{};  // of the silence since `counted_until`, because we were not listening
    WriterId run{};      // of the last offer
    uint32_t number = 0;
    Instant tick_due = kNever;
    Instant resumed = kLongAgo;
  };

  static void note_running(Wait& wait, Instant now);
  static Duration owed(const Wait& wait, Instant until);
  void count_until(Wait& wait, Instant until);
  void count(const Wait& wait, Duration time, MissCause cause);

  UsageLog& usage_;
  std::map<CarId, Wait> waits_;
};

}  // namespace sidelink::car
