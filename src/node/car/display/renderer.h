// Turns one watched car's VP8 frames into what a screen takes: a picture with its labels, or that
// picture as one ordinary bitstream. It has no thread or clock.
#pragma once

#include "media/codec/plain_vp8_encoder.h"
#include "media/codec/tile_decoder.h"
#include "media/codec/vp8_decoder.h"
#include "media/display/overlay.h"

namespace sidelink::node {

// Whether we decode it ourselves.
constexpr bool is_drawable(Codec codec) { return codec == Codec::kVp8 || codec == Codec::kTiles; }

class Renderer {
 public:
  explicit Renderer(media::CanvasSource canvases = {}) : canvases_(std::move(canvases)) {
    tiles_.draw_on(canvases_);
  }

  // Gets ahead with a frame that is not whole yet: with its decoding, and with encode_again() if that will
  // follow.
  void decode_pieces(std::span<const ReceivedPiece> pieces, bool encodes_again);

  // It adds the overlay's coverage. The picture is valid until the next call.
  Result<const media::Picture*> render(const ReceivedFrame& frame, media::Overlay overlay);

  void note_shown(Instant deadline, Instant at) { marking_.note_shown(deadline, at); }

  // The same frame in plain VP8. It is a key frame, or else refers to the one that this made before it.
  Result<ReceivedFrame> encode_again(const ReceivedFrame& frame, const media::Picture& picture,
                                     bool key_wanted);

 private:
  media::TileDecoder& tiles_of(StreamId stream);
  Result<const media::Picture*> render_plain(ByteView frame, const media::Overlay& overlay);

  media::CanvasSource canvases_;
  StreamId stream_{};
  media::TileDecoder tiles_;
  media::Vp8Decoder plain_;
  media::Picture canvas_;
  media::SteadyMarking marking_;
  media::PlainVp8Encoder encoder_;
  FrameNumber encoded_last_ = 0;
};

}  // namespace sidelink::node
