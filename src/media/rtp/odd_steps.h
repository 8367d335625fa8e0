// What an unusual step between two of a camera's timestamps may mean.
#pragma once

#include "media/rtp/frame_spacing.h"

namespace sidelink::media {

// Finds that a camera's clock has been set back. One step of its timestamps is then short although that frame
// comes at its usual time, and the wall clock in the next report has lost as much. Either sign alone proves
// nothing: jitter gives the first, and a queue on the way gives the second.
class SetBack {
 public:
  // `gap` is the step by our clock. `earlier` has the steps before this one.
  void on_frame(Duration step, Duration gap, Instant arrived, const FrameSpacing& earlier);
  void on_report(Duration lost, Instant arrived);
  // By how much, once both signs have come.
  Duration take();

 private:
  Duration suspected_{};  // by the last step
  Duration shown_{};      // by short steps after which the usual ones went on, less long ones
  Instant shown_at_ = kLongAgo;
  Duration short_last_{};  // by how much the last short step was, and when
  Instant short_at_ = kLongAgo;
  Duration lost_since_{};  // by the timestamps against our clock, with that step
  Duration lost_{};
  Instant reported_at_ = kLongAgo;
};

// An encoder that timestamps pictures as it reads them hides its stalls: after a long step come the pictures
// that had queued, in short ones. The first looks just like one that follows a skip, so it is in doubt only
// once the camera has given itself away, or is known to be a program that may do so.
class HiddenQueue {
 public:
  // `whole` says that no frame was lost on the way.
  void on_frame(Duration step, bool whole, const FrameSpacing& earlier);
  // Its gaps count as stalls too, unless the first few prove to be skips.
  void suspect() { suspected_ = true; }
  // How much older than its timestamp the last frame may be.
  Duration wait() const { return is_believed() ? wait_ : 0us; }

 private:
  static constexpr int kSkipsToClear = 2;

  bool is_believed() const { return given_away_ || (suspected_ && skips_ < kSkipsToClear); }

  Duration usual_{};  // step, before the stall
  Duration wait_{};
  bool given_away_ = false;
  bool suspected_ = false;
  int skips_ = 0;  // gaps that no short step followed
};

}  // namespace sidelink::media
