// One car's part of a closed day, packed into the payloads of a few rows. Each row can be read alone, and
// has in `up` how many there are.
//
//   statement  a line for each site, without a stream, and one for each adjustment, with its stream
//   details    the day's entries as they were closed, and the late entries behind its adjustments
#pragma once

#include "ledger/query.h"

namespace sidelink::ledger {

// `id` is from statement_id().
std::vector<Row> pack_statement(CarId car, StreamId id, std::span<const BillLine> lines);
std::vector<Row> pack_details(CarId car, StreamId id, std::span<const Row> entries);

std::vector<BillLine> unpack_statement(const Row& row);
std::vector<Row> unpack_details(const Row& row);

inline bool is_adjustment(const BillLine& line) { return line.stream != StreamId{}; }

}  // namespace sidelink::ledger
