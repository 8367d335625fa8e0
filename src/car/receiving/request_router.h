// How a receiver's request travels: whether over cellular, where it is paid for, and in how many copies on
// the direct link, where each may be lost too. It neither chooses the packets nor sends anything.
#pragma once

#include "car/common/resender.h"
#include "car/loss/loss_detector.h"

namespace sidelink::car {

class RequestRouter {
 public:
  // What was last heard of the sender.
  struct Heard {
    Instant last_direct;
    bool large_refused = false;
    bool is_deaf = false;  // it is heard, but does not hear us
    bool helped = false;   // a companion answers in its place
  };

  RequestRouter(Context& context, const FrameClock& frame_clock, const LossDetector& detector)
      : context_(context), frame_clock_(frame_clock), detector_(detector) {}

  // Whether the sender is likely to answer on the direct link, which makes repeats worth their airtime.
  bool expects_resend() const {
    return context_.policy().direct_resend && context_.air.has_room() &&
           losses_unresent_ < kLossesUnresentMax;
  }
  void note_resend() { losses_unresent_ = 0; }

  // A notice took this long, as read through the bound on the sender's clock, which adds the way back.
  void note_round_trip(Duration took);
  Duration round_trip() const { return round_trip_; }  // on the direct link; few take longer
  Duration measured_round_trip() const { return round_trips_.empty() ? 0us : std::max(round_trip_, 1us); }

  void note_fresh_loss(const wire::Feedback& request);
  void note_rescue() { cheap_misses_ = 0; }
  bool worth_cellular(const wire::Feedback& request, const Heard& sender, Instant now) const;

  bool spares_air(Instant now) const;  // copies and doubts would cost more frames than they save

  // On a link that reorders heavily, one copy alone is often held back.
  int copies_least() const;

  // How many copies to send now. It sets repeat_at() if more should follow.
  int take_copies(const wire::Feedback& request, const Heard& sender, Instant now);

  // A burst has begun or ended: how many copies of plain feedback will tell the sender so.
  int take_burst_news();

  // On a crowded channel a request has no copies. True if it is to wait for a gap, or is over its ration.
  // `timely`: a repair over cellular would usually be in time.
  bool keep_for_gap(const wire::Feedback& request, bool timely, Instant now);
  bool keeps_request() const { return wait_.is_begun(); }
  bool gap_has_come(Instant now) { return context_.channel.gap_has_come(wait_, now); }
  Instant next_wakeup() const { return std::min(repeat_at_, wait_.at); }

  Instant repeat_at() const { return repeat_at_; }
  void cancel_repeat() { repeat_at_ = kNever; }

 private:
  static constexpr int kLossesUnresentMax = 6;

  int copies_needed() const;
  int packets_in(const wire::Feedback& request) const;
  bool admits(const wire::Feedback& request, bool timely, Instant now);
  bool admits_as_overdue(const wire::Feedback& request, Instant now);
  bool is_dead(const Heard& sender, Instant now) const;
  std::optional<int> take_round(const wire::Feedback& request, const Heard& sender, Instant now);
  int copies(const wire::Feedback& request, const Heard& sender, Instant now) const;

  Context& context_;
  const FrameClock& frame_clock_;
  const LossDetector& detector_;
  Instant repeat_at_ = kNever;
  // Of the newest request.
  int copies_sent_ = 0;
  int batches_sent_ = 0;

  GapWait wait_;
  Ration ration_;
  Instant long_shot_at_ = kLongAgo;
  wire::Request kept_;  // the newest of the last request that was kept

  int cheap_misses_ = 0;  // frames, since its last rescue
  std::optional<FrameNumber> missed_;
  std::optional<FrameNumber> admitted_overdue_;
  Ration overdue_ration_;

  Ration rounds_ration_;
  bool in_rounds_ = false;  // that ration has paid for the newest request
  std::deque<Duration> round_trips_;
  Duration round_trip_ = Race::round_trip_guess(context_.policy().channel);

  bool in_burst_told_ = false;
  int losses_unresent_ = 0;  // in a row
};

}  // namespace sidelink::car
