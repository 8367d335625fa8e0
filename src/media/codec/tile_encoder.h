// The built-in encoder. It cuts a picture into tiles that are coded apart, and hands each over as soon as it
// is made, so that the radio works while the rest is being encoded.
//
// A frame refers only to one that every live receiver has decoded, so a lost frame costs exactly that frame.
// A frame that must be small gives up detail outside its band (see layout.h), and is made larger if that is
// not enough. It reads no clock: the same pictures and requests give the same bytes, however busy the
// machine.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/frame.h"
#include "media/codec/horizon_finder.h"
#include "media/codec/readout.h"
#include "media/codec/settings.h"

namespace sidelink::media {

struct EncodeRequest {
  Instant capture;
  ReferenceState receivers;
  std::optional<Horizon> horizon;  // none: it is found from the pictures
  double area_max = 1;             // the share of a full frame that there is time for; see EncodingPace
  RowWaiter await_rows;            // none: the picture is whole. It is called on the caller's thread
};

struct EncodedFrame {
  // The picture is so empty that its sharpest key frame is under the floor, so it shows no road. No piece was
  // handed over, and no number was used.
  bool empty = false;
  Coverage coverage;
  size_t bytes = 0;  // 0 also if there was no room for it, so that it was skipped or left unfinished
  int retries = 0;   // how often a tile had to be encoded again
};

// Gets a frame's pieces in order, on the caller's thread. All but the last have `more` set.
using PieceSink = std::function<void(SourceFrame)>;

class TileEncoder {
 public:
  static Result<std::unique_ptr<TileEncoder>> create(const EncoderSettings& settings, FrameNumber first = 0);
  ~TileEncoder();

  SourceInfo info() const;

  // Numbers go up by one with each frame that is begun. It may lack its last pieces, with or without an
  // error.
  Result<EncodedFrame> encode(const Picture& picture, const EncodeRequest& request, const PieceSink& sink);

  // It learns from each picture that is encoded with no horizon given. Give it the others too.
  HorizonFinder& finder();

 private:
  struct State;
  explicit TileEncoder(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace sidelink::media
