#include "lab/run/local_cars.h"

#include "car/common/counter.h"

namespace sidelink {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EntryKey, car, stream, site, side, writer)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LedgerEntry, key, up, down)

namespace lab::run {

EmulatedCar& LocalCars::add(const ConvoyPlan& convoy, uint32_t position, CarHost& host, const RunClock& clock,
                            EmulatedCarOptions options) {
  options.entropy = &entropy_;
  options.wall_at_start = clock.wall_at_zero;
  groups_.push_back(convoy.group);
  return emulated_.emplace_back(context_.scenario, convoy, position, context_.product, host, recorder_,
                                std::move(options));
}

NamedCounts LocalCars::counts() const {
  Counters<car::Counter> sum;
  NamedCounts counts;
  for (size_t index = 0; index < emulated_.size(); ++index) {
    if (emulated_[index].car() == nullptr) continue;
    const auto& counters = emulated_[index].car()->counters();
    sum += counters;
    counts[name_in_group(groups_[index], "stream_bytes")] += counters[car::Counter::kStreamBytes];
    counts[name_in_group(groups_[index], "cellular_bytes")] += counters[car::Counter::kCellularBytes];
  }
  add_to(counts, counts_of(sum));
  return counts;
}

Result<> LocalCars::check_cameras() const {
  for (const EmulatedCar& emulated : emulated_) {
    if (emulated.error()) return fail(*emulated.error());
  }
  return {};
}

void LocalCars::record_held_entries() {
  for (EmulatedCar& emulated : emulated_) emulated.record_held_entries();
}

ControlMessage entries_to_message(const std::vector<LedgerEntry>& entries) { return entries; }

std::vector<LedgerEntry> entries_from_message(const ControlMessage& message) { return message; }

}  // namespace lab::run
}  // namespace sidelink
