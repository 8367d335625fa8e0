// One car's day of entries, in about 26 bytes a leg. Relays keep these for good, so they fill the disk.
//
// Each number is stored as its difference from a guess: the leg before, or the other end's count. That is its
// count of bits, as a step from the last such count in its column, and then the bits below the top one.
#pragma once

#include "ledger/rows/row.h"

namespace sidelink::ledger {

// The entries are in key order, and their payloads are not kept.
Bytes pack_legs(std::span<const Row> entries);
// `car_day` is any key of that car and day. Bytes that are cut short give no entries.
std::vector<Row> unpack_legs(const RowKey& car_day, ByteView bytes);

}  // namespace sidelink::ledger
