// The cap is on all of a stream's cars together. So a bill by car needs, for each line, what all cars were
// billed for the streams that this line's car sent.
#pragma once

#include <absl/container/btree_map.h>

#include "ledger/query/query.h"

namespace sidelink::ledger {

// A longer bill of streams is not read for this, since a bill by car would then take minutes.
inline constexpr uint64_t kStreamCostLinesMax = 2'000'000;

class StreamCosts {
 public:
  explicit StreamCosts(const Grouping& shown) : shown_(shown) {}

  // It takes every car's lines in this grouping, and then finish().
  Grouping grouping() const { return {true, true, shown_.site, shown_.day, shown_.month}; }
  void add(const BillLine& line);
  void finish();

  // Each gives nothing if that car has counted the video of many streams together.
  std::optional<uint64_t> of(CarId sender, const BillLine& line) const;
  std::optional<uint64_t> total_of(CarId sender) const;

 private:
  using Part = std::tuple<StreamId, SiteId, Day>;
  struct Cost {
    uint64_t billed = 0;
    uint64_t stream_bytes = 0;
    CarId sender{};
  };

  Part shown_part(StreamId stream, SiteId site, Day day) const;

  Grouping shown_;
  absl::btree_map<Part, Cost> streams_;
  absl::btree_map<std::pair<CarId, Part>, std::optional<uint64_t>> lines_;
  absl::btree_map<CarId, std::optional<uint64_t>> totals_;
};

}  // namespace sidelink::ledger
