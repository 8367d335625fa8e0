#include "node/camera/live_camera.h"

#include <poll.h>

#include <filesystem>

#include "node/camera/rtsp_camera.h"
#include "node/camera/rtsp_message.h"
#include "node/camera/v4l2_camera.h"
#include "node/io/clock.h"

namespace sidelink::node {
namespace {

bool is_address(const std::string& source) { return source.find("://") != std::string::npos; }

}  // namespace

media::CaptureTiming CameraSettings::recalled_timing() const {
  media::CaptureTiming recalled = timing;
  if (!memory->clock) recalled.recalled = memory->reports.recall();
  return recalled;
}

bool is_live_camera(const std::string& source) {
  std::error_code ignored;
  return is_address(source) || std::filesystem::is_character_file(source, ignored) ||
         (source.starts_with("/dev/") && !std::filesystem::exists(source, ignored));
}

Result<> check_live_camera(const std::string& source) {
  return is_address(source) ? parse_rtsp_address(source).map([](const RtspAddress&) {}) : Result<>();
}

Result<std::unique_ptr<LiveCamera>> open_live_camera(const std::string& source,
                                                     const CameraSettings& settings) {
  return is_address(source) ? open_rtsp_camera(source, settings) : open_v4l2_camera(source, settings);
}

std::string without_password(const std::string& source) {
  const size_t end = source.rfind('@');
  if (!is_address(source) || end == std::string::npos) return source;
  return source.substr(0, source.find("://") + 3) + source.substr(end + 1);
}

bool wait_for(int descriptor, short events, Instant until) {
  const auto wait = std::chrono::ceil<std::chrono::milliseconds>(std::max(until - system_now(), 0us));
  pollfd watched{.fd = descriptor, .events = events};
  return poll(&watched, 1, static_cast<int>(wait.count())) > 0;
}

}  // namespace sidelink::node
