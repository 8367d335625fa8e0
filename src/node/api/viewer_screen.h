// A screen that is the car's own software, reached through a viewer's callbacks.
#pragma once

#include <bitset>

#include "base/result.h"
#include "node/car/display/screen.h"
#include "sidelink/sidelink.h"

namespace sidelink::api {

class ViewerScreen final : public node::Screen {
 public:
  explicit ViewerScreen(const SidelinkViewer& viewer, SidelinkPieceHandler on_piece = nullptr);

  // Of the frame that a callback on this thread has been given.
  static Result<SidelinkFrameDetails> details_of(const SidelinkFrame* frame);
  static Result<ByteView> annex_of(const SidelinkFrame* frame);
  static Result<bool> dimming_of(const SidelinkFrame* frame);
  static Result<> drop(const SidelinkFrame* frame);

  void decode_piece(const ReceivedPiece& piece) override;
  bool decode(const ReceivedFrame& frame) override;
  std::optional<ViewTrouble> show(const ReceivedFrame& frame, const media::Picture* picture,
                                  const node::Receipt& later) override;
  void skip(const ReceivedFrame& frame) override;
  void blank() override;
  void annotate(const node::Notes& notes) override;
  std::string own_warning(const ReceivedFrame& /*frame*/, const node::Notes& notes) const override {
    return reads_details_ ? notes.warning : "";
  }

 private:
  template <typename Callback>
  auto call(Callback callback, const ReceivedFrame& frame, const media::Picture* picture = nullptr);
  // `Frame` is a frame or a piece.
  template <typename Frame>
  void give_piece(const Frame& frame, size_t index, ByteView bytes);

  SidelinkViewer viewer_;
  SidelinkPieceHandler on_piece_;
  node::Notes notes_;
  bool reads_details_ = false;              // and so can know of a warning that is not drawn
  std::pair<StreamId, FrameNumber> begun_;  // the frame that the last piece was of
  std::bitset<kPiecesMax> given_;           // which of its pieces the decoder has had
};

}  // namespace sidelink::api
