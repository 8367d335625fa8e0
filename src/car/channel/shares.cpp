#include "car/channel/shares.h"

#include <algorithm>

namespace sidelink::car {
namespace {

// A stream two hops away can often send at the same time as ours, so it counts for less in the shares.
constexpr double kBeyondWeight = 0.6;

}  // namespace

double fair_load(const wire::Need& own, std::span<const Neighbour> neighbours, int beyond, double room,
                 Instant now) {
  std::vector<wire::Need> needs{own};
  for (const Neighbour& each : neighbours) {
    if (each.on_air(now)) needs.push_back(each.need);
  }
  const auto fits = [&](double level) {
    double total = kBeyondWeight * beyond * level;
    for (const wire::Need& each : needs)
      total += std::min(std::max(level, each.unskipped_load()), each.load_most);
    return total <= room;
  };
  double low = own.unskipped_load();
  double high = own.load_most;
  if (fits(high)) return high;
  for (int halving = 0; halving < 12; ++halving) {
    const double middle = (low + high) / 2;
    (fits(middle) ? low : high) = middle;
  }
  return low;
}

bool must_halve(const Sharer& own, const Neighbours& neighbours, double room, Instant now) {
  double others = 0;  // once those that are before ours have halved
  for (const Neighbour& each : neighbours.all()) {
    if (!each.on_air(now) || neighbours.is_silent(each, now)) continue;
    const bool before = std::pair(each.wish, each.stream) < std::pair(own.wish, own.stream);
    others += before ? each.need.load_least : each.need.unskipped_load();
  }
  return others > 0 && others + own.need.unskipped_load() > room;
}

}  // namespace sidelink::car
