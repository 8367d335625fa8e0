#include "node/car/health/source_health.h"

#include <fmt/core.h>

#include <cctype>
#include <utility>

namespace sidelink::node {
namespace {

constexpr Duration kRepeatAfter = 30s;
constexpr Duration kKeyAnswered = 500ms;  // with no further wish

// A frame needs at least this long to reach a receiver and be shown.
constexpr Duration kCrossingMin = 5ms;

constexpr double kRateShareMin = 0.8;

// The share of a radio's rate that is left for video.
constexpr double kRadioShare = 0.7;

}  // namespace

bool RepeatFilter::is_news(std::string sentence, Instant now) {
  std::erase_if(sentence, [](unsigned char letter) { return std::isxdigit(letter) != 0; });
  std::erase_if(seen_, [now](const auto& entry) { return now - entry.second > kRepeatAfter; });
  return seen_.insert_or_assign(std::move(sentence), now).second;
}

void SourceHealth::note_problem(Diagnosis problem, Instant now) {
  problem_ = std::move(problem);
  problem_at_ = now;
}

void SourceHealth::note_skipped(Instant now) { add({now}); }

void SourceHealth::note_frame(const SourceFrame& frame, Duration encoding, Instant now) {
  auto& [number, bytes] = bytes_so_far_;
  bytes = frame.bytes.size() + (std::exchange(number, frame.number) == frame.number ? bytes : 0);
  if (frame.more) return;
  const size_t size = std::exchange(bytes, 0);
  add({now, now - frame.capture, encoding});
  if (frame.reference) return;
  key_ = samples_.back();
  key_bytes_ = size;
}

void SourceHealth::add(const Sample& sample) {
  // A source is given time to start, and its rate is judged from its first picture.
  if (samples_.empty()) began_ = sample.at;
  samples_.push_back(sample);
  has_worked_ = true;
}

void SourceHealth::note_key_wanted(bool wanted, Instant now) {
  if (now - key_wanted_at_ > kKeyAnswered) key_wanted_since_ = kNever;
  if (!wanted) return;
  key_wanted_at_ = now;
  key_wanted_since_ = std::min(key_wanted_since_, now);
}

Diagnosis SourceHealth::diagnose(Instant now) {
  Diagnosis diagnosis = diagnose_source(now);
  dead_ = samples_.empty() && now - began_ >= kExplainAfter &&
          (diagnosis.trouble == SenderTrouble::kCamera || diagnosis.trouble == SenderTrouble::kFrozenCamera);
  // Each frame bears the mark itself, so any other trouble goes first.
  if (!diagnosis.text.empty() || now - repeats_at_ > kCaptureGapMax) return diagnosis;
  return {
      SenderTrouble::kRepeatedPictures,
      "the camera repeats one picture or several, so they are marked as unverified: it has frozen, or too "
      "little moves in its view"};
}

Diagnosis SourceHealth::diagnose_source(Instant now) {
  while (!samples_.empty() && now - samples_.front().at > kExplainAfter) samples_.pop_front();
  if (now - problem_at_ <= kExplainAfter) {
    // Receivers need not hear of a problem that has passed.
    if (samples_.empty() || samples_.back().at < problem_at_) return problem_;
    return {samples_.back().age > kFrameDeadline ? SenderTrouble::kTooOld : SenderTrouble::kNone,
            problem_.text};
  }
  if (now - began_ < kExplainAfter) return {};
  if (samples_.empty()) return {SenderTrouble::kCamera, "the source has given no picture for 2 s"};
  const Diagnosis keys = diagnose_keys(now);
  return keys.text.empty() ? diagnose_frames() : keys;
}

Diagnosis SourceHealth::diagnose_frames() const {
  Duration age{};
  Duration encoding{};
  for (const Sample& sample : samples_) {
    age += sample.age;
    encoding += sample.encoding;
  }
  const double rate = static_cast<double>(samples_.size()) / to_seconds(kExplainAfter);
  const bool busy = encoding > kExplainAfter / 2;
  age /= std::ssize(samples_);
  encoding /= std::ssize(samples_);
  if (age > kFrameDeadline - kCrossingMin)
    return {SenderTrouble::kTooOld,
            fmt::format("frames are {:.0f} ms old when they leave, of which our encoder takes {:.0f}",
                        to_ms(age), to_ms(encoding))};
  if (rate >= kRateShareMin * settings_.fps) return {};
  return {SenderTrouble::kFrameRate,
          fmt::format(
              "only {:.0f} of {:.0f} frames a second: {}", rate, settings_.fps,
              busy ? fmt::format("encoding one takes {:.0f} ms, so lower width and height", to_ms(encoding))
                   : "the source gives no more, as in poor light or on a slow bus")};
}

Diagnosis SourceHealth::diagnose_keys(Instant now) const {
  if (now - key_wanted_since_ < kExplainAfter) return {};
  if (now - key_.at > kExplainAfter)
    return {SenderTrouble::kNoKeyFrames,
            "a receiver has waited 2 s for a key frame (IDR): have the encoder send one each second, without "
            "intra refresh, or set reencode = true"};
  const Duration airtime = from_seconds(8.0 * static_cast<double>(key_bytes_) / (settings_.radio_mbps * 1e6));
  if (key_.age + airtime / kRadioShare < kFrameDeadline) return {};
  return {
      SenderTrouble::kKeyFramesTooLarge,
      fmt::format("a key frame of {} kB leaves {:.0f} ms after capture and needs {:.0f} more at {} Mbps, so "
                  "receivers never get one: limit the encoder's buffer, or set reencode = true",
                  key_bytes_ / 1000, to_ms(key_.age), to_ms(airtime), settings_.radio_mbps)};
}

}  // namespace sidelink::node
