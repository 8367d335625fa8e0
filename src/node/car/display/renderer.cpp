#include "node/car/display/renderer.h"

namespace sidelink::node {

// Two streams may use the same numbers, so half a frame of one must not be taken for the other's.
media::TileDecoder& Renderer::tiles_of(StreamId stream) {
  if (std::exchange(stream_, stream) != stream) (tiles_ = {}).draw_on(canvases_);
  return tiles_;
}

// A piece that fails here is tried again with its whole frame, and the failure is reported then.
void Renderer::decode_pieces(std::span<const ReceivedPiece> pieces, bool encodes_again) {
  const ReceivedPiece& first = pieces.front();
  media::TileDecoder& tiles = tiles_of(first.stream);
  std::vector<ByteView> all;
  for (const ReceivedPiece& piece : pieces) all.emplace_back(piece.bytes);
  if (!encodes_again) return tiles.decode_pieces(first.number, first.reference, all);
  // Here the second thread encodes each tile while this one decodes the next.
  for (const ByteView piece : all)
    if (const Result<media::DecodedFrame> tile = tiles.decode_piece(first.number, first.reference, piece))
      encoder_.prepare(*tile->picture, tile->window);
}

Result<const media::Picture*> Renderer::render(const ReceivedFrame& frame, media::Overlay overlay) {
  encoder_.set_dimmed(overlay.dimmed);
  overlay.coverage = marking_.of(frame.coverage, frame.deadline);
  if (frame.codec == Codec::kVp8) return render_plain(frame.bytes, overlay);
  const auto draw = [&](const media::DecodedFrame& decoded) -> const media::Picture* {
    media::draw_overlay(*decoded.picture, overlay);
    return decoded.picture;
  };
  return tiles_of(frame.stream).decode(frame.number, frame.reference, frame.bytes).map(draw);
}

Result<const media::Picture*> Renderer::render_plain(ByteView frame, const media::Overlay& overlay) {
  Result<const media::Picture*> picture = plain_.decode(frame);
  if (!picture || overlay.empty()) return picture;
  canvas_ = **picture;
  media::draw_overlay(canvas_, overlay);
  return &canvas_;
}

Result<ReceivedFrame> Renderer::encode_again(const ReceivedFrame& frame, const media::Picture& picture,
                                             bool key_wanted) {
  return encoder_.encode(picture, key_wanted).map([&](media::PlainVp8Frame plain) {
    const FrameNumber before = std::exchange(encoded_last_, frame.number);
    Coverage coverage = frame.coverage;
    coverage.still = false;  // Its label is in the picture by now.
    return ReceivedFrame{.sender = frame.sender,
                         .stream = frame.stream,
                         .codec = Codec::kVp8,
                         .number = frame.number,
                         .reference = plain.key ? std::nullopt : std::optional(before),
                         .deadline = frame.deadline,
                         .bytes = std::move(plain.bytes),
                         .coverage = coverage,
                         .annex = frame.annex};
  });
}

}  // namespace sidelink::node
