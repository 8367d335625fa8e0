#include "lab/world/camera.h"

#include <cmath>

namespace sidelink::lab {
namespace {

// A camera keeps a few pictures for a process that is held up, and overwrites older ones.
constexpr Duration kBuffered = 100ms;

// The share of the time between two pictures after which the first is appraised.
constexpr double kAppraisedAfter = 0.9;

}  // namespace

Result<std::unique_ptr<Camera>> Camera::open(const CarContext& context, node::CarProcess& car,
                                             const RadioPort& radio, RunTime from) {
  // Numbers from before a restart are not used again, so an old frame cannot pass for a new one.
  const auto first = static_cast<FrameNumber>(to_seconds(std::max(context.host.now(), 0us))) *
                     static_cast<FrameNumber>(context.video.fps + 1) * 2;
  const RunTime began = context.host.now();
  Result<std::unique_ptr<Footage>> footage =
      context.video.file.empty() ? generate_footage(context, first) : open_clip(context, first);
  if (!footage) return fail(footage.error());
  std::unique_ptr<Camera> camera(new Camera(context, car, radio, std::move(*footage)));
  // A camera takes no pictures while it is being opened, which for a clip is a tenth of a second.
  camera->skip_to(from + (context.video.file.empty() ? 0us : context.host.now() - began));
  return camera;
}

RunTime Camera::next_capture() const {
  const Span& span = context_.plan.sessions[session_].span;
  const RunTime time = span.from + shift_ + from_seconds(static_cast<double>(tick_) / context_.video.fps);
  return time < span.until ? time : kEndOfTime;
}

RunTime Camera::next_picture() const {
  const RunTime time = next_capture();
  return time == kEndOfTime ? time : time + from_ms(context_.video.capture_ms) - context_.readout();
}

void Camera::skip_to(RunTime time) {
  const auto& sessions = context_.plan.sessions;
  while (session_ < sessions.size() && sessions[session_].span.until <= time) ++session_;
  while (session_ < sessions.size() && next_capture() < time) ++tick_;
}

RunTime Camera::next_wakeup() const {
  if (session_ == context_.plan.sessions.size()) return kEndOfTime;
  const RunTime next =
      std::min({next_picture(), record_at_, charged_.empty() ? kEndOfTime : charged_.front().ready});
  return next != kEndOfTime ? next : context_.plan.sessions[session_].span.until;
}

Result<> Camera::step(RunTime now) {
  if (!charged_.empty() && charged_.front().ready <= now) return send_charged();
  if (record_at_ <= now) return record_sent();
  if (next_picture() <= now) return capture(now);
  if (std::exchange(streaming_, false)) car_.change().stop_streaming(car_.now());
  ++session_;
  tick_ = 0;
  shift_ = 0us;
  return {};
}

Result<> Camera::capture(RunTime now) {
  const RunTime time = next_capture();
  const RunTime in_memory = next_picture();
  ++tick_;
  if (streaming_ && context_.video.triggered) shift_ += car_.change().channel(car_.now()).capture_shift;
  if (in_memory < now - kBuffered) return {};
  if (!std::exchange(streaming_, true)) {
    const SourceInfo info = footage_->info();
    car_.change().start_streaming(info);
    context_.recorder.add(record::SourceStarted{recorded(time), context_.plan.id,
                                                static_cast<uint64_t>(info.floor_bytes_per_s), info.chained});
  }
  const Instant instant = context_.plan.clock.read(time);
  const ReferenceState wanted = car_.references(instant);
  const bool narrows = context_.video.adapts() && (context_.video.built_in || !context_.video.file.empty());
  const Duration allowed = media::EncodingPace::time_allowed(now - time, car_.core().radio_wait(),
                                                             from_seconds(1 / context_.video.fps));
  const double area_max = narrows ? pace_.area_max(allowed) : 1;
  return encode({time, instant, wanted, area_max}, in_memory);
}

Result<> Camera::encode(const Footage::Order& order, RunTime in_memory) {
  const CarId car = context_.plan.id;
  const RunTime began = context_.host.now();
  const Duration radio_queue = radio_.queue_time();
  const size_t first = charged_.size();
  record::Captured frame{recorded(order.time), car};
  Coverage coverage;
  Duration charge{};
  RunTime ready = in_memory;
  Result<> sent;
  bool finished = false;
  const Result<> encoded = footage_->encode(order, [&](SourceFrame piece, double work, double rows) {
    frame.number = piece.number;
    frame.reference = piece.reference;
    frame.bytes += static_cast<uint32_t>(piece.bytes.size());
    coverage = piece.coverage;
    finished = !piece.more;
    const Duration time = from_ms(work * context_.video.encode_ms);
    charge += time;
    ready = std::max(ready, in_memory + from_ms(rows * to_ms(context_.readout()))) + time;
    if (context_.charges_codec()) {
      charged_.push_back({ready, std::move(piece)});
    } else if (sent) {
      sent = car_.send_frame(piece);
    }
  });
  if (!encoded || !sent) return encoded ? sent : encoded;
  if (frame.bytes == 0) {
    context_.recorder.add(record::Skipped{frame.at, car, order.receivers.skip_wanted});
    return {};
  }
  if (finished)
    pace_.learn(coverage.share(), context_.charges_codec() ? charge : context_.host.now() - began);

  if (const ReferenceState& wanted = order.receivers; wanted.bytes_wanted != 0)
    context_.recorder.add(record::SizeAsked{
        frame.at, car, frame.number, static_cast<uint32_t>(wanted.bytes_wanted), wanted.small, radio_queue});
  if (!coverage.whole()) {
    const auto view = static_cast<uint32_t>(std::lround(coverage.share() * record::Narrowed::kWhole));
    context_.recorder.add(record::Narrowed{frame.at, car, frame.number, view, coverage.cause});
  }
  // A frame that was left unfinished has no pixels, so no hash can match its own.
  if (context_.charges_codec()) {
    return (finished ? footage_->appraise() : Result<uint64_t>(0)).map([&](uint64_t hash) {
      frame.hash = hash;
      charged_[first].frame = frame;
    });
  }
  if (!finished) {
    context_.recorder.add(frame);
    return {};
  }
  unrecorded_ = frame;
  // A car that may be killed holds its video back until the frame is on record.
  const bool mortal = static_cast<bool>(context_.options.store_entries);
  record_at_ = in_memory + from_seconds(mortal ? 0 : kAppraisedAfter / context_.video.fps);
  return {};
}

Result<> Camera::send_charged() {
  const Charged charged = std::move(charged_.front());
  charged_.pop_front();
  if (charged.frame) context_.recorder.add(*charged.frame);
  return car_.send_frame(charged.piece);
}

Result<> Camera::record_sent() {
  record_at_ = kEndOfTime;
  return footage_->appraise().map([&](uint64_t hash) {
    unrecorded_.hash = hash;
    context_.recorder.add(unrecorded_);
  });
}

}  // namespace sidelink::lab
