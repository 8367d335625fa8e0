#include "node/car/camera.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "media/frame_generator.h"
#include "node/io/ask.h"

namespace sidelink::node {
namespace {

constexpr Duration kRetry = 1s;

// Waits for the instants of a frame clock, skipping those that were missed.
class Pacer {
 public:
  explicit Pacer(double fps) : interval_(from_seconds(1 / fps)) {}

  Instant next(const std::stop_token& stop) {
    due_ = std::max(due_ + interval_, system_now());
    sleep_until(due_, stop);
    return due_;
  }

  void sleep_until(Instant at, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    never_.wait_until(lock, stop, to_steady(at), [] { return false; });
  }

 private:
  Duration interval_;
  Instant due_ = kLongAgo;
  std::mutex mutex_;
  std::condition_variable_any never_;
};

// Takes one `step` after another, each of which waits for a frame and sends it.
class ThreadFeed final : public Feed {
 public:
  using Step = std::function<Result<>(Pacer&, const std::stop_token&)>;

  ThreadFeed(double fps, Step step, std::stop_source stop)
      : pacer_(fps),
        step_(std::move(step)),
        stop_(std::move(stop)),
        thread_([this] { run(stop_.get_token()); }) {}
  ~ThreadFeed() override { stop_.request_stop(); }

 private:
  void run(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Result<> outcome = step_(pacer_, stop);
      if (stop.stop_requested()) return;
      note(outcome);
      if (!outcome) pacer_.sleep_until(system_now() + kRetry, stop);
    }
  }

  Pacer pacer_;
  Step step_;
  std::stop_source stop_;
  std::jthread thread_;
};

ThreadFeed::Step generated_step(EventLoop& loop, CarProcess& car, const media::EncoderSettings& settings,
                                CarId own) {
  const auto generator =
      std::make_shared<media::FrameGenerator>(media::GeneratorSettings{.bitrate_mbps = settings.bitrate_mbps,
                                                                       .fps = settings.format.fps,
                                                                       .floor_share = settings.floor_share},
                                              0, own);
  const auto stream = std::make_shared<StreamHandle>(loop, car, generator->info());
  return [generator, stream](Pacer& pacer, const std::stop_token& stop) {
    const Instant capture = pacer.next(stop);
    return stop.stop_requested() ? Result<>()
                                 : stream->send(generator->next(capture, stream->references(capture)));
  };
}

Result<ThreadFeed::Step> encoded_step(EventLoop& loop, CarProcess& car, const VideoConfig& config,
                                      const std::stop_source& ending) {
  auto opened = media::open_pictures(config.source, config.encoder.format, ending.get_token());
  if (!opened) return fail(opened.error());
  auto encoder = media::Vp8Encoder::create(config.encoder);
  if (!encoder) return fail(encoder.error());
  const std::shared_ptr<media::PictureSource> pictures = std::move(*opened);
  const auto feed = std::make_shared<PictureFeed>(loop, car, std::move(*encoder));
  return
      [pictures, feed, delay = config.capture_delay](Pacer& pacer, const std::stop_token& stop) -> Result<> {
        const Result<const media::Picture*> picture = pictures->read();
        if (!picture) return fail(picture.error());
        const Instant capture = pictures->live() ? system_now() - delay : pacer.next(stop);
        return stop.stop_requested() ? Result<>() : feed->send(**picture, capture);
      };
}

}  // namespace

StreamHandle::StreamHandle(EventLoop& loop, CarProcess& car, const SourceInfo& source)
    : loop_(loop), car_(car) {
  ask(loop_, [&] { car_.change().start_streaming(source); });
}

StreamHandle::~StreamHandle() {
  ask(loop_, [&] { car_.change().stop_streaming(car_.now()); });
}

ReferenceState StreamHandle::references(Instant capture) {
  return ask(loop_, [&] { return car_.references(capture); });
}

Result<> StreamHandle::send(Result<SourceFrame> frame) {
  if (!frame) return fail(frame.error());
  Result<> last = sent_;
  loop_.post([this, frame = std::move(*frame)] { sent_ = car_.send_frame(frame); });
  return last;
}

std::string Feed::trouble() const {
  const std::scoped_lock lock(mutex_);
  return trouble_;
}

void Feed::note(const Result<>& outcome) {
  const std::string trouble = outcome ? "" : outcome.error().message;
  const std::scoped_lock lock(mutex_);
  if (!trouble.empty() && trouble != trouble_) spdlog::warn("no video: {}", trouble);
  trouble_ = trouble;
}

Result<> PictureFeed::send(const media::Picture& picture, Instant capture) {
  return stream_.send(encoder_->encode(picture, capture, stream_.references(capture)));
}

Result<std::unique_ptr<Feed>> open_camera(EventLoop& loop, CarProcess& car, const VideoConfig& config,
                                          CarId own) {
  const std::stop_source ending;
  Result<ThreadFeed::Step> step = config.source == kGeneratedSource
                                      ? generated_step(loop, car, config.encoder, own)
                                      : encoded_step(loop, car, config, ending);
  if (!step) return fail(step.error());
  return std::make_unique<ThreadFeed>(config.encoder.format.fps, std::move(*step), ending);
}

}  // namespace sidelink::node
