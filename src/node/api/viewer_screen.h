// A screen that is the car's own software, reached through a viewer's callbacks.
#pragma once

#include <bitset>

#include "base/result.h"
#include "node/car/display/screen.h"
#include "sidelink/sidelink.h"

namespace sidelink::api {

class ViewerScreen final : public node::Screen {
 public:
  explicit ViewerScreen(const SidelinkViewer& viewer, SidelinkPieceHandler on_piece = nullptr)
      : viewer_(viewer), on_piece_(on_piece) {}

  // Of the frame that a callback on this thread has been given.
  static Result<SidelinkFrameDetails> details_of(const SidelinkFrame* frame);

  bool shows(Codec codec) const override;
  Takes takes() const override { return decodes(Codec::kVp8) ? Takes::kBitstream : Takes::kPictures; }
  bool wants_caption() const override { return false; }  // the car's software draws its own
  bool wants_pieces() const override { return on_piece_ != nullptr; }

  void decode_piece(const ReceivedPiece& piece) override;
  bool decode(const ReceivedFrame& frame) override;
  node::Delivery show(const ReceivedFrame& frame, const media::Picture* picture,
                      const node::Receipt& later) override;
  void skip(const ReceivedFrame& frame) override;
  void blank() override;
  void annotate(const node::Notes& notes) override { warning_ = notes.warning; }
  void refuse(const std::string& reason) override;

 private:
  bool decodes(Codec codec) const;
  template <typename Callback>
  auto call(Callback callback, const ReceivedFrame& frame, const media::Picture* picture = nullptr);
  // `Frame` is a frame or a piece.
  template <typename Frame>
  void give_piece(const Frame& frame, size_t index, ByteView bytes);

  SidelinkViewer viewer_;
  SidelinkPieceHandler on_piece_;
  std::string warning_;
  std::pair<StreamId, FrameNumber> begun_;  // the frame that the last piece was of
  std::bitset<kPiecesMax> given_;           // which of its pieces the decoder has had
};

}  // namespace sidelink::api
