#include "lab/run/crew.h"

namespace sidelink {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EntryKey, car, stream, site, side, writer)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LedgerEntry, key, up, down)

namespace lab::run {

Vehicle& Crew::add(const ConvoyPlan& convoy, uint32_t position, CarHost& host, const RunClock& clock,
                   VehicleOptions options) {
  options.entropy = &entropy_;
  options.wall_at_start = clock.wall_at_zero;
  return vehicles_.emplace_back(post_.scenario, convoy, position, post_.product, host, recorder_,
                                std::move(options));
}

NamedCounts Crew::counts() const {
  Counters<car::Counter> sum;
  for (const Vehicle& vehicle : vehicles_) {
    if (vehicle.car() != nullptr) sum += vehicle.car()->counters();
  }
  return counts_of(sum);
}

Result<> Crew::check_cameras() const {
  for (const Vehicle& vehicle : vehicles_) {
    if (vehicle.error()) return fail(*vehicle.error());
  }
  return {};
}

void Crew::record_held_entries() {
  for (Vehicle& vehicle : vehicles_) vehicle.record_held_entries();
}

Message entries_to_message(const std::vector<LedgerEntry>& entries) { return entries; }

std::vector<LedgerEntry> entries_from_message(const Message& message) { return message; }

}  // namespace lab::run
}  // namespace sidelink
