// Fits a car's video to a radio with slots. Such a radio sends a block at a moment of its own choosing, full
// or not, so video is handed over a block at a time. It also works out what to reserve, and whether the
// radio's windows leave time for a frame and for its repair. See journal/nr-v2x.md.
#pragma once

#include <vector>

#include "base/frame.h"
#include "car/channel/settings.h"

namespace sidelink::car {

class SlotPlan {
 public:
  explicit SlotPlan(const Slots& slots) : slots_(slots) {}

  void note_frame(Instant capture, Instant ready);

  // Keeps back the video among the datagrams from `first` on, until it fills a block or ends its frame.
  void fill_blocks(std::vector<Bytes>& datagrams, size_t first, Instant now);
  Instant next_wakeup() const { return kept_until_; }

  // For frames of that size. It stays the same until they have changed by much, because each new reservation
  // begins unannounced.
  void review(Duration period, double frame_bytes, bool in_company = false);
  // The most video, up to that much, that leaves no block nearly empty. Such a frame has no room to spare,
  // so it is handed over whole, and the radio fills each block.
  double in_whole_blocks(double frame_bytes) const;
  void set_whole_frames(bool whole) { whole_frames_ = whole; }
  // Two radios that reserve one slot cannot hear each other, and collide for seconds. Only a receiver can
  // tell, by missing each of the frames that use it.
  void note_lost(FrameNumber frame);
  const Reservation& reservation() const { return reservation_; }
  RadioFit fit() const;

 private:
  Slots slots_;
  Reservation reservation_;
  Duration age_{};  // of a usual frame, when its last piece is ready
  std::vector<Bytes> kept_;
  Instant kept_until_ = kNever;
  size_t block_fill_ = 0;
  bool whole_frames_ = false;
  FrameNumber newest_lost_ = 0;
  uint64_t lost_ = 0;  // since the last renewal; bit i stands for that frame less i
  Duration frame_period_{};
  size_t frame_bytes_ = 0;  // with their headers
};

}  // namespace sidelink::car
