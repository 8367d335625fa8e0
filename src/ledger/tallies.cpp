#include "ledger/tallies.h"

#include <absl/container/btree_map.h>

#include "ledger/bill.h"

namespace sidelink::ledger {
namespace {

constexpr SiteId kFloor{1};  // in the key of a floor, where a tally has zero

}  // namespace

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

std::vector<Row> tally_up_with_floors(std::span<const Row> entries) {
  std::map<StreamId, RowKey> senders;
  Bill streams({.site = false});
  for (const Row& entry : entries) {
    if (!has_tally(entry)) continue;
    streams.add(entry);
    if (const auto key = tally_key(entry); key && entry.video.stream_bytes > 0)
      senders[to_entry_key(entry.key).stream] = *key;
  }
  std::map<RowKey, uint64_t> unreported;
  for (const BillLine& line : streams.take()) {
    if (senders.contains(line.stream) && line.billed.up > line.by_cars.up)
      unreported[senders[line.stream]] += line.billed.up - line.by_cars.up;
  }
  std::vector<Row> rows = tally_up(entries);
  for (const auto& [key, bytes] : unreported) {
    EntryKey floor = to_entry_key(key);
    floor.site = kFloor;
    const uint64_t counted = std::ranges::find(rows, key, &Row::key)->up;
    rows.push_back({to_key(floor), std::min(counted + bytes, kTotalMax)});
  }
  normalize(rows);
  return rows;
}

BillLine line_of_tallies(std::span<const Row> tallies) {
  Bill bill({});
  std::map<WriterId, uint64_t> sent_by_run;
  for (const Row& row : tallies) {
    const EntryKey key = to_entry_key(row.key);
    if (key.site != kFloor) bill.add(row);
    if (key.side == Side::kCar) sent_by_run[key.writer] = std::max(sent_by_run[key.writer], row.up);
  }
  uint64_t sent = 0;
  for (const auto& [run, bytes] : sent_by_run) sent += bytes;
  BillLine line = bill.take().front();
  line.site = kNoSite;
  line.billed.up = std::max(line.billed.up, sent);
  line.disputed = line.unreported = 0;
  return line;
}

std::map<SiteId, Traffic> relays_counts(std::span<const Row> tallies) {
  std::map<SiteId, Traffic> counts;
  for (const Row& row : tallies) {
    const EntryKey key = to_entry_key(row.key);
    if (key.side == Side::kCar) continue;
    Traffic& count = counts[static_cast<SiteId>(raw(key.writer) >> 32)];
    count = {count.up + row.up, count.down + row.down};
  }
  return counts;
}

}  // namespace sidelink::ledger
