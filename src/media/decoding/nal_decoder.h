// Turns a camera's H.264 or H.265 into pictures. One comes out only if it is whole, and so is everything that
// it builds on. This picks a decoder for the stream's form, and starts another after any damage.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "media/decoding/slice_decoder.h"
#include "media/rtp/frame_spacing.h"
#include "media/syntax/frame_chain.h"
#include "media/syntax/parameter_sets.h"

namespace sidelink::media {

class NalDecoder {
 public:
  // Gives the capture time of a picture that is beginning, or none if it is not worth showing.
  using CaptureOf = std::function<std::optional<FrameTime>(bool bidirectional)>;

  NalDecoder(CameraCodec codec, PictureSize most) : codec_(codec), most_(most) {}

  void describe(ByteView set) { sets_.add(set, true); }  // from an SDP

  // `marked`: the camera says that its picture ends here. An error says why pictures are being withheld.
  Result<> push(ByteView unit, bool marked, const CaptureOf& capture_of);
  void note_loss();  // of something that the camera sent

  std::optional<TimedPicture> take();  // the newest, once
  bool needs_key() const { return decoder_ == nullptr; }
  bool inside_picture() const { return inside_picture_; }

 private:
  struct SliceKind {
    bool first = false;
    bool key = false;
    bool bidirectional = false;
    bool needless = false;  // nothing that we could show builds on it
    uint32_t pps = 0;
  };

  Result<> add_parameter_set(ByteView unit);
  Result<> end_picture();
  Result<> give_up(std::string_view cause);
  Result<> tell_sets(uint32_t pps);
  Result<> push_slice(ByteView unit, bool marked, const CaptureOf& capture_of);
  Result<SliceKind> kind_of(ByteView slice) const;
  Result<> begin_picture(const SliceKind& kind);
  Result<> check_chain(ByteView slice, const SliceKind& kind, bool opens, uint32_t skipped);
  Result<> start_decoder(const SliceKind& kind, ByteView recovery_point);

  CameraCodec codec_;
  PictureSize most_;
  ParameterSets sets_{codec_ == CameraCodec::kH265};

  std::unique_ptr<SliceDecoder> decoder_;
  Bytes sps_;                     // that it was started with
  std::set<uint32_t> sets_told_;  // to it, by the id of the PPS
  bool began_at_key_ = false;
  StreamForm form_;
  bool refused_ = false;  // for its slices, since the last key frame
  h264::FrameChain chain_;
  bool inside_picture_ = false;
  size_t unfinished_bytes_ = 0;  // since the last whole picture
  Instant capture_;
  Bytes recovery_point_;     // the SEI unit, if the next picture is one
  uint32_t sweeps_ = 0;      // of intra refresh, that the decoder has begun before its first right picture
  uint32_t recovering_ = 0;  // pictures still to come that are partly made up
  Instant right_from_ = kLongAgo;  // the first capture that is not
};

}  // namespace sidelink::media
