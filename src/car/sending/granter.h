// The one authority over a stream's repairs. It keeps the frames that are still in time, lets the buyer
// choose among their requests, and grants each (packet, receiver) at most once, paying for both legs.
//
// With the direct resend on, each request is first answered on the radio. A repair is bought beside those
// rounds, and is worth only the chance that they will all fail.
#pragma once

#include <deque>
#include <map>

#include "car/sending/audience.h"
#include "car/sending/buyer.h"
#include "car/sending/frame_sizer.h"
#include "car/sending/hunger.h"
#include "car/sending/journey_history.h"
#include "car/sending/recent_refusals.h"
#include "car/sending/repair_quota.h"
#include "car/sending/strain.h"

namespace sidelink::car {

class Granter {
 public:
  Granter(Context& context, StreamId stream, const SourceInfo& source, Budget& budget, SenderPath& path,
          const Audience& audience)
      : context_(context),
        budget_(budget),
        path_(path),
        audience_(audience),
        chain_(source.chained ? std::optional(ReferenceChain{}) : std::nullopt),
        sizer_(context.policy().adaptive ? source.nominal_bytes_per_s : 0, source),
        buyer_(context, budget, path, sizer_.can_shrink()),
        resender_(context, stream) {}

  // The size to ask of the frame that is about to be encoded, or 0 for its usual one.
  size_t size_wanted(Instant capture);
  double size_share() const;  // of the usual size, that lasting misses call for
  SofteningRation& ration() { return sizer_.ration(); }
  bool may_burden_others(Instant capture) {
    return ration().take_burden(capture, std::min(capture - last_capture_, kCaptureGapMax));
  }
  Narrowing narrowing() const {
    return sizer_.radio_bytes_per_s() ? Narrowing::kSlowRadio : Narrowing::kLoss;
  }
  MissCause refusal(CarId car, Instant now) const { return refusals_.of(car, now); }
  bool asked_small(Instant capture) const { return sizer_.asked_small(capture); }

  // Packets can be repaired as soon as they are kept. A frame that is not finished before the next is
  // dropped.
  void begin_frame(const SourceFrame& frame, Instant now);
  void keep(SealedPackets made, Instant now);
  void finish_frame(Instant capture, size_t bytes, Instant now);
  void note_sent(Instant now);  // the driver has given the radio all our output
  void forget_all() { frames_.clear(); }
  // A packet goes on the direct link first, so no frame is repaired that a dead radio was given a part of.
  void set_radio_dead(bool dead) { radio_dead_ = dead; }

  void on_feedback(const Watcher& watcher, const wire::Feedback& feedback, bool direct, Instant made);
  void on_resend(ByteView packet);  // by a receiver
  void note_answer(const Watcher& watcher, SiteId via, uint32_t counter, Instant now);

  // One that is due through the stream's own relay: to confirm that journeys are late, or, while repairs are
  // stopped, a padded one to show when they can resume.
  std::optional<SenderPath::Sounding> take_sounding(const Watcher& watcher, Instant now);
  void note_sounding(const Watcher& watcher, bool padded, uint16_t number, Instant now);
  Lateness lateness(const Watcher& watcher, Instant now);

  // Acts on the requests that came since the last call. Those that came together are judged together.
  void decide(Instant now);
  bool has_news() const { return std::ranges::any_of(frames_, &SentFrame::has_news); }
  Instant next_wakeup() const { return resender_.next_wakeup(); }

  // Whether a receiver has been refused the newest frame of a chain, and so can make nothing of the next.
  bool chain_broken() const;

  // Whether a request for a whole frame would be refused, and so is not worth paying for.
  bool large_refused(Instant now) const;

 private:
  // How one receiver has fared since it joined.
  struct Fortune {
    uint64_t join_name = 0;
    JourneyHistory journeys;
    Instant shown;  // the capture of the last frame that it showed, as its requests tell
    uint8_t rescues = 0;
    Hunger hunger{kLongAgo};
    bool stopped = false;  // its repairs were, for their lateness, and none has been granted since
    Strain strain;
    Instant helped_at = kLongAgo;  // when it last asked another receiver for resends
    Instant sounded_at = kLongAgo;
    SiteId sounded_through = kNoSite;
  };

  Fortune& fortune_of(const Watcher& watcher);
  Buyer::Links links(Instant now);
  std::optional<Counter> obstacle(const SentFrame& frame, const Ask& ask, Instant now) const;
  Duration journey_min(const Ask& ask) const;
  Journey journey_guess(const Ask& ask) const;
  bool is_long_shot(const SentFrame& frame, const Ask& ask, Instant now);
  double chance(const SentFrame& frame, const Ask& ask, Instant now);
  double resend(const SentFrame& frame, Ask& ask, Instant now);
  void weigh_strain(const SentFrame& frame, Instant now);
  void weigh_misses(Ask& ask, Instant now);
  void grant(SentFrame& frame, SiteId site, const Asks& asks, Instant now);

  Context& context_;
  Budget& budget_;
  SenderPath& path_;
  const Audience& audience_;
  std::optional<ReferenceChain> chain_;
  FrameSizer sizer_;
  RepairQuota quota_;
  std::map<CarId, Fortune> fortunes_;
  Buyer buyer_;
  Resender resender_;
  RecentRefusals refusals_;
  std::deque<SentFrame> frames_;
  std::optional<Duration> encode_time_;  // from capture to sending a frame's last piece, smoothed
  Instant finished_at_ = kNever;         // the newest frame, until the driver has sent it
  Instant last_capture_ = kLongAgo;
  Duration last_gap_{};
  bool radio_dead_ = false;
  Instant small_last_ = kLongAgo;
};

}  // namespace sidelink::car
