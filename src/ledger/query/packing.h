// One car's part of a closed day, packed into the payloads of a few rows. Each row has in `up` how many there
// are in its section.
#pragma once

#include "ledger/query/query.h"
#include "ledger/rows/closed_days.h"

namespace sidelink::ledger {

// The adjustments that are due, and what the statement that bills them keeps so that they are never due
// again.
struct Adjustments {
  std::vector<BillLine> lines;  // each has a stream, which a statement's other lines lack
  std::vector<Row> entries;

  void add(Adjustments more);
};

// `id` is from statement_id(), and `entries` are that day's, in key order.
std::vector<Row> pack(CarId car, StreamId id, std::span<const Row> entries, Adjustments late = {});

std::vector<BillLine> unpack_statement(const Row& row);
// From packed rows in key order. Those of statements give none.
std::vector<Row> unpack_entries(std::span<const Row> packed);

inline bool is_adjustment(const BillLine& line) { return line.stream != StreamId{}; }

}  // namespace sidelink::ledger
