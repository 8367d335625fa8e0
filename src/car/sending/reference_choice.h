// Chooses what a stream's next frame may refer to, from what its receivers have said. It sends nothing.
#pragma once

#include "car/sending/granter.h"
#include "car/sending/presumption.h"

namespace sidelink::car {

class ReferenceChoice {
 public:
  ReferenceChoice(Context& context, const SourceInfo& source, Audience& audience, Granter& granter)
      : context_(context), source_(source), audience_(audience), granter_(granter) {}

  // Each that is sent. It is the `count`th of its stream, with those that were not.
  void note_frame(const SourceFrame& frame, uint64_t count, Instant now);

  bool key_wanted(Instant capture) const;
  // Fills in the references of a stream that has begun. `newest_sent` is false while pieces are to follow.
  void choose(ReferenceState& state, Instant capture, bool newest_sent);

 private:
  bool waits_for_key(const Watcher& watcher, Instant capture) const;
  uint64_t decoded_by(const Watcher& watcher) const;  // bit i: frame newest_ - i
  bool has_none_of_last(const Watcher& watcher, uint32_t frames) const;
  uint32_t frames_behind(Instant capture);
  Instant review_lags(Instant capture);

  Context& context_;
  const SourceInfo& source_;
  Audience& audience_;
  Granter& granter_;

  Presumption presumption_;
  uint64_t frame_count_ = 0;
  FrameNumber newest_ = 0;
  bool newest_judged_ = false;  // a complaint of it would have come
  Instant last_key_capture_ = kLongAgo;
};

}  // namespace sidelink::car
