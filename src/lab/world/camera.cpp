#include "lab/world/camera.h"

#include "media/codec/encoded_source.h"
#include "media/sources/frame_generator.h"

namespace sidelink::lab {
namespace {

// A camera keeps a few pictures for a process that is held up, and overwrites older ones.
constexpr Duration kBuffered = 100ms;

Result<std::unique_ptr<media::FrameSource>> open_source(const CarContext& context, media::Picture& original) {
  const VideoSpec& video = context.video;
  // Numbers from before a restart are not used again, so an old frame cannot pass for a new one.
  const auto first = static_cast<FrameNumber>(to_seconds(std::max(context.host.now(), 0us))) *
                     static_cast<FrameNumber>(video.fps + 1) * 2;
  if (!video.file.empty()) {
    const media::PictureSize size{static_cast<int>(video.width), static_cast<int>(video.height)};
    return media::open_encoded(video.file, {.format = {size, video.fps}, .bitrate_mbps = video.bitrate_mbps},
                               first, &original);
  }
  media::GeneratorSettings settings{video.bitrate_mbps,   video.fps,
                                    video.size_spread,    video.keyframe_every,
                                    video.keyframe_ratio, video.keyframe_on_request};
  settings.built_in = video.built_in;
  if (video.built_in) settings.floor_share = media::EncoderSettings{}.floor_share;
  return std::make_unique<media::FrameGenerator>(settings, context.scenario.seed, context.plan.id, first);
}

}  // namespace

Result<std::unique_ptr<Camera>> Camera::open(const CarContext& context, node::CarProcess& car,
                                             const RadioPort& radio, RunTime from) {
  std::unique_ptr<Camera> camera(new Camera(context, car, radio));
  auto source = open_source(context, camera->original_);
  if (!source) return fail(source.error());
  camera->source_ = std::move(*source);
  camera->skip_to(from);
  return camera;
}

Camera::Camera(const CarContext& context, node::CarProcess& car, const RadioPort& radio)
    : context_(context), car_(car), radio_(radio) {
  if (!context.video.file.empty()) decoder_.emplace();
}

RunTime Camera::next_capture() const {
  const Span& span = context_.plan.sessions[session_].span;
  const RunTime time = span.from + from_seconds(static_cast<double>(tick_) / context_.video.fps);
  return time < span.until ? time : kEndOfTime;
}

RunTime Camera::next_picture() const {
  const RunTime time = next_capture();
  return time == kEndOfTime ? time : time + from_ms(context_.video.capture_ms);
}

void Camera::skip_to(RunTime time) {
  const auto& sessions = context_.plan.sessions;
  while (session_ < sessions.size() && sessions[session_].span.until <= time) ++session_;
  while (session_ < sessions.size() && next_capture() < time) ++tick_;
}

RunTime Camera::next_wakeup() const {
  if (session_ == context_.plan.sessions.size()) return kEndOfTime;
  if (!encoded_.empty()) return std::min(next_picture(), encoded_.front().ready);
  return next_picture() != kEndOfTime ? next_picture() : context_.plan.sessions[session_].span.until;
}

Result<> Camera::step(RunTime now) {
  if (!encoded_.empty() && encoded_.front().ready <= now) {
    Encoded& oldest = encoded_.front();
    if (!std::exchange(oldest.sent, true)) return car_.send_frame(oldest.frame);
    Result<> recorded = record(oldest);
    encoded_.pop_front();
    return recorded;
  }
  if (next_picture() <= now) return capture(now);
  if (std::exchange(streaming_, false)) car_.change().stop_streaming(car_.now());
  ++session_;
  tick_ = 0;
  return {};
}

Result<> Camera::capture(RunTime now) {
  const RunTime time = next_capture();
  const RunTime in_memory = next_picture();
  ++tick_;
  if (in_memory < now - kBuffered) return {};
  if (!std::exchange(streaming_, true)) {
    const SourceInfo info = source_->info();
    car_.change().start_streaming(info);
    context_.recorder.add(record::SourceStarted{recorded(time), context_.plan.id,
                                                static_cast<uint64_t>(info.floor_bytes_per_s), info.chained});
  }
  const Instant instant = context_.plan.clock.read(time);
  const ReferenceState wanted = car_.references(instant);
  Result<SourceFrame> frame = source_->next(instant, wanted);
  if (!frame) return fail(frame.error());
  if (wanted.bytes_wanted != 0)
    context_.recorder.add(record::SizeAsked{recorded(time), context_.plan.id, frame->number,
                                            static_cast<uint32_t>(wanted.bytes_wanted), wanted.small,
                                            radio_.queue_time()});
  const Duration charge = context_.charges_codec() ? from_ms(context_.video.encode_ms) : 0us;
  encoded_.push_back({time, in_memory + charge, std::move(*frame), std::exchange(original_, {})});
  return {};
}

Result<> Camera::record(const Encoded& encoded) {
  const SourceFrame& frame = encoded.frame;
  ByteView content = frame.bytes;
  if (decoder_) {
    const Result<const media::Picture*> picture = decoder_->decode(frame.bytes);
    if (!picture) return fail(picture.error());
    content = (*picture)->bytes();
    context_.recorder.add(scorer_.score({recorded(encoded.capture), context_.plan.id, frame.number},
                                        encoded.original, **picture));
    if (context_.options.on_picture)
      context_.options.on_picture(context_.plan.id, context_.plan.id, frame.number, **picture, false);
  }
  context_.recorder.add(record::Captured{recorded(encoded.capture), context_.plan.id, frame.number,
                                         frame.reference, static_cast<uint32_t>(frame.bytes.size()),
                                         content_hash(content)});
  return {};
}

}  // namespace sidelink::lab
