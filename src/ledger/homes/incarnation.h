// Names one life of one site's replica, and orders the lives of a site. A life ends when its process stops,
// loses its file, or learns that another process has run in its place.
#pragma once

#include <algorithm>
#include <span>

#include "base/ids.h"

namespace sidelink::ledger {

// A count of the site's lives, and below it random bits that tell apart two lives that took the same count.
// Zero is before any life.
enum class Incarnation : uint64_t {};

inline constexpr int kIncarnationRandomBits = 36;

constexpr uint64_t count_of(Incarnation life) { return raw(life) >> kIncarnationRandomBits; }

constexpr Incarnation incarnation_after(Incarnation last, uint64_t random) {
  constexpr uint64_t kRandomBits = (uint64_t{1} << kIncarnationRandomBits) - 1;
  return Incarnation{(raw(last) | kRandomBits) + 1 + (random & kRandomBits)};
}

// The newest incarnation that a replica knows of a site.
struct SiteIncarnation {
  SiteId site{};
  Incarnation incarnation{};

  // NOLINTNEXTLINE(modernize-use-nullptr)
  friend auto operator<=>(const SiteIncarnation&, const SiteIncarnation&) = default;
};

inline bool names_a_later_life(std::span<const SiteIncarnation> lives, const SiteIncarnation& life) {
  return std::ranges::any_of(lives, [&](const SiteIncarnation& known) {
    return known.site == life.site && known.incarnation > life.incarnation;
  });
}

}  // namespace sidelink::ledger
