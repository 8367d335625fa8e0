// One car's part of a closed day, packed into the payloads of a few rows. Each row can be read alone, and
// has in `up` how many there are in its section.
#pragma once

#include "ledger/closed_days.h"
#include "ledger/query.h"

namespace sidelink::ledger {

inline constexpr std::array kPackedSections{Section::kStatements, Section::kDetails, Section::kLastingDetails,
                                            Section::kTallies};

struct Unpacked {
  std::vector<BillLine> lines;  // one for each site, without a stream, and one for each adjustment, with it
  // The details are the day's entries as they were closed, and the late entries behind its adjustments.
  std::vector<Row> passing;  // those for which the tallies stand
  std::vector<Row> lasting;
  std::vector<Row> tallies;

  void add(Unpacked more);
  void add_own_day(std::span<const Row> entries);
};

// `id` is from statement_id().
std::vector<Row> pack(CarId car, StreamId id, const Unpacked& day);

std::vector<BillLine> unpack_statement(const Row& row);
std::vector<Row> unpack_entries(const Row& row);  // of details or tallies

inline bool is_adjustment(const BillLine& line) { return line.stream != StreamId{}; }

}  // namespace sidelink::ledger
