// The streams that a car watches, and the offers that it hears.
#pragma once

#include "base/result.h"
#include "car/common/output.h"
#include "car/common/shared_clock_state.h"
#include "wire/sharing.h"

namespace sidelink::car {

struct Parts;

inline constexpr size_t kWatchesMax = 8;

class WatchingSide {
 public:
  // Follows that car through all its streams, until unwatch(). Another call changes only the wish. An
  // ordinary one counts as idle while the car's pose says that it stands.
  Result<> watch(CarId sender, Instant now, wire::Wish wish = wire::Wish::kOrdinary);
  void set_urgent(bool urgent, Instant now);           // every view, as while the indicator is on
  void note_asked_earlier(CarId sender, Duration by);  // than the watch() just made, so more frames were due
  void unwatch(CarId sender, Instant now);
  void note_nobody_ahead(bool nobody, Instant now);     // the car ahead is wanted, and there is none to watch
  void note_decode_time(CarId sender, Duration spent);  // repairs must leave this much time
  void note_outcome(const FrameOutcome& outcome);       // of each frame that was handed over
  void note_decode_failed(CarId sender);  // frames are withheld until a key frame, which is asked for
  void ask_for_key_frame(CarId sender);   // and go on meanwhile

  std::vector<HeardOffer> offers(Instant now) const;
  std::optional<WatchState> watch_state(CarId sender) const;
  SharedClockState shared_clock_state() const;  // the worst, of the cars that it watches

 protected:
  explicit WatchingSide(Parts& parts) : parts_(parts) {}

 private:
  Parts& parts_;
};

}  // namespace sidelink::car
