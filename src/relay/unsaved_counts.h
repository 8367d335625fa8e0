// Counts of downlinks that the ledger has not taken, by car. Replies tell a car the count of their own
// session, but what was sent to a run that had died is known only here. So its next run is told, on whichever
// worker, and reports it as it does any copy of a relay's count.
#pragma once

#include "relay/shared_map.h"
#include "wire/cellular.h"

namespace sidelink::relay {

class UnsavedCounts {
 public:
  void keep(CarId car, WriterId run, const wire::ReportEntry& count, size_t cars_max);
  void forget(CarId car);
  // Of its runs other than that one. Each is told a few times, since a reply may be lost.
  bool has_earlier(CarId car, WriterId run);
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

  SharedMap<std::vector<Kept>> cars_;  // each has the newest first
};

}  // namespace sidelink::relay
