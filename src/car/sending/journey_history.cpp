#include "car/sending/journey_history.h"

#include <cmath>

namespace sidelink::car {
namespace {

constexpr size_t kSamplesMax = 64;
constexpr size_t kAnswersKept = 8;

// Journeys that are this close in time may have met the same delay, so together they count as one.
constexpr Duration kAlike = 4 * kFrameDeadline;

// Beyond this age a sample's weight falls as a power of it, so that no one scale is assumed for how long a
// delay holds. The oldest together weigh about as much as one of the last frame or two.
constexpr Duration kFresh = 30ms;
constexpr double kAgePower = 1.5;
constexpr double kWeightMin = 0.25 / kSamplesMax;

// At first the guess weighs this much, and half as much after so many samples.
constexpr double kGuessWeight = 0.15;
constexpr double kGuessSamples = 8;

// The spread around each measured journey is the guess's deviation divided by this.
constexpr int kSharper = 6;

// Repairs stop after this many samples in a row were too slow, unless that could still be a spike. The first
// quick answer starts them again.
constexpr int kLateRunMax = 4;
constexpr Duration kSpikeMax = 700ms;
static_assert(kLateRunMax <= 5 && kSpikeMax + kAlike < 1s, "the promise is five late frames, or a second");

double weight_at(Duration age) { return std::pow(1 + to_ms(age) / to_ms(kFresh), -kAgePower) + kWeightMin; }

}  // namespace

void JourneyHistory::note_sent(bool repair, uint32_t number, wire::Stamp sent, Instant now) {
  const Sent added{repair, static_cast<uint16_t>(number), sent, now};
  // The receiver tells only of a frame's first repair.
  if (!under_way_.empty() && under_way_.back().repair == repair && under_way_.back().number == added.number)
    return;
  // A relay may pass a probe on twice, and the first answer's arrival would make the second seem quick.
  if (!repair) {
    if (std::ranges::count(answered_, number) > 0) return;
    if (answered_.size() == kAnswersKept) answered_.pop_front();
    answered_.push_back(number);
  }
  if (under_way_.size() == kSamplesMax) under_way_.pop_front();
  under_way_.push_back(added);
}

void JourneyHistory::observe(const wire::Feedback::Delivered& newest, wire::Stamp told) {
  spacing_ = newest.spacing;
  const auto found = std::ranges::find_if(under_way_, [&](const Sent& each) {
    return each.repair == newest.repair && each.number == newest.number && newest.arrived - each.sent > 0us;
  });
  if (found != under_way_.end()) {
    add(found->at, newest.arrived - found->sent - (found->repair ? spacing_ : 0us));
    // The receiver reports only the newest arrival, so the earlier journeys are dropped unmeasured.
    under_way_.erase(under_way_.begin(), found + 1);
  }
  // A relay drops what would be late, so what has not come by now counts as late.
  for (; !under_way_.empty() && told - under_way_.front().sent > kFrameDeadline; under_way_.pop_front())
    add(under_way_.front().at, 2 * kFrameDeadline);
}

void JourneyHistory::add(Instant at, Duration took) {
  // A run of repairs sees the same delay again and again.
  const double weight = samples_.empty() ? 1 : std::min(1.0, to_ms(at - samples_.back().at) / to_ms(kAlike));
  if (samples_.size() == kSamplesMax) samples_.pop_front();
  samples_.push_back({at, took, weight});
}

bool JourneyHistory::hopeless(Instant now) const {
  const auto quick = std::find_if(samples_.rbegin(), samples_.rend(),
                                  [&](const Sample& each) { return each.took < left_max_; });
  const auto slow = quick - samples_.rbegin();
  // After a slow one, those still under way are likely to be slow too.
  return slow > 0 && slow + std::ranges::count(under_way_, true, &Sent::repair) >= kLateRunMax &&
         (quick == samples_.rend() || now - quick->at > kSpikeMax);
}

double JourneyHistory::chance(Duration left, size_t packets, const Journey& guess, Instant now) {
  left_max_ = std::max(left_max_, left);
  if (hopeless(now)) return 0;
  left -= static_cast<int64_t>(packets) * spacing_;
  double weights = kGuessWeight / (1 + static_cast<double>(samples_.size()) / kGuessSamples);
  double in_time = weights * chance_in_time(guess, left);
  for (const Sample& sample : samples_) {
    const double weight = sample.weight * weight_at(now - sample.at);
    weights += weight;
    in_time += weight * chance_in_time({sample.took, guess.deviation / kSharper}, left);
  }
  return in_time / weights;
}

}  // namespace sidelink::car
