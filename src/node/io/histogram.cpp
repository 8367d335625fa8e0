#include "node/io/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>

namespace sidelink::node {

size_t Histogram::bucket_of(Duration span) {
  const auto value = static_cast<uint64_t>(std::clamp<int64_t>(span.count(), 0, (1LL << kSpanBits) - 1));
  const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - kStepBits - 1);
  return (static_cast<size_t>(shift) << kStepBits) + (value >> shift);
}

Duration Histogram::top_of(size_t bucket) {
  const int shift = std::max(0, static_cast<int>(bucket >> kStepBits) - 1);
  const size_t leading = bucket - (static_cast<size_t>(shift) << kStepBits);
  return Duration{((leading + 1) << shift) - 1};
}

void Histogram::add(Duration span, uint64_t times) {
  buckets_[bucket_of(span)] += times;
  count_ += times;
  sum_ += span * static_cast<int64_t>(times);
}

Histogram& Histogram::operator+=(const Histogram& other) {
  std::ranges::transform(buckets_, other.buckets_, buckets_.begin(), std::plus());
  count_ += other.count_;
  sum_ += other.sum_;
  return *this;
}

Histogram Histogram::since(const Histogram& earlier) const {
  Histogram rest;
  std::ranges::transform(buckets_, earlier.buckets_, rest.buckets_.begin(), std::minus());
  rest.count_ = count_ - earlier.count_;
  rest.sum_ = sum_ - earlier.sum_;
  return rest;
}

Duration Histogram::quantile(double share) const {
  const auto rank = static_cast<uint64_t>(std::ceil(share * static_cast<double>(count_)));
  size_t bucket = 0;
  for (uint64_t seen = buckets_[0]; seen < rank && bucket + 1 < buckets_.size();) seen += buckets_[++bucket];
  return top_of(bucket);
}

uint64_t Histogram::count_up_to(Duration limit) const {
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < buckets_.size() && top_of(bucket) <= limit; ++bucket)
    seen += buckets_[bucket];
  return seen;
}

}  // namespace sidelink::node
