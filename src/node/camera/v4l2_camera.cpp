#include "node/camera/v4l2_camera.h"

#include <linux/videodev2.h>
#include <poll.h>

#include "media/decoding/jpeg_decoder.h"
#include "media/decoding/nal_decoder.h"
#include "media/picture/sensor_counter.h"
#include "media/syntax/h264.h"
#include "node/camera/v4l2_device.h"
#include "node/io/busy.h"
#include "node/io/clock.h"

namespace sidelink::node {
namespace {

constexpr int kSkippedMax = 32;
constexpr Duration kLookEvery = 2ms;  // at the queue of a driver that gives no timestamps
// A wait for the sensor takes so many frame intervals. Handing a buffer over takes less.
constexpr double kWaitIntervalsMin = 0.25;
constexpr double kWaitIntervalsMax = 1.5;

class V4l2Camera final : public LiveCamera {
 public:
  V4l2Camera(std::unique_ptr<V4l2Device> device, const CameraSettings& settings)
      : device_(std::move(device)),
        settings_(settings),
        fitter_(settings.format.size),
        jpeg_(settings.format.size) {
    const uint32_t format = device_->mode().pixel_format;
    if (format == V4L2_PIX_FMT_H264) nal_.emplace(media::CameraCodec::kH264, settings.format.size);
    if (format == V4L2_PIX_FMT_HEVC) nal_.emplace(media::CameraCodec::kH265, settings.format.size);
  }

  Result<Reading> read() override {
    const Busy busy("reading the camera");
    Reading reading{.from = {.compressed = nal_ || is_jpeg(), .direct = settings_.sensor.direct}};
    // A sensor that has been reset counts from zero.
    if (system_now() - uncounted_since_ > kSilenceMax)
      return fail("the camera has frozen: its sensor's count has not risen for {} s",
                  to_seconds(kSilenceMax));
    if (!await_buffer()) return silence();
    for (int skipped = 0;; ++skipped) {
      const Instant asked = system_now();
      const Result<std::optional<V4l2Buffer>> next = device_->dequeue();
      if (!next) return fail(next.error());
      if (!*next) return silence();
      const V4l2Buffer& buffer = **next;
      heard_ = system_now();
      reading.from.bytes += buffer.memory[0].bytes.size();
      stamped_ = buffer.stamp.has_value();
      // A driver that made us wait for its sensor has nothing newer, whatever poll says. One slow call shows
      // nothing, since we may have been stalled inside it.
      const double intervals = to_seconds(heard_ - asked) * settings_.format.fps;
      const bool waited = intervals >= kWaitIntervalsMin && intervals < kWaitIntervalsMax;
      if (std::exchange(waited_, waited) && waited) empty_at_ = heard_;
      // A buffer without a timestamp may have been filled at any time since the queue was last seen empty.
      const Instant stamp = buffer.stamp.value_or(empty_at_);
      const bool queued_up = empty_at_ != heard_ && heard_ - stamp > from_seconds(0.5 / settings_.format.fps);
      const bool superseded =
          queued_up && skipped < kSkippedMax && wait_for(device_->descriptor(), POLLIN, heard_);
      if (!superseded) empty_at_ = heard_;
      if (nal_ || !superseded) {
        const Result<std::optional<media::TimedPicture>> picture =
            read_count(buffer, stamp).and_then([&](media::Count count) {
              reading.from.count = count;
              return convert(buffer, stamp);
            });
        reading.picture = picture.value_or(std::nullopt);
        if (!picture) reading.problem = picture.error().message;
      }
      if (const Result<> queued = device_->give_back(buffer.index); !queued) return fail(queued.error());
      if (!superseded) return reading;
    }
  }

 private:
  bool is_jpeg() const {
    const uint32_t format = device_->mode().pixel_format;
    return format == V4L2_PIX_FMT_MJPEG || format == V4L2_PIX_FMT_JPEG;
  }

  // A wait that ends later than it should means that we were stalled, and buffers may have filled at any time
  // during it. Short waits keep an unnoticed stall short.
  bool await_buffer() {
    if (wait_for(device_->descriptor(), POLLIN, kLongAgo)) return true;
    const Duration wait = stamped_ ? kWaitMax : kLookEvery;
    for (const Instant until = system_now() + kWaitMax; (empty_at_ = system_now()) < until;) {
      if (!wait_for(device_->descriptor(), POLLIN, empty_at_ + wait)) continue;
      if (const Instant now = system_now(); now - empty_at_ <= wait + 1ms) empty_at_ = now;
      return true;
    }
    return false;
  }

  Result<Reading> silence() const {
    if (system_now() - heard_ < kSilenceMax) return Reading{};
    return fail("the driver has given no picture for {} s", to_seconds(kSilenceMax));
  }

  Result<media::Count> read_count(const V4l2Buffer& buffer, Instant stamp) {
    const std::vector<size_t>& places = settings_.sensor.count_bytes;
    if (places.empty() || buffer.damaged) return media::Count::kNone;
    if (nal_ || is_jpeg())
      return fail("sensor_count_bytes needs uncompressed pictures, and this mode compresses");
    const ByteView bytes = buffer.memory[0].bytes;
    uint32_t count = 0;
    for (const size_t at : places) {
      if (at >= bytes.size())
        return fail("sensor_count_bytes names byte {}, and a buffer has only {}", at, bytes.size());
      count = count << 8 | bytes[at];
    }
    const media::Count verdict = counter_.judge(count, 8 * static_cast<int>(places.size()), stamp);
    uncounted_since_ = verdict == media::Count::kOld ? std::min(uncounted_since_, heard_) : kNever;
    return verdict;
  }

  Result<std::optional<media::TimedPicture>> convert(const V4l2Buffer& buffer, Instant stamp) {
    const Instant capture = stamp - settings_.timing.delay_min;
    if (nal_ && (buffer.damaged || buffer.sequence > sequence_ + 1)) nal_->note_loss();
    sequence_ = buffer.sequence;
    if (buffer.damaged) return fail("withheld a picture that the driver flagged as damaged");
    if (nal_) return decode_units(buffer.memory[0].bytes, capture);
    const auto timed = [capture](const media::Picture* picture) {
      return std::optional<media::TimedPicture>({picture, capture});
    };
    if (is_jpeg()) return jpeg_.decode(buffer.memory[0].bytes).map(timed);
    Result<media::RawPicture> raw = lay_out(device_->mode(), buffer.memory, scratch_);
    if (!raw) return fail(raw.error());
    raw->signal = device_->signal();
    if (raw->planes[0].samples == scratch_.data())
      raw->signal = {raw->signal.pixel_aspect};  // we made it from RGB
    return fitter_.fit(*raw).map(timed);
  }

  Result<std::optional<media::TimedPicture>> decode_units(ByteView frame, Instant capture) {
    const Duration span = capture - std::exchange(capture_last_, capture);
    const media::FrameTime time{capture, spacing_.skipped_in(span)};
    if (span < kSilenceMax) spacing_.add(span);
    const std::vector<ByteView> units = media::h264::split_units(frame);
    Result<> outcome;
    for (const ByteView& unit : units)
      if (Result<> pushed = nal_->push(unit, &unit == &units.back(), [time](bool) { return time; }); !pushed)
        outcome = std::move(pushed);
    return outcome.map([this] { return nal_->take(); });
  }

  std::unique_ptr<V4l2Device> device_;
  CameraSettings settings_;
  media::PictureFitter fitter_;
  media::JpegDecoder jpeg_;
  std::optional<media::NalDecoder> nal_;  // it must be given every frame
  media::SensorCounter counter_;
  Instant uncounted_since_ = kNever;
  Bytes scratch_;
  uint32_t sequence_ = 0;
  media::FrameSpacing spacing_;
  Instant capture_last_ = kLongAgo;
  bool waited_ = false;   // for the last buffer, inside the driver
  bool stamped_ = false;  // the last buffer was
  Instant empty_at_ = system_now();
  Instant heard_ = system_now() + kStartAllowance;
};

}  // namespace

Result<std::unique_ptr<LiveCamera>> open_v4l2_camera(const std::string& path,
                                                     const CameraSettings& settings) {
  Result<std::unique_ptr<V4l2Device>> device = V4l2Device::open(path, settings.format);
  if (!device) return fail(device.error());
  return std::make_unique<V4l2Camera>(std::move(*device), settings);
}

}  // namespace sidelink::node
