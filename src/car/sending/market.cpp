#include "car/sending/market.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/frame.h"

namespace sidelink::car {
namespace {

constexpr double kPriceLeast = 200;  // bytes, at the first bin
constexpr double kPriceRatio = 1.2;  // from each bin to the next
constexpr double kMemorySeconds = 30;

// However little has been on offer, a second's demand may be off by this many bytes.
constexpr double kDeviationMin = 5500;

// The risk is the sum of the chances of running dry at each horizon. A frame of this many bytes is worth a
// risk of 1, and one that is four times as dear half of that.
constexpr double kPriceAtFullRisk = 7500;

// The chance of running dry rises over this many standard deviations of the demand.
constexpr double kRiskDeviations = 1.5;

double price_at(double bin) { return kPriceLeast * std::pow(kPriceRatio, bin); }

}  // namespace

void Market::age(Instant now) {
  if (began_ == kNever) began_ = aged_at_ = now;
  if (now == aged_at_) return;
  const double kept = std::exp(-to_seconds(now - std::exchange(aged_at_, now)) / kMemorySeconds);
  for (Demand& demand : demand_)
    demand = demand.bytes < 1 ? Demand{} : Demand{demand.bytes * kept, demand.squares * kept};
  offers_ *= kept;
  values_ *= kept;
}

void Market::observe(double bytes, double value, Instant now) {
  age(now);
  const double position = std::log(bytes / value / kPriceLeast) / std::log(kPriceRatio);
  Demand& demand = demand_[static_cast<size_t>(std::clamp(position, 0.0, kBins - 1.0))];
  demand.bytes += bytes;
  demand.squares += bytes * bytes;
  offers_ += 1;
  values_ += value;
}

double Market::usual_value() const { return std::max(1.0, (values_ + 1) / (offers_ + 1)); }

double Market::price(const Supply& supply, Instant now, double harm) {
  age(now);
  const double seconds_seen = kMemorySeconds * -std::expm1(-to_seconds(now - began_ + 1s) / kMemorySeconds);
  Demand each_second{.squares = kDeviationMin * kDeviationMin};
  double excess_below = 0;
  for (size_t bin = 0; bin < kBins; ++bin) {
    each_second.bytes += demand_[bin].bytes / seconds_seen;
    each_second.squares += demand_[bin].squares / seconds_seen;
    double risk = 0;
    for (size_t i = 0; i < kHorizons.size(); ++i) {
      // A window's last video cannot be counted on, so each supply must last that much longer.
      const double seconds = to_seconds(kHorizons[i] + kCaptureGapMax);
      const double spread = kRiskDeviations * std::sqrt(each_second.squares * seconds);
      risk += 1 / (1 + std::exp((supply[i] - each_second.bytes * seconds) / spread));
    }
    const auto top = static_cast<double>(bin + 1);
    const double excess = risk * std::sqrt(harm * price_at(top) * usual_value() / kPriceAtFullRisk) - 1;
    if (excess > 0) return price_at(top - excess / (excess - excess_below));
    excess_below = excess;
  }
  return price_at(kBins);
}

}  // namespace sidelink::car
