#include "car/sending/market.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sidelink::car {
namespace {

constexpr double kPriceLeast = 200;  // bytes, at the first bin
constexpr double kPriceRatio = 1.2;  // from each bin to the next
constexpr double kSteadyMemorySeconds = 30;

constexpr double kBurstMemorySeconds = 0.3;
constexpr double kBurstLeftSeconds = 1.5;  // what is expected of one that is under way

// The price is where the chances of running dry at each horizon add up to this.
constexpr double kRiskMax = 0.7;
constexpr double kRiskDeviations = 2.1;  // over how many of the demand's deviations such a chance rises
static_assert(kRiskMax < Market::kHorizons.size(), "or no price would ever be too high");

// The seconds that a fading sum covers, `elapsed` after it began.
double seconds_covered(double elapsed, double memory) { return memory * -std::expm1(-elapsed / memory); }

}  // namespace

void Market::Demand::add(const Demand& other, double times) {
  bytes += other.bytes * times;
  squares += other.squares * times;
}

void Market::Demand::fade(double kept) {
  *this = bytes < 1 ? Demand{} : Demand{bytes * kept, squares * kept};
}

void Market::age(Instant now) {
  if (began_ == kNever) began_ = aged_at_ = now;
  if (now == aged_at_) return;
  const double seconds = to_seconds(now - std::exchange(aged_at_, now));
  const double steady_kept = std::exp(-seconds / kSteadyMemorySeconds);
  const double burst_kept = std::exp(-std::min(seconds, 10.0) / kBurstMemorySeconds);
  for (Demand& demand : steady_) demand.fade(steady_kept);
  for (Demand& demand : burst_) demand.fade(burst_kept);
}

void Market::observe(double bytes, double value, bool in_burst, Instant now) {
  age(now);
  if (in_burst && to_seconds(now - std::exchange(burst_seen_, now)) > kBurstMemorySeconds) burst_began_ = now;
  const double position = std::log(bytes / value / kPriceLeast) / std::log(kPriceRatio);
  const auto bin = static_cast<size_t>(std::clamp(position, 0.0, kBins - 1.0));
  (in_burst ? burst_[bin] : steady_[bin]).add({bytes, bytes * bytes});
}

double Market::price(const Supply& supply, Instant now) {
  age(now);
  const double steady_span = seconds_covered(to_seconds(now - began_ + 1s), kSteadyMemorySeconds);
  const double burst_span = seconds_covered(to_seconds(now - burst_began_ + 30ms), kBurstMemorySeconds);
  Supply burst_times{};
  for (size_t i = 0; i < kHorizons.size(); ++i)
    burst_times[i] = seconds_covered(to_seconds(kHorizons[i]), kBurstLeftSeconds) / burst_span;

  std::array<Demand, kHorizons.size()> coming{};
  double risk_below = 0;
  for (size_t bin = 0; bin < kBins; ++bin) {
    if (steady_[bin].bytes + burst_[bin].bytes == 0) continue;
    double risk = 0;
    for (size_t i = 0; i < kHorizons.size(); ++i) {
      coming[i].add(steady_[bin], to_seconds(kHorizons[i]) / steady_span);
      coming[i].add(burst_[bin], burst_times[i]);
      const double spread = kRiskDeviations * std::sqrt(coming[i].squares);
      risk += 1 / kRiskMax / (1 + std::exp((supply[i] - coming[i].bytes) / spread));
    }
    if (risk > 1)
      return kPriceLeast *
             std::pow(kPriceRatio, static_cast<double>(bin) + (1 - risk_below) / (risk - risk_below));
    risk_below = risk;
  }
  return kPriceLeast * std::pow(kPriceRatio, kBins);
}

}  // namespace sidelink::car
