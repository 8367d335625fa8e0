// The unit of the ledger: one writer's running totals for one car, stream and site.
#pragma once

#include <compare>
#include <cstdint>

#include "base/ids.h"

namespace sidelink {

// Which end of the cellular leg did the counting. Only release 0.1.0 wrote the third: the part of a relay's
// count that it sent while the car had no service. It is shown, and takes nothing off the bill.
enum class Side : uint8_t { kCar, kRelay, kUnbilled };

struct EntryKey {
  CarId car{};
  StreamId stream{};
  SiteId site{};  // the relay at the other end of the leg
  Side side = Side::kCar;
  WriterId writer{};

  friend auto operator<=>(const EntryKey&, const EntryKey&) = default;  // NOLINT(modernize-use-nullptr)
};

// Totals only grow, so two copies of an entry merge by taking the larger in each direction.
struct LedgerEntry {
  EntryKey key;
  uint64_t up = 0;
  uint64_t down = 0;

  friend bool operator==(const LedgerEntry&, const LedgerEntry&) = default;
};

}  // namespace sidelink
