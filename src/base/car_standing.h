// What a car last told a relay about itself. It is kept as a ledger entry, so that the whole city knows it,
// and no relay's death forgets it. Copies merge by taking the larger totals, which are the newer facts.
#pragma once

#include "base/ledger_entry.h"
#include "base/time.h"
#include "base/version.h"

namespace sidelink {

struct CarStanding {
  CarId car{};
  uint32_t serial = 0;  // of its credential, so that new keys start afresh
  WallTime expiry{};    // of the credential that it holds
  Version version{};
  std::chrono::sys_time<std::chrono::hours> seen{};

  friend bool operator==(const CarStanding&, const CarStanding&) = default;
};

inline LedgerEntry to_entry(const CarStanding& standing) {
  const auto hours = static_cast<uint64_t>(standing.seen.time_since_epoch().count());
  return {.key = {.car = standing.car, .side = Side::kStanding, .writer = WriterId{standing.serial}},
          .up = static_cast<uint64_t>(standing.expiry.time_since_epoch().count()),
          .down = hours << kVersionBits | raw(standing.version)};
}

inline CarStanding to_standing(const LedgerEntry& entry) {
  return {.car = entry.key.car,
          .serial = static_cast<uint32_t>(raw(entry.key.writer)),
          .expiry = WallTime{std::chrono::seconds(entry.up)},
          .version = Version{static_cast<uint32_t>(entry.down % (1 << kVersionBits))},
          .seen = std::chrono::sys_time<std::chrono::hours>{std::chrono::hours(entry.down >> kVersionBits)}};
}

}  // namespace sidelink
