#include "media/sources/frame_generator.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "base/random.h"
#include "media/sources/true_sizes.h"

namespace sidelink::media {
namespace {

// Small enough to stay in a core's cache, whatever the number of cars.
constexpr size_t kNoiseBytes = 24 * 1024;
constexpr size_t kNoiseStarts = 4096;

// Well under a packet, so that one packet in the place of any other changes the frame's hash.
constexpr size_t kStampEvery = 256;

// A scene gets harder and easier by up to this share, over about this long.
constexpr double kSceneSwing = 0.4;
constexpr double kSceneLastsS = 1;

double either_way(uint64_t draw) { return static_cast<double>(draw >> 11) * 0x1p-52 - 1; }

ByteView noise() {
  static const auto bytes = [] {
    std::array<uint8_t, kNoiseBytes> drawn{};
    SeededEntropy(0).fill(drawn);
    return drawn;
  }();
  return bytes;
}

Bytes content(uint64_t draw, size_t size) {
  const ByteView run = noise().subspan(draw % kNoiseStarts);
  Bytes bytes;
  bytes.reserve(size);
  while (bytes.size() < size)
    ByteWriter(bytes).put_bytes(run.first(std::min(run.size(), size - bytes.size())));
  for (size_t at = 0; at + sizeof draw <= size; at += kStampEvery) {
    const uint64_t stamp = draw + at;
    std::memcpy(&bytes[at], &stamp, sizeof stamp);
  }
  return bytes;
}

}  // namespace

FrameGenerator::FrameGenerator(const GeneratorSettings& settings, uint64_t seed, CarId car, FrameNumber first)
    : settings_(settings), identity_(mix(mix(seed) + raw(car))), number_(first) {}

SourceInfo FrameGenerator::info() const {
  // These bytes are no tiles, but the lab's screens do not decode them.
  return {.codec = settings_.built_in ? Codec::kTiles : Codec::kGenerated,
          .floor_bytes_per_s = settings_.floor_share * nominal_bytes_per_s(),
          .chained = settings_.keyframe_every > 1,
          .nominal_bytes_per_s = nominal_bytes_per_s()};
}

std::optional<FrameNumber> FrameGenerator::choose_reference(Instant capture,
                                                            const ReferenceState& receivers) {
  if (settings_.built_in) {
    const std::optional<FrameNumber> reference = planner_.choose(capture, receivers);
    planner_.sent(number_, reference, capture);
    std::erase_if(captures_, [&](const auto& each) { return !stays_kept(each.first, number_, reference); });
    captures_[number_] = capture;
    return reference;
  }
  if (capture - capture_last_ > kCaptureGapMax) place_in_group_ = 0;
  capture_last_ = capture;
  const bool requested =
      settings_.keyframe_on_request && receivers.key_wanted && capture - key_last_ >= kKeyRequestGap - 1ms;
  const bool key = place_in_group_ == 0 || requested;
  if (key) key_last_ = capture;
  if (++place_in_group_ >= settings_.keyframe_every) place_in_group_ = 0;
  return key ? std::nullopt : std::optional(number_ - 1);
}

Result<SourceFrame> FrameGenerator::next(Instant capture, const ReferenceState& receivers) {
  const std::optional<FrameNumber> reference = choose_reference(capture, receivers);
  const uint64_t draw = mix(identity_ + number_);
  const double size = size_of(mix(draw), !reference, receivers.bytes_wanted);
  const double least = receivers.bytes_wanted > 0 ? std::ceil(least_size(capture, reference)) : 1;
  const size_t bytes = std::clamp<size_t>(std::llround(std::max(size, least)), 1, kFrameBytesMax);
  return SourceFrame{number_++, reference, capture, content(draw, bytes)};
}

double FrameGenerator::size_of(uint64_t draw, bool key, size_t wanted) const {
  double size = nominal_bytes_per_s() / settings_.fps;
  if (wanted > 0) size = std::min(size, static_cast<double>(wanted));
  if (const double group = settings_.keyframe_every; group > 0)
    size *= group / (group - 1 + settings_.keyframe_ratio) * (key ? settings_.keyframe_ratio : 1);
  return wanted > 0 ? size : size * (1 + settings_.size_spread * either_way(draw));
}

// A thin stream is taken to have small pictures, so no frame needs more than the usual size.
double FrameGenerator::least_size(Instant capture, std::optional<FrameNumber> reference) const {
  const double usual = std::floor(nominal_bytes_per_s() / settings_.fps);
  if (!settings_.built_in) return std::min<double>(usual, kSmallestFrameBytes);
  const double scenes = number_ / settings_.fps / kSceneLastsS;
  const auto swing = [&](double scene) { return either_way(mix(mix(identity_) + std::llround(scene))); };
  const double scene = std::floor(scenes);
  const double detail =
      settings_.detail * (1 + kSceneSwing * std::lerp(swing(scene), swing(scene + 1), scenes - scene));
  const std::optional<Duration> age =
      reference ? std::optional(capture - captures_.at(*reference)) : std::nullopt;
  return std::min(usual, std::max(detail, 1.0) * true_frame_bytes(age));
}

}  // namespace sidelink::media
