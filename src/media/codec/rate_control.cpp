#include "media/codec/rate_control.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace sidelink::media {
namespace {

// A frame's size goes as a power of each of these.
constexpr double kKeyStepPower = -0.8;
constexpr double kInterStepPower = -1.0;
constexpr double kDistancePower = 0.2;
constexpr double kRefinementPower = 1.0;  // of the reference's step over this frame's

// Near the reference's own step, which is where a frame of about the right size is, the size changes faster.
constexpr double kNearStepPower = -3;
constexpr double kNearShareMax = 4;

// How much of a surprise is expected to last. Key frames are rare, so all of it is taken for those.
constexpr double kInterGain = 0.5;
// A picture that repeats the last costs next to nothing, and says nothing about the next.
constexpr double kSurpriseMin = -0.3;

// A key frame's slope is taken from two whose steps differ enough. A steeper one is believed at once, and a
// flatter one slowly, since it may be that of the ground below the cliff.
constexpr double kKeyMoveMin = 0.1;
constexpr double kKeyStepPowerMin = -4;
constexpr double kKeyFlattening = 0.1;

// VP8's step for the brightness coefficients, at every seventh quantiser (RFC 6386, section 14.1).
double log_step(int quantiser) {
  static const auto table = [] {
    constexpr std::array<double, 10> kSteps{4, 12, 22, 32, 39, 53, 76, 119, 177, 284};
    std::array<double, kQuantiserMax + 1> logs{};
    for (int i = 0; i <= kQuantiserMax; ++i)
      logs[i] = std::log(std::lerp(kSteps[i / 7], kSteps[(i + 6) / 7], i % 7 / 7.0));
    return logs;
  }();
  return table[quantiser];
}

template <typename LogBytes>
int nearest_quantiser(double bytes, LogBytes log_bytes) {
  const double wanted = std::log(bytes);
  int quantiser = 0;
  while (quantiser < kQuantiserMax && (log_bytes(quantiser) + log_bytes(quantiser + 1)) / 2 > wanted)
    ++quantiser;
  return quantiser;
}

}  // namespace

// The first guess is that of a busy road, so a first frame is more often too small than too large.
RateControl::RateControl(size_t pixels)
    : key_level_(std::log(0.5 * static_cast<double>(pixels))),
      inter_level_(std::log(0.3 * static_cast<double>(pixels))),
      key_power_(kKeyStepPower) {}

double RateControl::log_bytes(int quantiser, FrameBasis basis) const {
  const double step = log_step(quantiser);
  if (basis.distance == 0) return key_level_ + key_power_ * step;
  return inter_level_ + kInterStepPower * step + kDistancePower * std::log(basis.distance) +
         kRefinementPower * (log_step(basis.reference_quantiser) - step);
}

int RateControl::quantiser_for(double bytes, FrameBasis basis) const {
  return nearest_quantiser(bytes, [&](int quantiser) { return log_bytes(quantiser, basis); });
}

void RateControl::learn(int quantiser, FrameBasis basis, size_t bytes) {
  const double surprise = std::log(static_cast<double>(bytes)) - log_bytes(quantiser, basis);
  if (basis.distance != 0) {
    inter_level_ += kInterGain * std::max(surprise, kSurpriseMin);
    return;
  }
  const double step = log_step(quantiser);
  const double moved = step - log_step(key_quantiser_last_.value_or(quantiser));
  if (std::abs(moved) > kKeyMoveMin) {
    const double seen = std::clamp(key_power_ + surprise / moved, kKeyStepPowerMin, kKeyStepPower);
    key_power_ = std::min(seen, std::lerp(key_power_, seen, kKeyFlattening));
  }
  key_level_ = std::log(static_cast<double>(bytes)) - key_power_ * step;
  key_quantiser_last_ = quantiser;
}

int corrected_quantiser(int quantiser, FrameBasis basis, size_t bytes, double bytes_wanted) {
  const bool near = static_cast<double>(bytes) < kNearShareMax * bytes_wanted;
  const double power = basis.distance != 0 && near ? kNearStepPower : kKeyStepPower;
  const int corrected = nearest_quantiser(bytes_wanted, [&](int other) {
    return std::log(static_cast<double>(bytes)) + power * (log_step(other) - log_step(quantiser));
  });
  if (corrected != quantiser) return corrected;
  return std::clamp(quantiser + (static_cast<double>(bytes) > bytes_wanted ? 1 : -1), 0, kQuantiserMax);
}

}  // namespace sidelink::media
