// Stand-in frames for load: the sizes and references of video, at the cost of a memory copy.
// A frame's content is a function of the seed, the car and its number. So is its size, requested key frames
// and sizes aside.
#pragma once

#include <map>

#include "base/frame.h"
#include "base/result.h"
#include "media/codec/reference_planner.h"
#include "media/sources/key_requests.h"

namespace sidelink::media {

struct GeneratorSettings {
  double bitrate_mbps = 4.0;
  double fps = 30;
  double size_spread = 0.10;    // each size varies by this share either way
  uint32_t keyframe_every = 0;  // 0: frames stand alone. N: each needs the one before, but for every Nth
  double keyframe_ratio = 3.0;  // a key frame's size over the others', at the same mean rate
  // Whether a chained source adds a key frame when receivers want one, as often as a camera would be asked.
  // Its first frame, and the first of any stream, is one in any case.
  bool keyframe_on_request = false;
  double floor_share = 0.9;  // of the nominal rate
  // Whether the frames stand in for our own encoder's, with its choice of references and its least sizes.
  bool built_in = false;
  double detail = 1;  // those sizes, over the median real clip's: 1.7 for a town, and 2.8 for a forest
};

class FrameGenerator {
 public:
  FrameGenerator(const GeneratorSettings& settings, uint64_t seed, CarId car, FrameNumber first = 0);

  SourceInfo info() const;
  Result<SourceFrame> next(Instant capture, const ReferenceState& receivers);  // never fails

 private:
  double nominal_bytes_per_s() const { return settings_.bitrate_mbps * 1e6 / 8; }
  std::optional<FrameNumber> choose_reference(Instant capture, const ReferenceState& receivers);
  double size_of(uint64_t draw, bool key, size_t wanted) const;
  double least_size(Instant capture, std::optional<FrameNumber> reference) const;

  GeneratorSettings settings_;
  uint64_t identity_;
  FrameNumber number_;
  ReferencePlanner planner_;
  std::map<FrameNumber, Instant> captures_;  // of the frames that may be referred to
  uint32_t place_in_group_ = 0;
  Instant capture_last_ = kLongAgo;
  Instant key_last_ = kLongAgo;
};

}  // namespace sidelink::media
