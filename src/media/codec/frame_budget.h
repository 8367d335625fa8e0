// How many bytes the next frame should have, and how coarse it may be. It keeps the mean rate right although
// single frames miss their size.
#pragma once

#include <deque>

#include "base/frame.h"
#include "media/codec/layout.h"
#include "media/codec/settings.h"

namespace sidelink::media {

struct FrameBudget {
  double wanted = 0;  // what was asked for, or else the usual size
  double aim = 0;
  double room = 0;   // the frame takes a softer grade if it is expected to need more
  double limit = 0;  // a tile is encoded again if the frame would have more
  double floor = 0;
  bool strict = false;  // every packet counts
  Grade finest = kFull;
  // A frame is made larger rather than coarser than this.
  int band_quantiser_max = 0;
  int quantiser_max = 0;  // for the other tiles of a full frame
};

// The floor that the settings ask for, or a lower one if a real road in a picture of that size might be too
// empty to keep theirs.
double floor_bytes_per_s(const EncoderSettings& settings, PictureSize size);

class Budgeter {
 public:
  explicit Budgeter(const EncoderSettings& settings);

  FrameBudget next(PictureSize size, Instant capture, const ReferenceState& receivers);
  void spend(size_t bytes);  // on the frame of the last budget

  // Whether the stream is too thin for true pictures of that size, and has yet to make up for the last one or
  // has no room for it in this second. The picture then counts as skipped.
  bool skips(double least_bytes);

  // Whether the second has room for the last budget's frame, which is squeezed only so far. There is always
  // room for one without which the view would be lost.
  bool has_room(const FrameBudget& budget) const;

  Duration interval() const { return interval_; }

 private:
  struct Sent {
    Instant capture;
    double bytes;
  };

  void follow(Duration gap);
  double usual_bytes() const;
  double bytes_left(double share) const;  // of that share of the rate, in the last second

  EncoderSettings settings_;
  Duration interval_;  // between captures, smoothed, so that it follows the camera's rate but not its jitter
  Duration span_;      // the time that the present frame stands for
  int quick_gaps_ = 0;
  Instant capture_last_ = kLongAgo;
  std::deque<Sent> sent_;  // in the last second
  bool usual_ = false;     // the last budget was for a frame of the usual size
  double debt_ = 0;        // what those have had beyond it, in frames
  bool thin_ = false;      // the last picture could not be true in that size
  double arrears_ = 0;     // more debt, which only skipping can repay
};

}  // namespace sidelink::media
