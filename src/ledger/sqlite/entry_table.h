// A file's entries, and their digests. They are written to sorted runs. Releases up to 0.7.0 wrote a row for
// each, and those are read beside the runs until closing drops them.
#pragma once

#include "ledger/rows/live_rows.h"
#include "ledger/sqlite/row_table.h"
#include "ledger/sqlite/runs.h"

namespace sidelink::ledger {

class EntryTable final : public RowTable {
 public:
  explicit EntryTable(const Database& database) : RowTable(database, Holds::kEntries), runs_(database) {}

  void merge(std::span<const Row> rows) override;
  void fold(const LiveRows::Growth& growth);
  void erase(std::span<const Row> rows) override;
  bool each_row(const KeyRange& range, const Visitor& visit) override;

  // All entries of the cars' streams that these ascending keys are in. It is far quicker than reading each.
  std::vector<Row> of_streams(std::span<const RowKey> keys);
  Runs& runs() { return runs_; }

 private:
  std::vector<Row> of_streams(std::span<const Row> rows);

  Runs runs_;
};

}  // namespace sidelink::ledger
