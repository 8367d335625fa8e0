// A seal is a car's word that one of its runs has nothing more to report for a day: all that the run counted
// on it has been acknowledged. It is stored, reported and saved as an entry with no stream, site or counts.
#pragma once

#include "base/ledger_entry.h"

namespace sidelink {

inline LedgerEntry seal_of(CarId car, std::chrono::sys_days day, WriterId run) {
  return {.key = {car, make_stream_id(day, 0), kNoSite, Side::kCar, run}, .tally = {kOwnTally}};
}

inline bool is_seal(const EntryKey& key) {
  return key == seal_of(key.car, day_of(key.stream), key.writer).key;
}

}  // namespace sidelink
