// The unit of the ledger: one writer's running totals for one car, stream, site and day.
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
  StreamId stream{};  // on_day() of the day on which the bytes were sent
  SiteId site{};      // the relay at the other end of the leg
  Side side = Side::kCar;
  WriterId writer{};

  friend auto operator<=>(const EntryKey&, const EntryKey&) = default;  // NOLINT(modernize-use-nullptr)
};

// Only cars count these: a receiver the frames, and a sender the bytes of its video.
struct Video {
  uint64_t due = 0;
  uint64_t shown = 0;
  uint64_t rescued = 0;  // shown, and would not have been without a repair
  uint64_t stream_bytes = 0;

  friend bool operator==(const Video&, const Video&) = default;
};

// Totals only grow, so two copies of an entry merge by taking the larger of each.
struct LedgerEntry {
  EntryKey key;
  uint64_t up = 0;
  uint64_t down = 0;
  Video video{};

  friend bool operator==(const LedgerEntry&, const LedgerEntry&) = default;
};

}  // namespace sidelink
