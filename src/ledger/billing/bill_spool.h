// A bill of any length. It keeps a bounded number of lines in memory, and the rest in sorted runs in a
// temporary file, which it merges as it is read.
#pragma once

#include <functional>

#include "base/descriptor.h"
#include "ledger/query/bill.h"

namespace sidelink::ledger {

using LineVisitor = std::function<Result<>(const BillLine&)>;

Result<Descriptor> temporary_file();  // it has no name, so it goes however the process ends

class BillSpool {
 public:
  static constexpr size_t kRunLines = 50'000;

  explicit BillSpool(const Grouping& grouping, size_t run_lines = kRunLines)
      : run_lines_(run_lines), bill_(grouping) {}

  // Lines may come in any order. Those of one group are added up.
  Result<> add(std::span<const BillLine> lines);
  // Visits the lines in order of (car, day, stream, site), up to the first error. It may be called again, but
  // nothing may be added afterwards.
  Result<> for_each(const LineVisitor& visit);
  Result<std::vector<BillLine>> all();  // for a bill that is known to be short
  const BillLine& total() const { return total_; }

 private:
  struct Block {
    off_t offset = 0;
    size_t bytes = 0;
  };
  class RunReader;

  Result<> write_run();
  Result<> merge_runs(const LineVisitor& visit) const;

  size_t run_lines_;
  Bill bill_;
  std::vector<BillLine> whole_;  // the bill, once it is read, if it never needed the file
  BillLine total_;
  Descriptor file_;
  off_t file_bytes_ = 0;
  std::vector<std::vector<Block>> runs_;
};

}  // namespace sidelink::ledger
