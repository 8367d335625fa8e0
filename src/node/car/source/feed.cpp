#include "node/car/source/feed.h"

#include <spdlog/spdlog.h>

#include "node/car/health/channel_status.h"
#include "node/car/health/view_health.h"
#include "node/io/ask.h"

namespace sidelink::node {
namespace {

constexpr Duration kReviewEvery = 100ms;

}  // namespace

void SourceState::tell(const std::string& text, Instant now) {
  if (!text.empty() && logged.is_news(text, now)) spdlog::warn("streaming: {}", text);
  trouble = text;
}

void Feed::note_problem(std::string text, SenderTrouble trouble) {
  loop_.post([state = state_, problem = Diagnosis{trouble, std::move(text)}] {
    state->tell(problem.text, system_now());
    state->health.note_problem(problem, system_now());
  });
}

void Feed::warn_of_floor(std::string text) {
  if (!text.empty()) spdlog::warn("streaming: {}", text);
  loop_.post([state = state_, text = std::move(text)] { state->floor_warning = text; });
}

void Feed::note_disk_trouble(std::string text) {
  loop_.post([state = state_, text = std::move(text)] { state->disk_trouble = text; });
}

// Not for each batch of packets, which would wake the loop for nothing.
void Feed::set_counters(const PortCounters& counters) {
  if (system_now() - counted_at_ < kReviewEvery) return;
  counted_at_ = system_now();
  loop_.post([state = state_, counters] { state->counters = counters; });
}

std::optional<media::Horizon> Feed::horizon() const {
  return ask_at_once(loop_, [this] { return state_->horizon; });
}

StreamHandle::StreamHandle(EventLoop& loop, CarProcess& car, Feed& feed, const SourceInfo& source)
    : loop_(loop), car_(car), feed_(feed), chained_(source.chained) {
  ask(loop_, [&] {
    car_.change().start_streaming(source);
    review_.emplace(loop_, [this] {
      const Instant next = review();
      // Its offers go on, so that viewers know a dead camera from a car that is out of range.
      if (state_.health.is_dead() && state_.health.has_worked()) car_.change().skip_frame(car_.now());
      return next;
    });
  });
}

StreamHandle::~StreamHandle() {
  ask(loop_, [&] {
    review_.reset();
    car_.troubles().own = SenderTrouble::kNone;
    car_.change().stop_streaming(car_.now());
  });
}

void StreamHandle::declare(const SourceInfo& source) {
  ask(loop_, [&] {
    car_.change().stop_streaming(car_.now());
    car_.change().start_streaming(source);
  });
}

void StreamHandle::begin_frame() {
  encoding_since_ = system_now();
  objection_seen_ = std::exchange(objection_, {});
}

ReferenceState StreamHandle::references(Instant capture) {
  return ask_at_once(loop_, [&] {
    begin_frame();
    return car_.references(capture);
  });
}

std::optional<ReferenceState> StreamHandle::references_if_watched(Instant capture) {
  return ask_at_once(loop_, [&]() -> std::optional<ReferenceState> {
    begin_frame();
    if (car_.core().watched()) return car_.references(capture);
    car_.change().skip_frame(car_.now());
    state_.health.note_skipped(system_now());
    return std::nullopt;
  });
}

Result<> StreamHandle::send(Result<SourceFrame> frame) {
  if (!frame) return fail(frame.error());
  loop_.dispatch([this, frame = std::move(*frame), encoding = std::max(system_now() - encoding_since_, 0us)] {
    if (Result<> sent = send_on_loop(frame, encoding); !sent) objection_ = std::move(sent);
  });
  return std::exchange(objection_seen_, {});
}

void StreamHandle::withhold(Diagnosis cause) {
  feed_.note_problem(std::move(cause.text), cause.trouble);
  loop_.post([this] {
    review();
    car_.change().skip_frame(car_.now());
  });
}

bool StreamHandle::admit(media::Life life, std::string_view unproved) {
  if (life == media::Life::kLive) {
    freeze_judge_.note_movement();
    return true;
  }
  const bool dead = life == media::Life::kDead;
  const auto stands = [&] {
    if (life != media::Life::kUnknown) state_.health.note_repeats(system_now());
    return !freeze_judge_.frozen(car_.core().pose(), car_.now());
  };
  if (!dead && ask_at_once(loop_, stands)) return true;
  if (life == media::Life::kUnknown) {
    withhold(
        {SenderTrouble::kCamera, fmt::format("withheld a picture that cannot be proved live: {}", unproved)});
    return false;
  }
  withhold({SenderTrouble::kFrozenCamera,
            dead ? "the camera has frozen, and is withheld: it gives pictures that it gave before"
                 : "the camera has frozen, or its view is too dark or its bit rate too low to show "
                   "otherwise, and is withheld: the car moves, and its picture shows nothing new"});
  return false;
}

Result<> StreamHandle::send_on_loop(const SourceFrame& frame, Duration encoding) {
  const Instant now = system_now();
  return car_.send_frame(frame).map([&] {
    state_.health.note_frame(frame, encoding, now);
    if (!frame.more) state_.coverage = frame.coverage;
  });
}

Instant StreamHandle::review() {
  const Instant now = system_now();
  if (chained_) state_.health.note_key_wanted(car_.key_wanted(), now);
  Diagnosis diagnosis = state_.health.diagnose(now);
  below_floor_since_ = car_.core().below_floor() ? std::min(below_floor_since_, now) : kNever;
  if (diagnosis.text.empty() && now - below_floor_since_ > kExplainAfter)
    diagnosis.text =
        "the video is under floor_percent of bitrate_mbps, as in the dark, so it gets no repairs";
  car::Troubles& troubles = car_.troubles();
  troubles.own = diagnosis.trouble;
  // Nothing hides word of a camera that has frozen.
  if (troubles.own == SenderTrouble::kFrozenCamera) {
    state_.tell(diagnosis.text, now);
    return now + kReviewEvery;
  }
  const car::ChannelStatus channel = car_.core().channel(car_.now());
  if (car_.radio_too_slow() || channel.fit == car::RadioFit::kNoFrame) troubles.own = SenderTrouble::kRadio;
  for (const auto& [receiver, heard] : troubles.receivers)
    if (const ViewTrouble view = heard.current(now);
        diagnosis.trouble == SenderTrouble::kNone && view != ViewTrouble::kNone)
      diagnosis.text =
          fmt::format("car {} has shown {} for 2 s: {}", raw(receiver), how_much_shown(view), describe(view));
  if (diagnosis.text.empty() || channel.fit == car::RadioFit::kNoFrame) diagnosis.text = explain(channel.fit);
  if (std::string text = explain_channel(channel); !text.empty()) diagnosis.text = std::move(text);
  state_.tell(diagnosis.text, now);
  return now + kReviewEvery;
}

}  // namespace sidelink::node
