// A camera that keeps its own frame clock. Each picture is whole, and comes with its capture time on the
// system clock. Everything here belongs to one thread.
#pragma once

#include <memory>
#include <stop_token>
#include <string>

#include "media/decoding/slice_decoder.h"
#include "media/picture/liveness.h"
#include "media/rtp/capture_clock.h"
#include "media/sources/picture_source.h"
#include "node/camera/reports_memory.h"
#include "node/io/port.h"

namespace sidelink::node {

// What outlasts one opening of a camera.
struct CameraMemory {
  explicit CameraMemory(std::filesystem::path reports_file = {}) : reports(std::move(reports_file)) {}

  ReportsMemory reports;
  std::optional<media::CaptureClock> clock;  // as it was when the camera was last open
  int refusals = 0;                          // of the password, since it was last accepted
  Instant login_at = kLongAgo;               // before this, the camera is not asked again
};

// What the car's maker says of a local camera's sensor.
struct SensorSettings {
  // Fresh noise then counts as evidence of life, so a dark or still scene is live. It is off because an
  // analogue link or a decoder makes fresh noise over a frozen picture. Turn it on if only digital wires lie
  // between the sensor and us. See journal/liveness.md.
  bool direct = false;
  std::vector<size_t>
      count_bytes;  // where in a V4L2 buffer the sensor writes its count, the highest byte first
};

struct CameraSettings {
  media::PictureFormat format;  // pictures are shrunk to fit its size
  media::CaptureTiming timing;
  std::stop_token stop;  // ends any wait
  std::shared_ptr<CameraMemory> memory = std::make_shared<CameraMemory>();
  SensorSettings sensor;

  // For a network camera. It may ask the disk.
  media::CaptureTiming recalled_timing() const;
};

struct Reading {
  std::optional<media::TimedPicture> picture;
  std::string problem;  // why pictures were withheld, if some were
  media::Provenance from;
};

class LiveCamera {
 public:
  static constexpr Duration kWaitMax = 50ms;
  static constexpr Duration kSilenceMax = 3s;
  static constexpr Duration kStartAllowance = 7s;  // more, for a sensor to start or a key frame to come

  virtual ~LiveCamera() = default;

  // The newest picture, if one comes within kWaitMax; those before it are skipped. After an error, such as a
  // silence of kSilenceMax, the camera must be opened again.
  virtual Result<Reading> read() = 0;

  virtual PortCounters counters() const { return {}; }
};

// Whether `source` is a device, which may be missing, or an rtsp:// address.
bool is_live_camera(const std::string& source);
Result<> check_live_camera(const std::string& source);  // fails if no camera could ever be there
Result<std::unique_ptr<LiveCamera>> open_live_camera(const std::string& source,
                                                     const CameraSettings& settings);

// For messages: an address may hold a password.
std::string without_password(const std::string& source);

// Waits until that descriptor has one of poll's `events`, or has failed, or `until` has come.
bool wait_for(int descriptor, short events, Instant until);

}  // namespace sidelink::node
