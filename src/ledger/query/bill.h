// Turns writers' entries into billed lines, and adds lines up.
#pragma once

#include <absl/container/btree_map.h>

#include <tuple>

#include "ledger/query/query.h"

namespace sidelink::ledger {

// The ends of a leg differ by what was lost and by what is not yet reported. Only more than both of these
// is a wide disagreement.
inline constexpr double kDisputeShare = 0.1;
inline constexpr uint64_t kDisputeBytes = 20'000;

// A relay gets no more than the car sent. So if it has counted this much more, the car's report is missing.
inline constexpr uint64_t kUnreportedBytes = 1000;

// All of a line but its car, day, stream and site. Closed days are stored in this form.
void put_figures(ByteWriter& out, BillLine line);
void get_figures(ByteReader& in, BillLine& line);

// A whole line.
void put_line(ByteWriter& out, const BillLine& line);
BillLine get_line(ByteReader& in);

void add_figures(BillLine& sum, const BillLine& part);
// `after`, with each figure lessened by what it was before.
BillLine growth(const BillLine& before, BillLine after);

class Bill {
 public:
  // A statement's row has the lines of many sites. `site` picks one.
  explicit Bill(const Grouping& grouping, std::optional<SiteId> site = {})
      : grouping_(grouping), site_(site) {}

  void add(const Row& row);  // entries, or a statement's rows, in key order and each once
  void add(const BillLine& line);
  size_t size() const { return lines_.size(); }
  // Gives the lines in order of (car, day, stream, site), and starts again.
  std::vector<BillLine> take();

 private:
  void close_leg();

  Grouping grouping_;
  std::optional<SiteId> site_;
  std::optional<BillLine> leg_;                  // the (car, stream, site) whose writers are being summed
  absl::btree_map<WriterId, uint64_t> runs_up_;  // the most that each of its car's runs is known to have sent
  absl::btree_map<std::tuple<CarId, std::chrono::sys_days, StreamId, SiteId>, BillLine> lines_;
};

std::vector<BillLine> lines_of(const auto& entries_or_lines, const Grouping& grouping) {
  Bill bill(grouping);
  for (const auto& each : entries_or_lines) bill.add(each);
  return bill.take();
}

Day first_of_month(Day day);

}  // namespace sidelink::ledger
