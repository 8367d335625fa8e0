#include "node/relay/recent_counts.h"

namespace sidelink::node {
namespace {

using relay::Counter;

constexpr Duration kSpan = 30s;

uint64_t silent_cars(const RecentCounts::Counts& counts) {
  return counts[Counter::kLastStreamsLost] + counts[Counter::kLastCarsLeft];
}

}  // namespace

void RecentCounts::note(Instant now, const Counts& counts) {
  if (!samples_.empty() && silent_cars(counts) > silent_cars(samples_.back().second)) {
    // Sessions that fall silent together end within a sample or two of each other.
    if (samples_.size() < 2 || silence_at_ < samples_[samples_.size() - 2].first)
      before_silence_ = samples_.back().second;
    silence_at_ = now;
  }
  samples_.emplace_back(now, counts);
  while (now - samples_.front().first > kSpan) samples_.pop_front();
}

Recent RecentCounts::at(Instant now, const Counts& counts) const {
  if (samples_.empty()) return {};
  const auto& [began, before] = samples_.front();
  Recent recent{.span_s = to_seconds(now - began)};
  for (size_t i = 0; i < static_cast<size_t>(Counter::kCount); ++i) {
    const auto counter = static_cast<Counter>(i);
    if (counts[counter] > before[counter])
      recent.growth[std::string(describe(counter).name)] = counts[counter] - before[counter];
  }
  if (silence_at_ == kLongAgo) return recent;
  const Counts& last = samples_.back().second;
  recent.silence_age_s = to_seconds(now - silence_at_);
  recent.streams_lost = last[Counter::kLastStreamsLost] - before_silence_[Counter::kLastStreamsLost];
  recent.cars_left = last[Counter::kLastCarsLeft] - before_silence_[Counter::kLastCarsLeft];
  return recent;
}

}  // namespace sidelink::node
