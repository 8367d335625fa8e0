// By how much a camera's clock loses against ours. That shows in its quickest pictures, which come later by
// as much each second, also behind a lag that stands.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

namespace sidelink::gstreamer {

class SlowClock {
 public:
  static constexpr double kLossMax = 0.002;

  // Its wait since the picture before was so much longer than their timestamps say.
  void on_picture(int64_t waited_ns, int64_t longer_ns) {
    behind_ns_ += longer_ns;
    least_ns_ = std::min(least_ns_.value_or(behind_ns_), behind_ns_);
    spanned_ns_ += waited_ns;
    if (spanned_ns_ < kSpanNs) return;
    if (least_before_ns_)
      rises_.push_back(static_cast<double>(*least_ns_ - *least_before_ns_) /
                       static_cast<double>(spanned_ns_));
    if (rises_.size() > kSpans) rises_.erase(rises_.begin());
    least_before_ns_ = least_ns_;
    least_ns_.reset();
    spanned_ns_ = 0;
    if (rises_.size() < kSpans / 2) return;
    std::vector<double> sorted = rises_;
    std::ranges::sort(sorted);
    const double rise = sorted[sorted.size() / 4];
    loss_ = rise > 0 && rise <= kLossMax ? rise : 0;
  }

  // As a share of the time. It is what three quarters of the last seconds have shown at least.
  double loss() const { return loss_; }

 private:
  static constexpr int64_t kSpanNs = 1'000'000'000;
  static constexpr size_t kSpans = 8;

  int64_t behind_ns_ = 0;
  int64_t spanned_ns_ = 0;
  std::optional<int64_t> least_ns_;  // in this span
  std::optional<int64_t> least_before_ns_;
  std::vector<double> rises_;
  double loss_ = 0;
};

}  // namespace sidelink::gstreamer
