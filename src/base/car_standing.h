// What a car last told a relay about itself. It is kept as a ledger entry, so that the whole city knows it,
// and no relay's death forgets it. Copies merge by taking the larger totals, which are the newer facts.
#pragma once

#include <optional>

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

  // A credential from a later fleet key may end sooner than the old one, whose date then hides it. So a relay
  // that has seen the car use such a key adds an entry for that key alone.
  struct Signed {
    uint8_t issuer = 0;
    WallTime expiry{};

    friend bool operator==(const Signed&, const Signed&) = default;
  };
  std::optional<Signed> by_later_key;
  uint32_t settings_version = 0;  // of its slip. It is kept in a count that a standing has no other use for

  friend bool operator==(const CarStanding&, const CarStanding&) = default;
};

inline LedgerEntry to_entry(const CarStanding& standing, uint8_t issuer = 0) {
  const auto hours = static_cast<uint64_t>(standing.seen.time_since_epoch().count());
  return {.key = {.car = standing.car,
                  .side = Side::kStanding,
                  .writer = WriterId{uint64_t{issuer} << 32 | standing.serial}},
          .up = static_cast<uint64_t>(standing.expiry.time_since_epoch().count()),
          .down = hours << kVersionBits | raw(standing.version),
          .video = {.stream_bytes = standing.settings_version}};
}

inline CarStanding to_standing(const LedgerEntry& entry) {
  const WallTime expiry{std::chrono::seconds(entry.up)};
  const auto issuer = static_cast<uint8_t>(raw(entry.key.writer) >> 32);
  return {.car = entry.key.car,
          .serial = static_cast<uint32_t>(raw(entry.key.writer)),
          .expiry = expiry,
          .version = Version{static_cast<uint32_t>(entry.down % (1 << kVersionBits))},
          .seen = std::chrono::sys_time<std::chrono::hours>{std::chrono::hours(entry.down >> kVersionBits)},
          .by_later_key = issuer == 0 ? std::nullopt : std::optional(CarStanding::Signed{issuer, expiry}),
          .settings_version = static_cast<uint32_t>(entry.video.stream_bytes)};
}

}  // namespace sidelink
