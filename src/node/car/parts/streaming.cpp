#include "node/car/parts/streaming.h"

#include "node/car/parts/car_status.h"
#include "node/car/source/camera.h"
#include "node/car/source/picture_stream.h"
#include "node/car/source/rtp_input.h"
#include "node/io/ask.h"
#include "node/service/metrics.h"

namespace sidelink::node {
namespace {

constexpr Duration kFeedEndWait = 800ms;

}  // namespace

StreamingPart::StreamingPart(CarBase& car)
    : car_(car),
      feeds_(FeedKeeper::Calls{.open_configured = std::bind_front(&StreamingPart::open_source, this),
                               .on_open =
                                   [this](std::shared_ptr<SourceState> source) {
                                     car_.network.loop().post(
                                         [this, source = std::move(source)] { source->horizon = horizon_; });
                                   },
                               .on_stop =
                                   [this] {
                                     car_.network.loop().post([this] {
                                       car_.process->change().stop_streaming(car_.process->now());
                                     });
                                   }}) {
  car_.process->annex_with(
      [this](Instant capture) { return annexes_.of(capture, car_.fixes.newest_with_whole_error()); });
}

Result<> StreamingPart::start() {
  const VideoConfig& video = car_.config.video;
  const Result<> streaming = video.autostart ? start_streaming() : Result<>();
  if (!streaming) return blame(video.table, video.rtp ? "rtp" : "source", streaming.error());
  return {};
}

CarConfig StreamingPart::config_in_force() const {
  CarConfig config = car_.config;
  config.video.encoder.bitrate_mbps = bitrate_mbps_;
  return config;
}

Result<> StreamingPart::set_horizon(std::optional<media::Horizon> horizon) {
  if (horizon && !(horizon->x >= 0 && horizon->x <= 1 && horizon->y >= 0 && horizon->y <= 1))
    return fail("the horizon's x and y are shares of the picture, from 0 to 1");
  car_.network.loop().post([this, horizon] {
    horizon_ = horizon;
    if (const auto source = feeds_.status().source) source->horizon = horizon;
  });
  return {};
}

FeedKeeper::Opened StreamingPart::open_source(const std::stop_token& stop, bool awaited) {
  if (car_.config.video.rtp)
    return open_rtp_input(car_.network.loop(), *car_.process, car_.config, camera_gate_, camera_memory_);
  // A car that starts by itself may be up before its camera, and can watch others without one.
  return open_camera(car_.network.loop(), *car_.process, config_in_force(), car_.own,
                     {stop, awaited && !car_.config.video.autostart, camera_memory_});
}

Result<> StreamingPart::start_streaming(Duration patience) {
  const VideoConfig& video = car_.config.video;
  if (!video.rtp && video.source.empty()) return fail("the config file's [video] has no source or rtp");
  return feeds_.start_configured(patience);
}

Result<> StreamingPart::send_picture(const media::Picture& picture, Instant capture, media::Count count,
                                     const media::RowWaiter& await_rows) {
  if (count == media::Count::kNone && !car_.config.video.sensor.count_bytes.empty())
    return fail(
        "sensor_count_bytes is read only from a V4L2 camera that sidelink opens itself: give each "
        "picture's count with sidelink_set_sensor_count(), or take that key out");
  const auto open = [this] {
    return PictureFeed::open(car_.network.loop(), *car_.process, config_in_force().video.encoder);
  };
  return feeds_.use_own(open, [&](Feed* feed) -> Result<> {
    auto* pictures = dynamic_cast<PictureFeed*>(feed);
    if (pictures == nullptr) return fail("another source is streaming; stop that first");
    return pictures->send(picture, capture, {.direct = car_.config.video.sensor.direct, .count = count},
                          await_rows);
  });
}

void StreamingPart::set_frame_bytes(Instant capture, const Bytes& bytes) {
  ask_at_once(car_.network.loop(), [&] { annexes_.add_own(capture, bytes); });
}

Result<> StreamingPart::start_encoded(const OwnEncoder& encoder) {
  bool opened = false;
  const auto open = [&] {
    opened = true;
    return EncodedFeed::open(car_.network.loop(), *car_.process, encoder,
                             car_.config.video.outside_encoder());
  };
  return feeds_.use_own(open, [&](Feed*) {
    return opened ? Result<>() : fail("another source is streaming; stop that first");
  });
}

Result<> StreamingPart::use_encoded(const std::function<Result<>(EncodedFeed&)>& use) {
  return feeds_.use_own({}, [&](Feed* feed) {
    auto* frames = dynamic_cast<EncodedFeed*>(feed);
    return frames == nullptr ? fail("no stream of encoded frames has been started") : use(*frames);
  });
}

void StreamingPart::stop_streaming() { feeds_.stop(kFeedEndWait); }

void StreamingPart::follow_settings() {
  const car::Car& core = car_.process->core();
  const auto given = core.settings().find(wire::Setting::kBitrateMbps);
  const double mbps = given == core.settings().end() ? car_.config.video.encoder.bitrate_mbps : given->second;
  // The core took it between two streams, but the next may have begun since.
  if (!core.watched() && bitrate_mbps_.exchange(mbps) != mbps) {
    car_.direct->set_stream_mbps(mbps);
    feeds_.reopen();
  }
}

Result<> StreamingPart::readiness() const {
  const FeedKeeper::Status feed = feeds_.status();
  if (Result<> timely = feeds_.overdue().check(); !timely) return timely;
  if (feed.source ? feed.source->health.is_dead() : feed.failed)
    return fail("the camera gives no video: {}", feed.source ? feed.source->trouble : feed.trouble);
  return {};
}

void StreamingPart::report(CarStatus& status) const {
  const car::Car& core = car_.process->core();
  status.stream = core.own_stream();
  status.receivers = core.receiver_count();
  status.below_floor = core.below_floor();
  const FeedKeeper::Status feed = feeds_.status();
  status.streaming = feed.wanted;
  status.source_trouble = feed.source ? feed.source->trouble : feed.trouble;
  if (!feed.source) return;
  if (status.disk_trouble.empty()) status.disk_trouble = feed.source->disk_trouble;
  status.floor_warning = feed.source->floor_warning;
  if (status.receivers > 0) status.coverage = feed.source->coverage;
}

void StreamingPart::add_metrics(Metrics& out) const {
  const car::Car& core = car_.process->core();
  if (const auto source = feeds_.status().source) {
    out.port("camera", source->counters);
    out.gauge("view_share", "The share of the picture that the last frame sent covers",
              source->coverage.value_or(Coverage{}).share());
  }
  out.gauge("streaming", "Whether a stream is being sent", core.watched());
  out.gauge("receivers", "Cars that watch this one", core.receiver_count());
  out.gauge("below_floor", "Whether the source is under its floor rate", core.below_floor());
}

}  // namespace sidelink::node
