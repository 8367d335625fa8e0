// What a rescued frame is worth in bytes. Pure arithmetic: it knows nothing of packets or relays.
//
// The budget cannot buy every frame, so it should buy the cheapest. The market remembers at what prices
// frames have been on offer, and names the highest at which buying them all is not too likely to run the
// budget dry, at once, soon or within the window. A dry budget must refuse even the cheapest frames, so the
// dearer a frame is, the less of that risk it is worth.
#pragma once

#include <array>

#include "base/time.h"

namespace sidelink::car {

class Market {
 public:
  static constexpr std::array<Duration, 4> kHorizons{0ms, 500ms, 1500ms, 8s};
  using Supply = std::array<double, kHorizons.size()>;  // the bytes that can be spent within each

  // A frame worth `value` could have been rescued for one receiver with `bytes`, whether or not it was.
  void observe(double bytes, double value, Instant now);

  // The most to pay for each unit of value, if running dry does `harm` times as much as usual.
  double price(const Supply& supply, Instant now, double harm = 1);

  // What the frames on offer are worth on average: more than 1 where later frames refer to them.
  double usual_value() const;

 private:
  static constexpr size_t kBins = 48;

  // Of the offers at one price, fading.
  struct Demand {
    double bytes = 0;
    double squares = 0;  // of each offer's bytes, which gives the variance of their sum
  };

  void age(Instant now);

  std::array<Demand, kBins> demand_{};
  double offers_ = 0;  // their count and their total value, fading too
  double values_ = 0;
  Instant began_ = kNever;
  Instant aged_at_;
};

}  // namespace sidelink::car
