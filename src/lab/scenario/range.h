#pragma once

namespace sidelink::lab {

// A uniform draw.
struct Range {
  double low = 0;
  double high = 0;

  double at(double unit) const { return low + (high - low) * unit; }
  double mean() const { return at(0.5); }
  friend bool operator==(const Range&, const Range&) = default;
};

}  // namespace sidelink::lab
