// A lab car's camera and encoder, for one run of its process: keeps the frame clock through the planned
// sessions, hands each piece of a frame to the car when it is ready, and records the frames.
#pragma once

#include <deque>

#include "lab/world/emulated_ports.h"
#include "lab/world/footage.h"
#include "media/codec/encoding_pace.h"
#include "node/car/common/car_process.h"

namespace sidelink::lab {

class Camera {
 public:
  static Result<std::unique_ptr<Camera>> open(const CarContext& context, node::CarProcess& car,
                                              const RadioPort& radio, RunTime from);

  // Does the one thing that is due at next_wakeup(), so that the caller can send each piece without delay.
  Result<> step(RunTime now);
  RunTime next_wakeup() const;

 private:
  // A piece that waits out the time which the scenario charges for encoding it.
  struct Charged {
    RunTime ready;
    SourceFrame piece;
    std::optional<record::Captured> frame;  // with a frame's first piece
  };

  Camera(const CarContext& context, node::CarProcess& car, const RadioPort& radio,
         std::unique_ptr<Footage> footage)
      : context_(context), car_(car), radio_(radio), footage_(std::move(footage)) {}

  RunTime next_capture() const;  // kEndOfTime if this session has no more
  RunTime next_picture() const;  // when that capture begins to be in memory
  void skip_to(RunTime time);
  Result<> capture(RunTime now);
  Result<> encode(const Footage::Order& order, RunTime in_memory);
  Result<> send_charged();
  Result<> record_sent();

  const CarContext& context_;
  node::CarProcess& car_;
  const RadioPort& radio_;
  std::unique_ptr<Footage> footage_;
  media::EncodingPace pace_;
  size_t session_ = 0;
  uint64_t tick_ = 0;  // of the frame clock, in this session
  Duration shift_{};   // of a triggered camera, from that clock
  bool streaming_ = false;
  std::deque<Charged> charged_;

  // In real time, a clip's frame is recorded just before the next, so that nothing waits for its appraisal.
  record::Captured unrecorded_;
  RunTime record_at_ = kEndOfTime;
};

}  // namespace sidelink::lab
