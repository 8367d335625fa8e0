// Why a receiver missed a frame, in the terms in which an operator can act on it.
#pragma once

#include <cstdint>

namespace sidelink {

enum class MissCause : uint8_t { kNone, kCap, kSlowCell, kNoRelay, kFullChannel, kCamera, kRepairsOff };

}  // namespace sidelink
