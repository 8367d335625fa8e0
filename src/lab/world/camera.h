// A lab car's camera and encoder, for one run of its process: keeps the frame clock through the planned
// sessions, hands the frames to the car, and records them.
#pragma once

#include <deque>

#include "lab/world/emulated_ports.h"
#include "lab/world/picture_scorer.h"
#include "media/codec/vp8_decoder.h"
#include "media/sources/frame_source.h"
#include "node/car/car_process.h"

namespace sidelink::lab {

class Camera {
 public:
  static Result<std::unique_ptr<Camera>> open(const CarContext& context, node::CarProcess& car,
                                              const RadioPort& radio, RunTime from);

  // Does the one thing that is due at next_wakeup(), so that the caller can send each frame without delay.
  Result<> step(RunTime now);
  RunTime next_wakeup() const;

 private:
  struct Encoded {
    RunTime capture;
    RunTime ready;
    SourceFrame frame;
    media::Picture original;  // of a real clip
    bool sent = false;
  };

  Camera(const CarContext& context, node::CarProcess& car, const RadioPort& radio);

  RunTime next_capture() const;  // kEndOfTime if this session has no more
  RunTime next_picture() const;  // when that capture is in memory
  void skip_to(RunTime time);
  Result<> capture(RunTime now);
  Result<> record(const Encoded& encoded);

  const CarContext& context_;
  node::CarProcess& car_;
  const RadioPort& radio_;
  media::Picture original_;  // of the frame just encoded
  std::unique_ptr<media::FrameSource> source_;
  std::optional<media::Vp8Decoder> decoder_;  // sees every frame
  PictureScorer scorer_;
  size_t session_ = 0;
  uint64_t tick_ = 0;  // of the frame clock, in this session
  bool streaming_ = false;
  std::deque<Encoded> encoded_;
};

}  // namespace sidelink::lab
