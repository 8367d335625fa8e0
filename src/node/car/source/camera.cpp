#include "node/car/source/camera.h"

#include "media/sources/frame_generator.h"
#include "media/sources/picture_source.h"
#include "node/car/source/thread_feed.h"

namespace sidelink::node {
namespace {

Result<> start_generated(ThreadFeed& feed, EventLoop& loop, CarProcess& car,
                         const media::EncoderSettings& settings, CarId own) {
  const auto generator =
      std::make_shared<media::FrameGenerator>(media::GeneratorSettings{.bitrate_mbps = settings.bitrate_mbps,
                                                                       .fps = settings.format.fps,
                                                                       .floor_share = settings.floor_share},
                                              0, own);
  const auto stream = std::make_shared<StreamHandle>(loop, car, feed, generator->info());
  feed.start([&feed, generator, stream] {
    const std::optional<Instant> capture = feed.await_frame();
    if (!capture) return Result<>();
    const ReferenceState receivers = stream->references(*capture);
    // A stale frame would not be sent, and receivers would take the gap in the numbers for a loss.
    if (system_now() - *capture > kFrameDeadline) return Result<>();
    return stream->send(generator->next(*capture, receivers));
  });
  return {};
}

Result<> start_clip(ThreadFeed& feed, const std::string& source, const std::shared_ptr<PictureStream>& stream,
                    const std::stop_token& stop) {
  auto opened = media::open_pictures(source, feed.settings().format, stop);
  if (!opened) return fail(opened.error());
  feed.start([&feed, pictures = std::shared_ptr(std::move(*opened)), stream] {
    return pictures->read().and_then([&](const media::Picture* picture) {
      const std::optional<Instant> capture = feed.await_frame();
      return capture ? stream->send(*picture, *capture) : Result<>();
    });
  });
  return {};
}

// The camera is read even while nobody watches, so that a joiner's first picture is at most a frame away.
class LiveStep {
 public:
  LiveStep(ThreadFeed& feed, std::string source, std::shared_ptr<PictureStream> stream,
           const Opening& opening)
      : feed_(feed), source_(std::move(source)), settings_(feed.settings()), stream_(std::move(stream)) {
    settings_.stop = opening.stop;
  }

  Result<> open() {
    return named(
        open_live_camera(source_, settings_).map([this](auto opened) { camera_ = std::move(opened); }));
  }

  Result<> operator()() {
    if (!camera_) return open();
    Result<> outcome = named(feed_.forward(*camera_, *stream_));
    feed_.set_counters(camera_->counters());
    if (!outcome) camera_.reset();
    return outcome;
  }

 private:
  Result<> named(const Result<>& outcome) const {
    if (outcome) return {};
    return fail("{}: cannot read pictures: {}", without_password(source_), outcome.error().message);
  }

  ThreadFeed& feed_;
  std::string source_;
  CameraSettings settings_;
  std::shared_ptr<PictureStream> stream_;
  std::shared_ptr<LiveCamera> camera_;
};

Result<> start_encoded(ThreadFeed& feed, EventLoop& loop, CarProcess& car, const VideoConfig& config,
                       const Opening& opening) {
  auto opened = PictureStream::open(loop, car, feed, config.encoder);
  if (!opened) return fail(opened.error());
  const std::shared_ptr<PictureStream> stream = std::move(*opened);
  if (!is_live_camera(config.source)) return start_clip(feed, config.source, stream, opening.stop);
  if (Result<> sound = check_live_camera(config.source); !sound) return sound;
  // A link to a device may have led nowhere when the config was read.
  if (config.table && !config.table->has("capture_delay_ms"))
    return fail("{} is a camera, which needs capture_delay_ms", config.source);
  LiveStep step(feed, config.source, stream, opening);
  if (Result<> reached = opening.must_reach ? step.open() : Result<>(); !reached) return reached;
  feed.start(std::move(step));
  return {};
}

}  // namespace

Result<std::unique_ptr<Feed>> open_camera(EventLoop& loop, CarProcess& car, const CarConfig& config,
                                          CarId own, const Opening& opening) {
  auto feed = std::make_unique<ThreadFeed>(loop, config, opening.memory);
  const Result<> started = config.video.source == kGeneratedSource
                               ? start_generated(*feed, loop, car, config.video.encoder, own)
                               : start_encoded(*feed, loop, car, config.video, opening);
  if (!started) return fail(started.error());
  return feed;
}

}  // namespace sidelink::node
