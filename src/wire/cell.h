// How a sender names its cell to a relay. A name only has to be the same for cars that share an uplink.
#pragma once

#include <string_view>

#include "base/position.h"
#include "base/random.h"

namespace sidelink::wire {

enum class CellId : uint32_t {};
inline constexpr CellId kNoCell{};  // the relay takes all such senders to share one

constexpr CellId cell_named(std::string_view name) {
  uint64_t hash = 0;
  for (const char letter : name) hash = mix(hash + static_cast<uint8_t>(letter));
  return static_cast<CellId>(static_cast<uint32_t>(hash));
}

// For a car whose modem does not say: a square of about 500 m, which is the size of a cell in a city.
inline CellId cell_at(const Position& position) {
  constexpr double kSideDegrees = 0.0045;
  const double row = std::floor((position.latitude + 90) / kSideDegrees);
  const double narrowing = std::sin(row * kSideDegrees * std::numbers::pi / 180);
  const double column = std::floor((position.longitude + 180) * narrowing / kSideDegrees);
  return static_cast<CellId>(static_cast<uint32_t>(mix(std::llround(row * 1e6 + column))));
}

}  // namespace sidelink::wire
