#include "relay/cell_gauges.h"

namespace sidelink::relay {
namespace {

// A gauge that no session holds still knows its cell's usual delay, so it is kept until there are this many.
constexpr size_t kIdleMax = 8192;

}  // namespace

void SharedGauge::observe(StreamId stream, Duration delay, size_t bytes, Instant now) {
  gauge_.use([&](CellGauge& gauge) {
    gauge.observe(stream, delay, bytes, now);
    if (const bool crowded = gauge.room(now) < wire::kRoomFull; crowded != crowded_) crowded_ = crowded;
  });
}

std::shared_ptr<SharedGauge> CellGauges::find(wire::CellId cell) {
  return gauges_.use([&](auto& gauges) {
    if (gauges.size() >= in_use_ + kIdleMax) {
      absl::erase_if(gauges, [](const auto& each) { return each.second.use_count() == 1; });
      in_use_ = gauges.size();
    }
    std::shared_ptr<SharedGauge>& gauge = gauges[cell];
    if (!gauge) gauge = std::make_shared<SharedGauge>();
    return gauge;
  });
}

wire::CellRoom CellGauges::least_room(Instant now) {
  return gauges_.use([&](const auto& gauges) {
    wire::CellRoom least = wire::kRoomFull;
    for (const auto& each : gauges) least = std::min(least, each.second->room(now));
    return least;
  });
}

}  // namespace sidelink::relay
