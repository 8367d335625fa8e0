// Decodes one stream of the built-in encoder's frames, which come in order but with gaps. A frame's pieces
// may be given as they arrive, in any order. Whatever was lost or left half done, a whole frame gives exactly
// the pixels that a loss-free decoder would.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/frame.h"
#include "media/picture/picture.h"

namespace sidelink::media {

struct DecodedFrame {
  // It is a copy on which the caller may draw, and is valid until the next call.
  Picture* picture = nullptr;
  Window window;  // what the tiles cover
};

// The share of a whole picture's work that one piece or more take, or 0 if they cannot be read.
double area_of_piece(ByteView piece);

// Gives the memory in which the next frame is to be made, or null for the decoder's own.
using CanvasSource = std::function<std::shared_ptr<Picture>(PictureSize)>;

class TileDecoder {
 public:
  TileDecoder();  // with two threads, if there are cores for them
  explicit TileDecoder(int threads);
  ~TileDecoder();
  TileDecoder(TileDecoder&&) noexcept;
  TileDecoder& operator=(TileDecoder&&) noexcept;

  // It saves copying the picture after its last piece. A canvas is never written again after its whole frame.
  void draw_on(CanvasSource canvases);

  // Does the work for one piece of a frame that may never be whole. It only saves time later. In the window
  // that it gives, the picture has the frame's pixels but for the seams with tiles that are yet to come. It
  // must not be shown or drawn on.
  Result<DecodedFrame> decode_piece(FrameNumber number, std::optional<FrameNumber> reference, ByteView piece);
  // The same for several, which its threads share. Any fault is left for the whole frame to report.
  void decode_pieces(FrameNumber number, std::optional<FrameNumber> reference,
                     std::span<const ByteView> pieces);

  // Give it every frame that the transport hands over, late ones too. `frame` is all its pieces, one after
  // another, and those that were given before are passed over.
  Result<DecodedFrame> decode(FrameNumber number, std::optional<FrameNumber> reference, ByteView frame);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sidelink::media
