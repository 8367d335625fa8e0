// A running car's own video: which source feeds the core, and the calls that feed it.
#pragma once

#include "node/camera/camera_gate.h"
#include "node/camera/live_camera.h"
#include "node/car/parts/car_base.h"
#include "node/car/source/annexes.h"
#include "node/car/source/encoded_feed.h"
#include "node/car/source/feed_keeper.h"

namespace sidelink::node {

class StreamingPart {
 public:
  explicit StreamingPart(CarBase& car);
  Result<> start();  // streams, if the config file says so

  Result<> set_horizon(std::optional<media::Horizon> horizon);  // none: find it from the pictures
  // A source that has neither opened nor failed within `patience` is tried for as long as it is wanted.
  static constexpr Duration kOpeningPatience = 10s;
  Result<> start_streaming(Duration patience = kOpeningPatience);
  Result<> send_picture(const media::Picture& picture, Instant capture, media::Count count,
                        const std::function<int(int)>& await_rows);
  void set_frame_bytes(Instant capture, const Bytes& bytes);
  Result<> start_encoded(const OwnEncoder& encoder);
  Result<> use_encoded(const std::function<Result<>(EncodedFeed&)>& use);
  bool is_given_pictures() const { return feeds_.status().given_pictures; }
  void stop_streaming();

  // On the loop's thread.
  void follow_settings();
  const Overdue& overdue() const { return feeds_.overdue(); }
  Result<> readiness() const;
  void report(CarStatus& status) const;
  void add_metrics(Metrics& out) const;

  void end() { feeds_.end(); }
  void finish() { feeds_.finish(); }  // while the loop still runs

 private:
  FeedKeeper::Opened open_source(const std::stop_token& stop, bool awaited);
  CarConfig config_in_force() const;

  CarBase& car_;
  std::atomic<double> bitrate_mbps_ = car_.config.video.encoder.bitrate_mbps;
  // The loop's.
  Annexes annexes_{car_.config.camera};
  std::optional<media::Horizon> horizon_ = car_.config.video.horizon;
  // For one feed at a time.
  std::shared_ptr<CameraMemory> camera_memory_ =
      std::make_shared<CameraMemory>(car_.config.member.data / "camera-reports");
  CameraGate camera_gate_{
      car_.config.video.rtp_from,
      CameraGate::locator(car_.own_users, car_.config.direct.interface, car_.config.direct_to)};
  FeedKeeper feeds_;
};

}  // namespace sidelink::node
