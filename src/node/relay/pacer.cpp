#include "node/relay/pacer.h"

#include <algorithm>

namespace sidelink::node {
namespace {

constexpr Duration kCountPeriod = 20ms;

}  // namespace

Instant Pacer::next_read(size_t datagrams, Instant began, Instant ended) {
  counted_ += datagrams;
  if (const Duration span = ended - counting_since_; span >= kCountPeriod) {
    busy_ = static_cast<double>(counted_) >= settings_.busy_per_second * to_seconds(span);
    counting_since_ = ended;
    counted_ = 0;
  }
  // What arrived as this turn began will wait for the next, which should take about as long.
  return busy_ ? std::max(began + settings_.hold_aim - (ended - began), ended + settings_.pause_min) : kNever;
}

}  // namespace sidelink::node
