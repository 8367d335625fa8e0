// The built-in encoder, joined to a decoder that loses nothing and to receivers that acknowledge what the
// test lets them.
#pragma once

#include "media/audience.h"
#include "media/codec/tile_decoder.h"
#include "media/codec/tile_encoder.h"

namespace sidelink::media {

struct SentFrame {
  EncodedFrame encoded;
  FrameNumber number = 0;
  std::optional<FrameNumber> reference;
  std::vector<SourceFrame> pieces;  // none unless it was finished
  Bytes bytes;                      // all that left the encoder
};

class TiledStream {
 public:
  explicit TiledStream(const EncoderSettings& settings, size_t receivers = 1, size_t lag = 0,
                       FrameNumber first = 0)
      : audience(receivers, lag),
        interval(from_seconds(1 / settings.format.fps)),
        encoder_(TileEncoder::create(settings, first).value()),
        next_(first) {}

  // With `small_bytes` of 0 the frame has the usual size. Nobody has acknowledged it yet.
  SentFrame encode(const Picture& picture, size_t small_bytes = 0, const PieceSink& watcher = {}) {
    EncodeRequest request{capture_ += interval, audience.state(next_ - 1), horizon, area_max, await_rows};
    request.receivers.bytes_wanted = small_bytes;
    request.receivers.small = small_bytes != 0;
    request.receivers.cause = small_bytes != 0 ? cause : Narrowing::kNone;
    request.receivers.skip_wanted = skip_wanted;
    request.receivers.whole_wanted = whole_wanted;
    request.receivers.least_bytes_per_s = least_bytes_per_s;
    SentFrame sent;
    sent.encoded = encoder_
                       ->encode(picture, request,
                                [&](SourceFrame piece) {
                                  if (watcher) watcher(piece);
                                  sent.number = piece.number;
                                  sent.reference = piece.reference;
                                  ByteWriter(sent.bytes).put_bytes(piece.bytes);
                                  sent.pieces.push_back(std::move(piece));
                                })
                       .value();
    if (!sent.pieces.empty()) ++next_;
    if (sent.encoded.bytes == 0) sent.pieces.clear();
    return sent;
  }

  DecodedFrame decode(const SentFrame& frame) {
    return decoder_.decode(frame.number, frame.reference, frame.bytes).value();
  }

  void acknowledge(const SentFrame& frame) {
    if (frame.pieces.empty()) return;
    for (size_t receiver = 0; receiver < audience.size(); ++receiver)
      audience.deliver(receiver, frame.number, frame.reference);
  }

  TileEncoder& encoder() { return *encoder_; }

  Audience audience;
  Duration interval;
  std::optional<Horizon> horizon;
  double area_max = 1;
  RowWaiter await_rows;
  Narrowing cause = Narrowing::kLoss;  // of small frames
  bool skip_wanted = false;
  bool whole_wanted = false;
  double least_bytes_per_s = 0;

 private:
  std::unique_ptr<TileEncoder> encoder_;
  TileDecoder decoder_{1};
  FrameNumber next_;
  Instant capture_{};
};

}  // namespace sidelink::media
