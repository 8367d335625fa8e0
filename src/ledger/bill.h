// Turns writers' entries into billed lines, and adds lines up.
#pragma once

#include <absl/container/btree_map.h>

#include <tuple>

#include "ledger/query.h"

namespace sidelink::ledger {

// The ends of a leg differ by what was lost and by what is not yet reported. Only more than both of these
// is a wide disagreement.
inline constexpr double kDisputeShare = 0.1;
inline constexpr uint64_t kDisputeBytes = 20'000;

class Bill {
 public:
  explicit Bill(const Grouping& grouping) : grouping_(grouping) {}

  void add(const Row& row);  // rows come in key order, each entry once
  void add(const BillLine& line);
  // Gives the lines in order of (car, day, stream, site), and starts again.
  std::vector<BillLine> take();

 private:
  void close_leg();

  Grouping grouping_;
  std::optional<BillLine> leg_;  // the (car, stream, site) whose writers are being summed
  absl::btree_map<std::tuple<CarId, std::chrono::sys_days, StreamId, SiteId>, BillLine> lines_;
};

}  // namespace sidelink::ledger
