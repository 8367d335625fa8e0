#include "media/picture/long_memory.h"

#include <algorithm>
#include <climits>
#include <cmath>
#include <numeric>
#include <utility>

namespace sidelink::media {
namespace {

constexpr int kSameBandsMin = 11;     // of 16
constexpr double kNearerShare = 0.7;  // at 0.75 a full memory matches live pictures by chance
constexpr double kFollowingShare = 1.1;
constexpr double kInStepShare = 0.85;
constexpr size_t kRunMin = 4;
constexpr size_t kFollowingMax = 4;
constexpr double kGlanceSlack = 1.25;
constexpr double kEchoWithin = 1.5;  // times the distance from recent pictures
constexpr size_t kEchoedMax = 96;

// Finds what is new in an outline, beyond those that it has been given.
class Novelty {
 public:
  using Direction = std::array<float, std::tuple_size_v<Edges::Outline>>;  // of length one at most

  static float dot(const Direction& one, const Direction& other) {
    return std::transform_reduce(one.begin(), one.end(), other.begin(), 0.0F);
  }

  void add(const Edges::Outline& outline) { known_.push_back(of(outline)); }

  Direction of(const Edges::Outline& outline) const {
    Direction rest{};
    std::ranges::transform(outline, rest.begin(), [](uint8_t sum) { return static_cast<float>(sum - 128); });
    for (const Direction& known : known_) {
      const float share = dot(rest, known);
      for (size_t i = 0; i < rest.size(); ++i) rest[i] -= share * known[i];
    }
    const float length = std::sqrt(std::max(dot(rest, rest), 1.0F));
    for (float& each : rest) each /= length;
    return rest;
  }

 private:
  std::vector<Direction> known_;
};

uint8_t change(uint8_t one, uint8_t other) { return std::max(one, other) - std::min(one, other); }

// Print, or a wiper, changes a few bands by much. So no change counts for more than this, which seven in ten
// stay within.
uint8_t usual_change(const Edges::Outline& one, const Edges::Outline& other) {
  Edges::Outline changes{};
  std::ranges::transform(one, other, changes.begin(), change);
  const size_t usual = changes.size() * 7 / 10;
  std::ranges::nth_element(changes, changes.begin() + usual);
  return changes[usual];
}

template <size_t Size>
int distance(const Edges::Outline& one, const std::array<uint8_t, Size>& other, uint8_t change_max) {
  uint16_t sum = 0;
#pragma GCC unroll 1  // or it is not vectorised
  for (size_t i = 0; i < Size; ++i) sum += std::min(change(one[i], other[i]), change_max);
  return sum;
}

}  // namespace

// Growing would stall a picture.
LongMemory::LongMemory() {
  hashes_.reserve(kSketchesMax);
  noises_.reserve(kSketchesMax);
  glances_.reserve(kSketchesMax);
  outlines_.reserve(kSketchesMax);
}

void LongMemory::add(const Sketch& sketch) {
  const auto slot = [this](auto& ring) -> auto& {
    return added_ < kSketchesMax ? ring.emplace_back() : ring[added_ % kSketchesMax];
  };
  slot(hashes_) = sketch.hash;
  slot(noises_) = sketch.noise;
  std::copy_n(sketch.outline.begin(), sizeof(Glance), slot(glances_).begin());
  slot(outlines_) = sketch.outline;
  ++added_;
}

bool LongMemory::has_bytes_of(const Sketch& sketch) const {
  return std::ranges::find(hashes_, sketch.hash) != hashes_.end();
}

bool LongMemory::has_noise_of(const Sketch& sketch) const {
  return std::ranges::any_of(noises_, [&](const Sketch::Noise& old) {
    uint16_t same = 0;
#pragma GCC unroll 1
    for (size_t i = 0; i < std::tuple_size_v<Sketch::Noise>; ++i) same += old[i] == sketch.noise[i] ? 1 : 0;
    return same >= kSameBandsMin;
  });
}

// Whether the sketches up to `last` suit the run clearly better in their own order than backward. Scenes that
// are merely alike suit it either way, and over several pictures an encoder's errors even out.
bool LongMemory::in_step(std::span<const Edges::Outline> run, size_t last, uint8_t change_max) const {
  run = run.first(std::min(run.size(), last + 1 + hashes_.size() - added_));
  if (run.size() < kRunMin) return false;
  change_max = static_cast<uint8_t>(std::min(2 * change_max, 255));  // print weighs the same either way
  int forward = 0, backward = 0;
  for (size_t back = 0; back < run.size(); ++back) {
    const Edges::Outline& old = outlines_[(last - back) % kSketchesMax];
    forward += distance(run[back], old, change_max);
    backward += distance(run[run.size() - 1 - back], old, change_max);
  }
  return forward < kInStepShare * backward;
}

bool LongMemory::has_nearer(std::span<const Edges::Outline> run, std::span<const Edges::Outline> recent,
                            size_t count) {
  const Edges::Outline& now = run.front();
  const uint8_t change_max = usual_change(now, recent.front());
  int moved = INT_MAX;
  for (const Edges::Outline& each : recent) moved = std::min(moved, distance(now, each, change_max));
  const std::optional<size_t> last = std::exchange(found_, std::nullopt);
  const auto search = [&](size_t first, size_t end, double share, double sure) {
    auto least = static_cast<int>(share * moved);
    const auto glance_max = static_cast<int>(kGlanceSlack * least * sizeof(Glance) / sizeof now);
    for (size_t n = std::max(first, added_ - hashes_.size()); n < std::min(end, count); ++n) {
      if (distance(now, glances_[n % kSketchesMax], change_max) >= glance_max) continue;
      const int apart = distance(now, outlines_[n % kSketchesMax], change_max);
      if (apart < least) found_ = n;
      least = std::min(least, apart);
    }
    if (found_ && least >= sure * moved && !in_step(run, *found_, change_max)) found_.reset();
    return found_.has_value();
  };
  return search(0, count, 1, kNearerShare) ||
         (last && search(*last, *last + kFollowingMax, kFollowingShare, kFollowingShare));
}

// The slots of between one and two times kEchoedMax of them, if there are so many.
std::vector<size_t> LongMemory::nearest_to(const Edges::Outline& outline, int distance_max,
                                           size_t count) const {
  std::vector<std::pair<int, size_t>> nearest;
  const auto glance_max = [&] { return kGlanceSlack * distance_max * sizeof(Glance) / sizeof outline; };
  for (size_t n = added_ - hashes_.size(); n < count; ++n) {
    const size_t slot = n % kSketchesMax;
    if (distance(outline, glances_[slot], UINT8_MAX) >= glance_max()) continue;
    const int apart = distance(outline, outlines_[slot], UINT8_MAX);
    if (apart < distance_max) nearest.emplace_back(apart, slot);
    if (nearest.size() < 2 * kEchoedMax) continue;
    std::ranges::nth_element(nearest, nearest.begin() + kEchoedMax);
    distance_max = nearest[kEchoedMax].first;
    nearest.resize(kEchoedMax);
  }
  std::vector<size_t> slots(nearest.size());
  std::ranges::transform(nearest, slots.begin(), &std::pair<int, size_t>::second);
  return slots;
}

double LongMemory::echo(std::span<const Edges::Outline> run, std::span<const Edges::Outline> recent,
                        size_t count) const {
  if (run.size() < kRunMin) return 0;
  int moved = INT_MAX;
  for (const Edges::Outline& each : recent) moved = std::min(moved, distance(run.front(), each, UINT8_MAX));
  Novelty novelty;
  for (const Edges::Outline& each : run.subspan(1, kRunMin - 1)) novelty.add(each);
  const Novelty::Direction own = novelty.of(run.front());
  float most = 0;
  for (const size_t slot : nearest_to(run.front(), static_cast<int>(kEchoWithin * moved), count))
    most = std::max(most, Novelty::dot(own, novelty.of(outlines_[slot])));
  return most;
}

}  // namespace sidelink::media
