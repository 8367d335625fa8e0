// A lab car's view of one sender: asks to watch when the plan says, decodes, and records what its display
// shows and when it blanks. For a stock player, it shows only what the RTP output would send of H.264.
#pragma once

#include "lab/world/car_context.h"
#include "media/codec/tile_decoder.h"
#include "media/display/display.h"
#include "media/display/player_chain.h"
#include "node/car/common/car_process.h"

namespace sidelink::lab {

class EmulatedScreen {
 public:
  EmulatedScreen(const CarContext& context, node::CarProcess& car, CarId sender, std::vector<Span> spans);

  CarId sender() const { return sender_; }
  bool has_picture() const { return display_.next_wakeup() != kNever; }
  void want(bool wanted);  // from now on, for a screen that has no plan
  void take(const ReceivedFrame& frame);
  void take(const ReceivedPiece& piece);
  void advance(RunTime now);
  RunTime next_wakeup() const;

 private:
  bool show(const ReceivedFrame& frame);
  void charge(double work);
  double work_left(const ReceivedFrame& frame) const;
  void blank(RunTime now);

  const CarContext& context_;
  node::CarProcess& car_;
  CarId sender_;
  std::vector<Span> spans_;
  size_t span_ = 0;
  bool watching_ = false;
  bool dismissed_ = false;  // The core is told later, since it may be handing over a frame.
  Duration decode_time_{};  // of the last frame
  RunTime busy_until_{};    // when the decoder is next free
  // The frame whose pieces have been decoded ahead of it, and their share of a usual frame's time.
  std::pair<StreamId, FrameNumber> begun_;
  double work_done_ = 0;
  media::Display display_;
  std::optional<media::PlayerChain> chain_;
  bool key_wanted_ = false;  // the core is told later, since a key frame may be next in its batch
  std::optional<media::TileDecoder> decoder_;
};

}  // namespace sidelink::lab
