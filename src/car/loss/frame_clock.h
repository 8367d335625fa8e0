// Learns the camera's rhythm, and says when a frame of which nothing has arrived should be over.
#pragma once

#include <cmath>

#include "wire/direct.h"

namespace sidelink::car {

class FrameClock {
 public:
  struct Guess {
    FrameNumber number = 0;
    wire::Timestamp capture{};
  };

  FrameClock(FrameNumber newest, wire::Timestamp capture) : known_{newest, capture} {}

  // That frame exists. True if it is the newest so far.
  bool observe_capture(FrameNumber number, wire::Timestamp capture);

  // Its last packet came at `end` on our clock, and the others took `spacing` each before it.
  void observe_end(const wire::PacketHeader& last, Instant end, Duration spacing);

  // In a burst frames may shrink and grow, so the next is expected to be as small as the smallest of them.
  void observe_size(const wire::PacketHeader& header) {
    if (header.more) return;
    if (count_ == 0 || header.count < 2 * count_ || burst_loss_ == 0) count_ = header.count;
  }
  void set_burst_loss(double share) { burst_loss_ = share; }
  int count() const { return count_; }

  // The camera has stalled, and guesses are useless until it is heard from again.
  void suspend(Instant until) { suspended_until_ = std::max(suspended_until_, until); }

  // The next frame that is overdue, if any. Each is given once.
  std::optional<Guess> take_overdue(Instant now);
  Instant next_overdue(Instant now) const;

  // When a frame of at least so many packets that was captured then would usually be over.
  Instant usual_end(wire::Timestamp capture, int count_least, Instant now) const;

  FrameNumber newest_known() const { return known_.number; }
  wire::Timestamp newest_capture() const { return known_.capture; }
  Duration interval() const { return Duration{std::lround(interval_)}; }

 private:
  void observe_interval(double interval);
  Guess guess(uint32_t ahead) const;

  Guess known_;
  int count_ = 0;
  double burst_loss_ = 0;
  Duration spacing_{};
  uint32_t guessed_ = 0;  // frames past the known one that have been given
  Instant suspended_until_ = kLongAgo;

  // In microseconds, as running means. The lag spans two clocks, so only its changes mean anything.
  double interval_ = 0;
  double interval_deviation_ = 0;
  double interval_weight_ = 0;
  double interval_last_ = 0;
  int odd_repeats_ = 0;          // intervals in a row that were like the one before, and unlike the mean
  std::optional<Duration> lag_;  // of a frame's first packet
  double lag_deviation_ = 1500;
};

}  // namespace sidelink::car
