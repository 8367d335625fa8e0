// Decodes H.264 that is being passed through, only to see whether its picture moves. That takes milliseconds,
// so it is done beside the stream, on another thread, and delays no frame.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <stop_token>

#include "base/frame.h"
#include "media/decoding/nal_decoder.h"
#include "media/picture/still_detector.h"

namespace sidelink::node {

class StillnessCheck {
 public:
  // These three are for the stream's thread.
  void add(const SourceFrame& piece);
  bool still() const { return still_; }
  void end();

  // Decodes until end(), or a stop.
  void run(const std::stop_token& stop);

 private:
  void decode(const SourceFrame& frame);

  SourceFrame gathered_;
  bool behind_ = false;  // a frame was left out, so those up to the next key frame are too

  std::mutex mutex_;  // guards the next two
  std::deque<SourceFrame> waiting_;
  bool ended_ = false;
  std::condition_variable_any changed_;

  media::NalDecoder decoder_{media::CameraCodec::kH264, {}};
  media::StillDetector detector_;
  std::atomic<bool> still_ = false;
};

}  // namespace sidelink::node
