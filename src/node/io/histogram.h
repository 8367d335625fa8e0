// Counts spans in buckets about 6% wide, in constant space and time.
#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"

namespace sidelink::node {

class Histogram {
 public:
  void add(Duration span, uint64_t times = 1);

  Histogram& operator+=(const Histogram& other);
  Histogram since(const Histogram& earlier) const;  // what was added after that copy was taken

  uint64_t count() const { return count_; }
  Duration sum() const { return sum_; }

  // Both err toward slow: the top of the bucket that holds the quantile, and only buckets wholly within
  // `limit`.
  Duration quantile(double share) const;
  uint64_t count_up_to(Duration limit) const;

 private:
  static constexpr int kStepBits = 4;
  static constexpr int kSpanBits = 32;  // longer spans, over an hour, count as the longest
  static size_t bucket_of(Duration span);
  static Duration top_of(size_t bucket);

  std::array<uint64_t, (kSpanBits - kStepBits + 1) << kStepBits> buckets_{};
  uint64_t count_ = 0;
  Duration sum_{};
};

}  // namespace sidelink::node
