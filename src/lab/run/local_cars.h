// The lab cars that run in one process, whether a street's or one of their own.
#pragma once

#include <deque>

#include "lab/run/worker.h"
#include "lab/world/emulated_car.h"

namespace sidelink::lab::run {

class LocalCars {
 public:
  LocalCars(const WorkerContext& context, record::Recorder& recorder)
      : context_(context), recorder_(recorder) {}

  // The car draws on the system's entropy and calendar, as a real one does.
  EmulatedCar& add(const ConvoyPlan& convoy, uint32_t position, CarHost& host, const RunClock& clock,
                   EmulatedCarOptions options = {});

  NamedCounts counts() const;
  Result<> check_cameras() const;
  void record_held_entries();

 private:
  const WorkerContext& context_;
  record::Recorder& recorder_;
  SystemEntropy entropy_;
  std::deque<EmulatedCar> emulated_;
  std::vector<uint32_t> groups_;  // of each
};

// A car's stored ledger entries, as they travel between its process and the street that keeps them.
ControlMessage entries_to_message(const std::vector<LedgerEntry>& entries);
std::vector<LedgerEntry> entries_from_message(const ControlMessage& message);

}  // namespace sidelink::lab::run
