// The rows by which an operator's machine finds a loss that no relay can see; see billing/stamps_seen.h.
//
//   a stamp      is written by that machine, in a branch of its own. `up` counts
//   a beginning  by the homes that begin a shard which no disk holds, and find no stamp
//   a start      by a home that goes on although no majority has vouched, with the stamps that it found
#pragma once

#include <map>

#include "ledger/rows/row.h"

namespace sidelink::ledger {

RowKey stamp_key(Shard shard, uint32_t name);
uint32_t stamp_name(const RowKey& key);
bool is_stamp(const RowKey& key);  // or one of the other two
// A reader's key may raise only the stamps whose names begin with the low 15 bits of its own number. No two
// readers that share those are enrolled.
constexpr uint32_t name_for_reader(uint32_t reader, uint32_t name) {
  return (reader | 0x8000) << 16 | (name & 0xffff);
}
constexpr uint32_t name_for_operator(uint32_t name) { return name & ~name_for_reader(0, 0); }

// Beginnings and starts are in the branch of this name. Those that were made together share their `id`.
inline constexpr uint32_t kBeginnings = 1;
RowKey beginning_key(Shard shard, uint64_t id);
bool is_beginning(const RowKey& key);  // or a start

// `found` are the home's rows for which is_stamp() holds. A home that has that beginning needs no more.
// One that `begins` the shard may still find stamps, which a restore has saved from a damaged file.
std::vector<Row> start_rows(const RowKey& beginning, SiteId home, std::span<const Row> found,
                            bool begins = false);

// One row of a beginning or a start. Each speaks for a range of names, so it may travel alone.
struct ColdStart {
  explicit ColdStart(const Row& row);
  bool lacked(uint32_t name, uint64_t count) const;

  uint64_t id = 0;
  std::optional<SiteId> home;  // none for a beginning
  uint32_t name_first = 0;
  uint32_t name_last = UINT32_MAX;
  std::map<uint32_t, uint64_t> found;
};

}  // namespace sidelink::ledger
