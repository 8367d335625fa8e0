// A stream's cellular budget: how much can be spent now without breaking the cap in any window that is
// open, or over the stream's life so far. It does not know what the bytes are for.
#pragma once

#include <deque>
#include <optional>

#include "car/common/allowance.h"

namespace sidelink::car {

class Budget final : public Allowance {
 public:
  Budget(double share, double floor_bytes_per_s)
      : share_(share), floor_(floor_bytes_per_s), counted_(floor_bytes_per_s), expected_(floor_bytes_per_s) {}

  // A frame that was asked to be `small` earns only what it holds, but says nothing of the source's rate.
  void on_frame(Instant capture, size_t bytes, Instant now, bool small = false);

  // So much video may yet be dropped in the car, and earns nothing meanwhile. Once this has been said, every
  // new frame waits until it is said again.
  void set_waiting(size_t video_bytes);
  // So much of the newest frames never left the car. That excuses no window.
  void take_back(size_t video_bytes);

  void note_frame_held_back(Instant capture) { short_by_choice_at_ = capture; }

  // Until they are released, only what the stream earns from now on can be spent.
  void freeze_savings() { frozen_ = std::max<int64_t>(0, earned() - spent_ - lent_ + 1); }
  void release_savings() { frozen_ = 0; }

  // Frames will be kept to this rate for a while, so repairs must not count on more.
  void expect_at_most(std::optional<double> bytes_per_s) {
    expected_ = std::min(floor_, bytes_per_s.value_or(floor_));
  }

  // Frames are to be kept to this rate until further notice. Open windows may have counted on more, and the
  // cap wins: this gives the least rate that they allow now, or none if they need the source's full rate.
  std::optional<double> narrow_to(std::optional<double> bytes_per_s, Instant now);

  // For upkeep: handshakes, heartbeats, notices and the credit that pays for those.
  int64_t available(Instant now) const override;
  void spend(int64_t bytes) override { spent_ += bytes; }
  void save_up(int64_t bytes, Instant until) override { saving_ = {bytes, until}; }

  // What every window keeps for the path, for each second that it has left, and besides.
  void set_upkeep(double bytes_per_s, int64_t failover_bytes) {
    upkeep_bytes_per_s_ = bytes_per_s;
    failover_bytes_ = failover_bytes;
  }

  // For repairs: less, so that upkeep and a failover can always be paid for.
  int64_t available_for_repairs(Instant now) const;
  int64_t spare(Instant now) const override;  // that, and what is kept for overdue rescues
  // For one frame's repair: none of the reserves at a `hunger` of 0. At 1 it is spare() and a failover's
  // bytes, since upkeep has those again every few seconds.
  int64_t available_for_rescue(double hunger, Instant now) const;
  // For a repair that keeps a pace, and so needs no reserve for the next.
  int64_t available_at_pace(double hunger, Instant now) const;
  double lasting_bytes_per_s() const;  // that repairs could take for ever, at the rate that is counted on

  // As available_for_repairs(), but ignoring the cap over the stream's life. A small frame earns less than
  // the open windows counted on, so it uses up their room, but it takes nothing from what has been earned.
  int64_t available_for_shrinking(Instant now) const;

  // A forecast, not a promise: what repairs could take between now and then, if the video keeps its rate.
  int64_t available_within(Duration horizon, Instant now) const;

  // Whether every window keeps the cap with no more video, if all that is lent has been spent by then and
  // nothing follows.
  bool is_paid_up(Instant quiet_from) const;

  // Credit may be spent at any moment, so it counts against every window until it is settled: reported as
  // spent, or lapsed.
  int64_t lendable() const;  // in all. More would leave nothing for a window that has just begun
  void lend(int64_t bytes) override { lent_ += bytes; }
  void settle(int64_t bytes) override {
    lent_ -= bytes;
    spent_ += bytes;
  }

  // What the stream earns at its present rate.
  double income_per_s() const { return share_ * rate_; }
  double stream_bytes_per_s() const { return rate_; }
  int64_t earned() const { return static_cast<int64_t>(share_ * static_cast<double>(aired_)); }
  int64_t aired() const { return aired_; }
  int64_t spent() const { return spent_; }  // credit counts once it is settled
  bool below_floor() const;

 private:
  // The tightest windows are those that begin just after a capture, so there is one mark for each frame.
  struct Mark {
    Instant capture;
    Instant handed_over;
    int64_t streamed = 0;        // this frame included
    int64_t spent = 0;           // when it was handed over
    int64_t spent_and_gone = 0;  // of that, what had surely left the relay by its capture
    // Both leave out the frames that were asked to be small.
    int64_t usual_bytes = 0;
    double usual_seconds = 0;
  };

  int64_t awaited_max(Instant /*now*/) const override { return lendable() / 4; }
  int64_t room_in_windows(double future_bytes_per_s, Instant now, bool excusing = false) const;
  int64_t room_in_life() const { return earned() - 1 - spent_ - lent_ - frozen_; }
  double half_surplus() const;
  double future_income(double bytes_per_s) const;
  double rescue_income(double bytes_per_s, double part) const;
  int64_t room(double future_bytes_per_s, Instant now) const;

  double share_;
  double floor_;
  double counted_;  // the floor, or the lower one that the stream keeps while it is narrowed
  double expected_;
  std::optional<double> narrowed_;
  double upkeep_bytes_per_s_ = 0;
  int64_t failover_bytes_ = 0;
  double rate_ = 0;
  int64_t streamed_ = 0;
  int64_t aired_ = 0;  // of that, what is known to have left the car
  bool frames_wait_ = false;
  int64_t spent_ = 0;
  int64_t lent_ = 0;
  int64_t frozen_ = 0;
  struct {
    int64_t bytes = 0;
    Instant until = kLongAgo;
  } saving_;
  double shortfall_ = 0;  // the most bytes by which the video since any recent capture is under its floor
  Instant short_by_choice_at_ = kLongAgo;  // the last frame that was made small, or not sent
  bool newest_is_small_ = false;
  std::deque<Mark> marks_;
};

}  // namespace sidelink::car
