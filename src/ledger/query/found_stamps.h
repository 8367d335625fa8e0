// The stamps that a closer found both before and after it read a day's entries. They are kept, backed up and
// restored with its statement. So after the loss of every disk, a machine can tell which statements were made
// while the ledger still had all that it had seen; see billing/stamps_seen.h.
#pragma once

#include "ledger/query/query.h"
#include "ledger/rows/closed_days.h"

namespace sidelink::ledger {

struct FoundStamps {
  std::map<uint32_t, uint64_t> counts;  // by name
  std::set<uint32_t> starts;            // the low halves of the ids of the homes' starts
  size_t start_count = SIZE_MAX;        // which shows whether all their rows are there

  bool had(uint32_t name, uint64_t count) const { return counts.contains(name) && counts.at(name) >= count; }
  bool is_whole() const { return starts.size() >= start_count; }  // several backups may each have added some
  void narrow_to(const FoundStamps& other);  // to the stamps of both, with the starts of either
  bool came_before(uint64_t start) const {
    return is_whole() && !starts.contains(static_cast<uint32_t>(start));
  }
};

Result<FoundStamps> read_every_stamp(const Layout& layout, Shard shard, const AskSite& ask);
std::vector<Row> rows_of_found(Shard shard, const Proposal& statement, const FoundStamps& found);
StreamId statement_of_found(const Row& row);
// By statement. Those that a release before 0.7.0 made have none, until a backup has given them its own.
Result<std::map<StreamId, FoundStamps>> read_found_stamps(const Layout& layout, Shard shard,
                                                          const AskSite& ask);

}  // namespace sidelink::ledger
