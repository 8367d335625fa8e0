#include "node/car/source/thread_feed.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "base/background.h"

namespace sidelink::node {
namespace {

constexpr Duration kRetry = 500ms;

Result<> attempt(const ThreadFeed::Step& step) try { return step(); } catch (const std::system_error& error) {
  return fail("{}", error.what());
}

}  // namespace

ThreadFeed::ThreadFeed(EventLoop& loop, const CarConfig& config, std::shared_ptr<CameraMemory> memory)
    : Feed(loop, {config.video.encoder.format.fps, config.radio_mbps}),
      settings_{config.video.encoder.format, config.video.timing, stop_.get_token(), std::move(memory)} {
  settings_.sensor = config.video.sensor;
  if (!settings_.timing.require_reports)
    spdlog::warn("with require_reports = false, a network camera's pictures are marked as unverified");
}

void ThreadFeed::start(Step step) {
  thread_ = std::jthread([this, step = std::move(step)] {
    run_for_frames();
    while (!stop_.stop_requested()) {
      const Result<> outcome = attempt(step);
      if (outcome || stop_.stop_requested()) continue;
      note_problem(outcome.error().message);
      sleep_until(system_now() + kRetry);
    }
  });
}

bool ThreadFeed::sleep_until(Instant at) {
  std::mutex unshared;
  std::unique_lock lock(unshared);
  while (system_now() < at && !settings_.stop.stop_requested())  // a slewed timer may end early
    std::condition_variable_any().wait_until(lock, settings_.stop, to_steady(at), [] { return false; });
  return !stop_.stop_requested();
}

// Instants that were missed are skipped.
std::optional<Instant> ThreadFeed::await_frame() {
  frame_due_ = std::max(frame_due_ + from_seconds(1 / settings_.format.fps), system_now());
  return sleep_until(frame_due_) ? std::optional(frame_due_ - settings_.timing.delay_min) : std::nullopt;
}

Result<> ThreadFeed::forward(LiveCamera& camera, PictureStream& stream) {
  const Result<Reading> reading = camera.read();
  if (!reading) return fail(reading.error());
  if (!reading->problem.empty()) note_problem(reading->problem);
  if (!reading->picture) return {};
  const auto [picture, capture] = *reading->picture;
  if (const Duration age = system_now() - capture; age > kFrameDeadline) {
    if (reading->problem.empty())
      note_problem(
          fmt::format("withheld a picture that was {:.0f} ms old before it could be encoded", to_ms(age)),
          SenderTrouble::kTooOld);
  } else if (capture > capture_last_) {
    capture_last_ = capture;
    const Result<> sent = stream.send_live(*picture, capture, reading->from);
    if (!sent) note_problem(sent.error().message);
  }
  return {};
}

}  // namespace sidelink::node
