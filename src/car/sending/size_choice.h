// Chooses the size of a stream's next frame, or that it be skipped. Three things can ask for less than the
// usual size: the stream's share of the channel, lasting misses while it is alone, and the FrameSizer.
#pragma once

#include "car/sending/granter.h"

namespace sidelink::car {

class SizeChoice {
 public:
  SizeChoice(Context& context, const SourceInfo& source, Budget& budget, Granter& granter)
      : context_(context), source_(source), budget_(budget), granter_(granter) {}

  // All but the references.
  ReferenceState choose(Instant capture, bool begun, bool key_wanted);
  bool asked_small(Instant capture) const {
    return granter_.asked_small(capture) || capture <= narrowed_capture_;
  }

 private:
  std::optional<double> strained_bytes_per_s(double least_bytes_per_s, Instant capture) const;
  bool narrow(ReferenceState& state, std::optional<double> bytes_per_s, Narrowing cause, Instant capture);
  void narrow_to_share(ReferenceState& state, double fair_bytes_per_s, bool begun, Instant capture);
  void shrink_for_bursts(ReferenceState& state, Instant capture);

  Context& context_;
  const SourceInfo& source_;
  Budget& budget_;
  Granter& granter_;
  Instant narrowed_capture_ = kLongAgo;  // the last that was kept to a lower rate
};

}  // namespace sidelink::car
