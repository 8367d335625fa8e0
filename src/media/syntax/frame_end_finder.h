// Finds where an H.264 picture ends, by reading its slices and counting their macroblocks. Nothing cheaper is
// proof: RFC 6184 forbids relying on the marker bit, a slice's header does not say where the slice ends, and
// waiting for the next frame costs 33 of the 50 ms.
#pragma once

#include <memory>
#include <set>

#include "media/syntax/cavlc_slice.h"
#include "media/syntax/h264.h"
#include "media/syntax/parameter_sets.h"

class ISVCDecoder;

namespace sidelink::media {

class FrameEndFinder {
 public:
  void note_sets_changed() { sets_told_.clear(); }

  // A unit that comes in fragments is read as it comes. Say when each one begins, fragmented or not.
  void note_unit_begins() { cavlc_.reset(); }
  void read_ahead(ByteView so_far, const ParameterSets& sets);

  // Takes each slice in turn, and says whether its picture is now whole. After a slice that was left out or
  // that it cannot read, it says no until the next picture, or with CABAC the next key frame.
  bool completes_picture(ByteView slice, const h264::SliceStart& start, const ParameterSets& sets);

 private:
  enum class State : uint8_t { kBetweenPictures, kInsidePicture, kLost };

  struct Release {
    void operator()(ISVCDecoder* parser) const;
  };

  void begin_slice(const h264::SliceStart& start, const ParameterSets& sets);
  bool parser_completes(ByteView slice, const h264::SliceStart& start, const ParameterSets& sets);
  void restart();
  State parse(ByteView units);

  std::unique_ptr<h264::CavlcSlice> cavlc_;  // the one that is arriving
  uint32_t counted_ = 0;                     // macroblocks of this picture in CAVLC, from its first on
  std::unique_ptr<ISVCDecoder, Release> parser_;
  State state_ = State::kLost;
  std::set<uint32_t> sets_told_;  // by the id of the PPS
};

}  // namespace sidelink::media
