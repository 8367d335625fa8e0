// The lab cars that run in one process, whether a street's or one of their own.
#pragma once

#include <deque>

#include "lab/run/worker.h"
#include "lab/world/vehicle.h"

namespace sidelink::lab::run {

class Crew {
 public:
  Crew(const Post& post, record::Recorder& recorder) : post_(post), recorder_(recorder) {}

  // The car draws on the system's entropy and calendar, as a real one does.
  Vehicle& add(const ConvoyPlan& convoy, uint32_t position, CarHost& host, const RunClock& clock,
               VehicleOptions options = {});

  NamedCounts counts() const;
  Result<> check_cameras() const;
  void record_held_entries();

 private:
  const Post& post_;
  record::Recorder& recorder_;
  SystemEntropy entropy_;
  std::deque<Vehicle> vehicles_;
};

// A car's stored ledger entries, as they travel between its process and the street that keeps them.
Message entries_to_message(const std::vector<LedgerEntry>& entries);
std::vector<LedgerEntry> entries_from_message(const Message& message);

}  // namespace sidelink::lab::run
