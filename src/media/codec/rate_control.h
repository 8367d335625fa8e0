// Picks the quantiser that should give a frame of a wanted size, at one resolution, and learns from each
// frame that is encoded. libvpx's own control takes several frames to follow a change of rate.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace sidelink::media {

inline constexpr int kQuantiserMax = 63;  // libvpx's scale, on which 0 is the sharpest

// What makes a frame larger or smaller, apart from its picture and its quantiser.
struct FrameBasis {
  uint32_t distance = 0;  // to its reference, in frames; 0 for a key frame
  int reference_quantiser = 0;
};

class RateControl {
 public:
  explicit RateControl(size_t pixels);

  int quantiser_for(double bytes, FrameBasis basis) const;
  void learn(int quantiser, FrameBasis basis, size_t bytes);

 private:
  double log_bytes(int quantiser, FrameBasis basis) const;

  // How hard the pictures are: the logarithm of a frame's bytes at a step of 1.
  double key_level_;
  double inter_level_;
  // Sensor noise makes a key frame's size fall off a cliff at one step, so its slope is learnt too.
  double key_power_;
  std::optional<int> key_quantiser_last_;
};

// For another try at a frame that had `bytes` at `quantiser`. It is at least one step from that, if there is
// room.
int corrected_quantiser(int quantiser, FrameBasis basis, size_t bytes, double bytes_wanted);

}  // namespace sidelink::media
