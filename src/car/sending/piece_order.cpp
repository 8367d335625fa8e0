#include "car/sending/piece_order.h"

#include <utility>

namespace sidelink::car {

Result<uint8_t> PieceOrder::admit(const SourceFrame& piece, bool streaming, Instant now) {
  if (!std::exchange(unfinished_, piece.more) || piece.number != frame_.number)
    frame_ = {piece.number, piece.reference, piece.capture};
  ++frame_.pieces;
  frame_.bytes += piece.bytes.size();
  const Result<> checked = check(piece, streaming, now);
  frame_.refused = !checked;
  return checked.map([&] { return static_cast<uint8_t>(frame_.pieces - 1); });
}

Result<> PieceOrder::check(const SourceFrame& piece, bool streaming, Instant now) const {
  const FrameNumber number = piece.number;
  if (!streaming) return fail("frame {} was given before streaming began", number);
  if (frame_.refused) return fail("an earlier piece of frame {} was refused", number);
  if (frame_.bytes == 0 || frame_.bytes > kFrameBytesMax)
    return fail("frame {} has {} bytes, and a frame must have 1 to {}", number, frame_.bytes, kFrameBytesMax);
  if (frame_.pieces > kPiecesMax) return fail("frame {} has more than {} pieces", number, kPiecesMax);
  if (piece.capture != frame_.capture || piece.reference != frame_.reference)
    return fail("the pieces of frame {} differ in their capture time or their reference", number);
  if (piece.reference && (*piece.reference == number || number - *piece.reference > UINT16_MAX)) {
    return fail("frame {} refers to frame {}, which is not among the {} before it", number, *piece.reference,
                UINT16_MAX);
  }
  if (piece.capture > now) return fail("frame {} was captured in the future", number);
  if (!piece.more && !piece.coverage.fits())
    return fail("the window of frame {} is not inside its picture", number);
  return {};
}

}  // namespace sidelink::car
