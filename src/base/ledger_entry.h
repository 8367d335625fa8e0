// The unit of the ledger: one writer's running totals for one car, stream, site and day.
#pragma once

#include <compare>
#include <cstdint>

#include "base/ids.h"
#include "base/video_counts.h"

namespace sidelink {

// Which end of the cellular leg did the counting. Only release 0.1.0 wrote the third: the part of a relay's
// count that it sent while the car had no service. It is shown, and takes nothing off the bill.
// The fourth counts no bytes: it is what a car says of itself, as base/car_standing.h describes.
enum class Side : uint8_t { kCar, kRelay, kUnbilled, kStanding };

struct EntryKey {
  CarId car{};
  StreamId stream{};  // on_day() of the day on which the bytes were sent
  SiteId site{};      // the relay at the other end of the leg
  Side side = Side::kCar;
  WriterId writer{};

  friend auto operator<=>(const EntryKey&, const EntryKey&) = default;  // NOLINT(modernize-use-nullptr)
};

// A running total of all that one process has counted for one car and day, over every stream and site. Each
// entry carries its writer's tally, so the ledger can tell new bytes from repeats after it has dropped the
// day's entries.
struct Tally {
  uint32_t name = 0;  // tells a site's tallies apart, since the writer of a relay's entry is only a session
  uint64_t up = 0;
  uint64_t down = 0;

  friend bool operator==(const Tally&, const Tally&) = default;
};
inline constexpr uint32_t kNoTally = 0;   // the entry was written before release 0.3.0
inline constexpr uint32_t kOwnTally = 1;  // a car wrote it, and its key names the process

// Totals only grow, so two copies of an entry merge by taking the larger of each.
struct LedgerEntry {
  EntryKey key;
  uint64_t up = 0;
  uint64_t down = 0;
  Video video{};
  Tally tally{};

  friend bool operator==(const LedgerEntry&, const LedgerEntry&) = default;
};

}  // namespace sidelink
