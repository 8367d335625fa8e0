// Copies the ledger's rows out of the relays, for a backup or an archive.
//
// A period's bill has adjustments whose entries are of earlier days. Its backup holds those entries, for a
// restore. It lacks the statements that they are judged against, so it also states what was due, as a
// statement of no ballot, and what was unsettled. So does an archive.
#pragma once

#include "ledger/query/late_entries.h"

namespace sidelink::ledger {

// A place that keeps closed days as files, and has an earlier copy of the ledger. Any thread may call it.
class BackupPlace {
 public:
  virtual ~BackupPlace() = default;

  virtual std::vector<Row> earlier_rows(const KeyRange& range) = 0;  // none, if they cannot be read
  virtual bool had_entries_of(Shard shard, Day day) = 0;
  virtual Result<std::vector<DayLabel>> files(Shard shard) = 0;  // that it has already, ascending
  virtual void keep(const DayLabel& label) = 0;                  // one of those belongs to this copy
  virtual Result<> add(Bytes file) = 0;                          // so does this, which has been checked
};

// Every row of the filter's days, from that section on, in batches, and then the losses. `take` is called by
// one thread at a time. It is not given the rows of files that go to the `place`.
Result<> read_sections(const Layout& layout, const Filter& filter, const AskSite& ask, const RowSink& take,
                       size_t threads = 1, BackupPlace* place = nullptr);

inline bool has_period(const Filter& filter) {
  return filter.day_first != Filter{}.day_first || filter.day_last != Filter{}.day_last;
}

// Says that the file lacks the shard. It states what is unsettled, as the rows below do.
Row lacking_row(Shard shard);

// These rows are only for reading that file, and are not restored.
bool states_what_is_due(const Row& row);
bool states_what_is_unsettled(const Row& row);
// From a shard's rows of losses, as far as they concern the filter.
Unsettled stated_unsettled(std::span<const Row> rows, const Filter& filter);

}  // namespace sidelink::ledger
