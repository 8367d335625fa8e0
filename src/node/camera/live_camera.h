// A camera that keeps its own frame clock. Each picture is whole, and comes with its capture time on the
// system clock. Everything here belongs to one thread.
#pragma once

#include <functional>
#include <stop_token>
#include <string>

#include "media/decoding/slice_decoder.h"
#include "media/rtp/capture_clock.h"
#include "media/sources/picture_source.h"
#include "node/io/port.h"

namespace sidelink::node {

struct CameraSettings {
  media::PictureFormat format;  // pictures are shrunk to fit its size
  media::CaptureTiming timing;
  std::stop_token stop;                      // ends any wait
  std::optional<media::CaptureClock> clock;  // as it was when this camera was last open
};

struct Reading {
  std::optional<media::TimedPicture> picture;
  std::string problem;  // why pictures were withheld, if some were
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
  virtual std::optional<media::CaptureClock> clock() const { return std::nullopt; }
};

// Whether `source` is a device or an rtsp:// address.
bool is_live_camera(const std::string& source);
Result<std::unique_ptr<LiveCamera>> open_live_camera(const std::string& source,
                                                     const CameraSettings& settings);

// For messages: an address may hold a password.
std::string without_password(const std::string& source);

// Waits until that descriptor has one of poll's `events`, or has failed, or `until` has come.
bool wait_for(int descriptor, short events, Instant until);

}  // namespace sidelink::node
