// Counts of downlinks that the ledger has not taken, by car. Replies tell a car the count of their own
// session, but what was sent to a run that had died is known only here. So its next run is told, on whichever
// worker, and reports it as it does any copy of a relay's count.
//
// Each call takes a lock. Few cars have had two runs here, so a flag spares the others those calls.
#pragma once

#include "relay/shared_map.h"
#include "wire/cellular.h"

namespace sidelink::relay {

class UnsavedCounts {
 public:
  // For each new account. Gives whether its car has had another run here, which lasts until close().
  const std::atomic<bool>& open(CarId car, WriterId run);
  // With `saved`, the ledger has caught up with what was kept of that account. Beyond `cars_max`, the counts
  // of cars that have gone make room.
  void close(CarId car, bool saved, size_t cars_max);

  void keep(CarId car, WriterId run, const wire::ReportEntry& count);  // of an open account
  // Of its runs other than that one. Each is told a few times, since a reply may be lost.
  bool has_earlier(CarId car, WriterId run);  // likewise only while it has one
  std::vector<wire::ReportEntry> take_earlier(CarId car, WriterId run);

 private:
  struct Kept {
    WriterId run{};
    wire::ReportEntry count;
    WriterId told_to{};
    int told = 0;

    int told_of(WriterId asker) const { return told_to == asker ? told : 0; }
    bool is_owed_to(WriterId asker) const;
  };
  struct Car {
    WriterId first_run{};
    std::atomic<bool> has_restarted = false;
    int accounts = 0;
    std::vector<Kept> kept;  // the newest first
  };

  SharedMap<Car> cars_;
};

}  // namespace sidelink::relay
