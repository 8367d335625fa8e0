// What a rescued frame is worth in bytes. Pure arithmetic: it knows nothing of packets or relays.
//
// The budget cannot buy every frame, so it should buy the cheapest. The market remembers at what prices
// frames have been on offer, and names the highest at which buying them all is not too likely to run the
// budget dry, either soon or within the window. Nothing in it depends on the bit rate or the cap.
#pragma once

#include <array>

#include "base/time.h"

namespace sidelink::car {

class Market {
 public:
  static constexpr std::array<Duration, 2> kHorizons{1500ms, 8s};
  using Supply = std::array<double, kHorizons.size()>;  // the bytes that can be spent within each

  // A frame worth `value` could have been rescued for one receiver with `bytes`, whether or not it was.
  void observe(double bytes, double value, bool in_burst, Instant now);

  // The most to pay for a frame.
  double price(const Supply& supply, Instant now);

 private:
  static constexpr size_t kBins = 48;

  // Of the offers at one price, fading.
  struct Demand {
    double bytes = 0;
    double squares = 0;  // of each offer's bytes, which gives the variance of their sum

    void add(const Demand& other, double times = 1);
    void fade(double kept);
  };

  void age(Instant now);

  // Fades come steadily, but a burst says little beyond its own end.
  std::array<Demand, kBins> steady_{};
  std::array<Demand, kBins> burst_{};
  Instant began_ = kNever;
  Instant aged_at_;
  Instant burst_began_ = kLongAgo;
  Instant burst_seen_ = kLongAgo;
};

}  // namespace sidelink::car
