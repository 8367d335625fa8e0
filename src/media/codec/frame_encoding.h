// The encoding of one frame: its tiles, two at a time, each tried again if the frame would otherwise end over
// its limit or under its floor. A tile that has been handed over cannot be taken back.
#pragma once

#include <array>
#include <future>

#include "media/codec/frame_planner.h"
#include "media/codec/size_cache.h"
#include "media/codec/tile_encoder.h"
#include "media/codec/vp8_codec.h"

namespace sidelink::media {

// One set is for the tiles at even places, and one for those at odd places, so that two threads share none.
using Compressors = std::array<SizeCache<Vp8Compressor>, 2>;

class FrameEncoding {
 public:
  struct Pictures {
    const Picture& source;
    const Picture* reference;  // null for a key frame
    Picture& draft;            // gets the pixels that a decoder will
  };

  FrameEncoding(const EncoderSettings& settings, Compressors& compressors, FramePlanner& planner,
                const Pictures& pictures, const FramePlanner::Scene& scene,
                const FramePlanner::Limits& limits);

  // The size of the whole picture's sharpest key frame. It stops encoding tiles once they have `enough`.
  Result<double> sharpest_key_bytes(double enough);

  // `header` has the number, reference and capture of every piece.
  Result<EncodedFrame> send(const SourceFrame& header, const PieceSink& sink);

 private:
  struct Try {
    int quantiser = 0;  // the tile's own
    Bytes piece;
  };

  void adopt(std::vector<TilePlan> tiles);
  double bytes_needed(size_t place, double spent) const;
  int first_quantiser(size_t place, double spent);
  Result<Try> compress(const TilePlan& tile, int quantiser) const;
  std::future<Result<Try>> begin_aside(size_t place, double spent);
  Result<Bytes> fit(size_t place, Try attempt);

  const EncoderSettings& settings_;
  Compressors& compressors_;
  FramePlanner& planner_;
  Pictures pictures_;
  FramePlanner::Scene scene_;
  FramePlanner::Limits limits_;
  std::vector<TilePlan> tiles_;
  bool narrow_ = false;
  int planned_ = 0;  // the quantiser with which the tiles were expected to fit
  double spent_ = 0;
};

}  // namespace sidelink::media
