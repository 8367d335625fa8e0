// A feed with a thread of its own.
#pragma once

#include <thread>

#include "node/camera/live_camera.h"
#include "node/car/common/car_config.h"
#include "node/car/source/picture_stream.h"

namespace sidelink::node {

class ThreadFeed final : public Feed {
 public:
  // Waits for a frame and sends it. After an error it is taken again in a moment.
  using Step = std::function<Result<>()>;

  ThreadFeed(EventLoop& loop, const CarConfig& config, std::shared_ptr<CameraMemory> memory);
  ~ThreadFeed() override { stop_.request_stop(); }

  void start(Step step);

  // For the steps.
  const CameraSettings& settings() const { return settings_; }
  bool sleep_until(Instant at);  // false if the feed is ending
  std::optional<Instant>
  await_frame();  // the next instant of our own frame clock; none if the feed is ending
  // One reading. An error means that the camera must be opened again.
  Result<> forward(LiveCamera& camera, PictureStream& stream);

 private:
  std::stop_source stop_;
  CameraSettings settings_;
  Instant frame_due_ = kLongAgo;
  Instant capture_last_ = kLongAgo;
  std::jthread thread_;
};

}  // namespace sidelink::node
