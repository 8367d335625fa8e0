#include "ledger/tallies.h"

#include <absl/container/btree_map.h>

namespace sidelink::ledger {

std::optional<RowKey> tally_key(const Row& entry) {
  const EntryKey key = to_entry_key(entry.key);
  const bool is_relays = key.side != Side::kCar;
  if (!has_tally(entry) || (is_relays && entry.tally.name == kOwnTally)) return std::nullopt;
  const WriterId relays_name{uint64_t{raw(key.site)} << 32 | entry.tally.name};
  return to_key({.car = key.car,
                 .stream = make_stream_id(entry.key.day(), 0),
                 .side = key.side,
                 .writer = is_relays ? relays_name : key.writer});
}

std::vector<Row> tally_up(std::span<const Row> entries) {
  const auto add = [](uint64_t& sum, uint64_t part) { sum = std::min(sum + part, kTotalMax); };
  absl::btree_map<RowKey, Row> by_key;
  for (const Row& entry : entries) {
    const std::optional<RowKey> key = tally_key(entry);
    if (!key) continue;
    Row& sums = by_key.try_emplace(*key, Row{*key}).first->second;
    add(sums.up, entry.up);
    add(sums.down, entry.down);
    for (const auto count : kVideoCounts) add(sums.video.*count, entry.video.*count);
    sums.tally = {kOwnTally, std::max({sums.tally.up, entry.tally.up, sums.up}),
                  std::max({sums.tally.down, entry.tally.down, sums.down})};
  }
  std::vector<Row> rows;
  rows.reserve(by_key.size());
  for (auto& [key, sums] : by_key) rows.push_back(std::move(sums));
  return rows;
}

}  // namespace sidelink::ledger
