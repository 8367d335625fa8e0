// Limits the time for which one receiver's bad link makes the others' pictures worse.
//
// A frame is charged when it is granted. So is each frame that then comes out reduced without having been
// asked for, since a source does not return to the whole picture at once.
#pragma once

#include <set>

#include "base/frame.h"

namespace sidelink::car {

class SofteningRation {
 public:
  explicit SofteningRation(const SourceInfo& source) : source_(source) {}

  // The ration is the car's, and goes on from one of its streams to the next.
  Instant paid_until() const { return paid_until_; }
  void go_on_from(Instant paid_until) { paid_until_ = paid_until; }

  // Whether the frame that is about to be encoded may be made small for some of the receivers.
  bool take_small(Instant capture, Duration interval);
  // Whether it may be built for one that is far behind. That is free for as long as such frames do no harm.
  bool take_burden(Instant capture, Duration interval);
  // The frames of that span were built for one that only now proves to be far behind.
  void note_unasked(Instant from, Instant until);
  // Whether that frame, if it is reduced, may be so only because earlier ones were.
  bool wants_whole(Instant capture) const;

  void note_sent(Instant capture, size_t bytes, const Coverage& coverage);

 private:
  bool take(Instant capture, Duration interval, Duration reserve);
  void charge(Instant capture, Duration interval);

  SourceInfo source_;
  std::set<Instant> charged_;  // the last captures that were
  Instant paid_until_ = kLongAgo;
  Instant asked_at_ = kLongAgo;
  Instant granted_at_ = kLongAgo;  // with a charge or for free
  Instant sent_at_ = kLongAgo;
  bool burdened_ = false;  // the frame that is being encoded
  bool burden_harms_ = false;
  bool whole_ = true;    // the last frame sent
  bool blamed_ = false;  // the present run of reduced frames began with a grant
};

}  // namespace sidelink::car
