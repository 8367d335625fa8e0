// How many bytes the next frame should have and may have, and how coarse it may be. It keeps the mean rate
// right although single frames miss their size, and goes only by the bytes that were really sent.
#pragma once

#include <deque>

#include "base/frame.h"
#include "media/codec/layout.h"
#include "media/codec/settings.h"

namespace sidelink::media {

struct FrameBudget {
  double wanted = 0;  // what was asked for, or else the usual size
  double aim = 0;
  double room = 0;     // the frame takes a softer grade if it is expected to need more
  double limit = 0;    // a tile is encoded again if the frame would have more
  double ceiling = 0;  // what is left of the second's bytes. A frame that needs more is not sent
  double floor = 0;
  bool strict = false;  // every packet counts
  bool firm = false;    // the limit is just what was asked for
  Grade finest = kFull;
  // A frame is made larger rather than coarser than this.
  int band_quantiser_max = 0;
  int quantiser_max = 0;          // for the other tiles of a full frame
  int softest_quantiser_max = 0;  // for the band, once the rest has no more detail to give up
};

// The floor that the settings ask for, or a lower one if a real road in a picture of that size might be too
// empty to keep theirs.
double floor_bytes_per_s(const EncoderSettings& settings, PictureSize size);

class Budgeter {
 public:
  explicit Budgeter(const EncoderSettings& settings);

  FrameBudget next(PictureSize size, Instant capture, const ReferenceState& receivers);
  // On the frame of the last budget, even if it was not finished. It had that grade.
  void spend(size_t bytes, Grade grade);

  // Whether the last budget's picture is left out, to make up for frames that could not be as small as was
  // asked. That spreads the gaps, which the ceiling alone would gather at the end of each second.
  bool skips(const ReferenceState& receivers);

  Duration interval() const { return interval_; }

 private:
  struct Sent {
    Instant capture;
    double bytes;
  };

  void follow(Duration gap);
  double usual_bytes() const;

  EncoderSettings settings_;
  Duration interval_;  // between captures, smoothed, so that it follows the camera's rate but not its jitter
  Duration span_;      // the time that the present frame stands for
  int quick_gaps_ = 0;
  Instant capture_last_ = kLongAgo;
  std::deque<Sent> sent_;  // in the last second
  bool usual_ = false;     // the last budget was for a frame of the usual size
  double debt_ = 0;        // what those have had beyond it, in frames
  bool oversize_ = false;  // the last frame was larger even at the softest grade
  bool thin_ = false;      // and so was the one before, so it was not just a key frame
};

}  // namespace sidelink::media
