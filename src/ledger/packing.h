// One car's part of a closed day, packed into the payloads of a few rows. Each row can be read alone, and
// has in `up` how many there are.
//
//   statement  a line for each site, without a stream, and one for each adjustment, with its stream
//   details    the day's entries as they were closed, and the late entries behind its adjustments. The
//              lasting ones, for which no tally can stand in, are in rows of their own
//   tallies    the sums of the others, as tallies.h describes
#pragma once

#include "ledger/closed_days.h"
#include "ledger/query.h"

namespace sidelink::ledger {

inline constexpr std::array kPackedSections{Section::kStatements, Section::kDetails, Section::kTallies};

// `id` is from statement_id().
std::vector<Row> pack_statement(CarId car, StreamId id, std::span<const BillLine> lines);
std::vector<Row> pack_details(CarId car, StreamId id, std::span<const Row> entries, const ClosedDays& days);
std::vector<Row> pack_tallies(CarId car, StreamId id, std::span<const Row> tallies);

// The rows of the details that are not lasting.
KeyRange passing_details(CarId car, StreamId id);

std::vector<BillLine> unpack_statement(const Row& row);
std::vector<Row> unpack_entries(const Row& row);  // of details or tallies

inline bool is_adjustment(const BillLine& line) { return line.stream != StreamId{}; }

}  // namespace sidelink::ledger
