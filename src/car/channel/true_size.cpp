#include "car/channel/true_size.h"

namespace sidelink::car {
namespace {

// A frame may be larger than was asked by this share, which says nothing of what it needs.
constexpr double kExcessBorne = 0.1;

// In frames. What a new stream assumes at first counts only as a few.
constexpr int kMemory = 32;
constexpr int kMemoryAtFirst = 4;
constexpr int kOpeningKeysMax = 6;  // more show that its receivers need them

// A frame that was as small as was asked might have been smaller still, so it counts for this share.
constexpr double kHopefulShare = 0.9;

// Such a frame of a halved stream might fit one packet at the full rate. That is tried only every few
// seconds, because each change of rate upsets the neighbours' turns.
constexpr double kTrustIfHalved = 0.4;

// A reference that is two pictures old makes a frame this much larger.
constexpr double kGrowthIfHalved = 1.4;

// A halved stream's frames take this share of a key frame less one packet. That is more than on a clean link,
// since large frames are often lost, and the next then has an older reference.
constexpr double kKeyShare = 0.8;
constexpr int kGuessLasts = 20;  // frames

bool is_oversized(const TrueSize::Frame& frame) {
  return frame.bytes > (1 + kExcessBorne) * frame.asked_bytes;
}

}  // namespace

void TrueSize::note(const Frame& frame) {
  if (!frame.begun) frames_ = opening_keys_ = 0;
  // What the last stream learnt may be of its troubles, and no frame could put that right during a wait.
  if (!frame.begun && frame.keeps_true) *this = TrueSize(airtime_);
  // Another encoder's key frames say nothing of the rest.
  if (frame.keeps_true && frame.key && frames_ == 0 && opening_keys_ < kOpeningKeysMax) {
    ++opening_keys_;
    const double bytes = std::min(kKeyShare * (frame.bytes - kPacketVideoBytes), 2.0 * kSmallestFrameBytes);
    guess_ = is_oversized(frame) ? airtime_.of_frame(bytes) / 2 : 0us;
  } else if (frame.begun) {
    guess_ -= guess_ / kGuessLasts;
    learn(frame);
  }
}

// At the full frame rate.
double TrueSize::least_shown_by(const Frame& frame) const {
  // Another encoder that mostly obeys would do so at any size, and its key frames would shrink with the rest.
  if (!frame.keeps_true && oversized_ < 0.5) return frame.bytes * frame.least_bytes / frame.asked_bytes;
  if (is_oversized(frame)) return frame.bytes / (frame.halved ? kGrowthIfHalved : 1);
  if (frame.halved) return frame.least_bytes;
  if (frame.asked_bytes <= frame.least_bytes) return frame.bytes;
  return kHopefulShare * std::min(frame.bytes, bytes_);
}

void TrueSize::learn(const Frame& frame) {
  // One that obeys a generous request has shown nothing, and the first that do not must count the more.
  const bool telling = is_oversized(frame) || frame.asked_bytes <= kSmallestFrameBytes;
  frames_ = telling ? std::min(frames_ + 1, kMemory - kMemoryAtFirst) : 1;
  const double trust = frame.halved && !is_oversized(frame) ? kTrustIfHalved : 1;
  const double weight = trust / (frame.keeps_true ? kMemoryAtFirst + frames_ : kMemory);
  const auto follow = [&](Duration& mean, double bytes, double least_bytes) {
    mean = std::max(mean, airtime_.of_frame(least_bytes));
    mean += from_ms(weight * to_ms(airtime_.of_frame(bytes) - mean));
  };
  oversized_ = std::lerp(oversized_, is_oversized(frame) ? 1.0 : 0.0, 1.0 / kMemory);
  bytes_ = std::max(bytes_, frame.least_bytes);
  const double seen = least_shown_by(frame);
  bytes_ = std::lerp(bytes_, seen, weight);
  follow(each_, seen, frame.least_bytes);
  // Half as many frames must still make the least rate.
  follow(each_halved_, std::max(kGrowthIfHalved * seen, 2 * frame.least_bytes), 2 * frame.least_bytes);
}

}  // namespace sidelink::car
