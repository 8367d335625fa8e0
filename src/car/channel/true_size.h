// Learns what a stream's smallest frames really take, from those that come out larger than they were asked to
// be. It knows nothing of other streams. The figures are in journal/admitting-by-true-size.md.
#pragma once

#include "car/channel/airtime.h"

namespace sidelink::car {

class TrueSize {
 public:
  // A frame that was asked to be smaller than usual.
  struct Frame {
    double bytes = 0;
    double asked_bytes = 0;
    double least_bytes = 0;  // that the stream ever asks of a frame at its full frame rate
    bool key = false;
    bool begun = false;   // its stream is on the air
    bool halved = false;  // it follows a skipped picture
    bool keeps_true = false;
  };

  explicit TrueSize(const Airtime& airtime) : airtime_(airtime) {}

  void note(const Frame& frame);
  void note_full_size() { guess_ = 0us; }

  // Each may be less than the least that is ever asked for.
  double bytes() const { return bytes_; }
  Duration airtime() const { return each_; }
  Duration halved_airtime() const { return each_halved_; }  // of a frame that stands for two pictures
  // For each picture, as a young stream's key frames foretell it. It fades as other frames are seen.
  Duration guess() const { return guess_; }

 private:
  double least_shown_by(const Frame& frame) const;
  void learn(const Frame& frame);

  Airtime airtime_;
  double bytes_ = 0;
  Duration each_{};
  Duration each_halved_{};
  Duration guess_{};
  double oversized_ = 0;  // the share of recent frames that were larger than was asked
  int opening_keys_ = 0;
  int frames_ = 0;  // since its stream's opening key frames, as far as they are remembered
};

}  // namespace sidelink::car
