#include "ledger/tallies.h"

#include <absl/container/btree_map.h>

#include <set>

#include "base/seal.h"
#include "ledger/bill.h"

namespace sidelink::ledger {
namespace {

constexpr int kSitesInARow = 64;

bool has_key(std::span<const Row> rows, const RowKey& key) {
  return std::ranges::binary_search(rows, key, std::less{}, &Row::key);
}

bool is_sealed(std::span<const Row> rows, const EntryKey& key) {
  return has_key(rows, to_key(seal_of(key.car, day_of(key.stream), key.writer).key));
}

// The row of finished legs that would have this one, with no bit set.
EntryKey legs_key(CarId car, StreamId stream, SiteId site) {
  return {car, stream, static_cast<SiteId>(raw(site) / kSitesInARow)};
}

uint64_t bit_of(SiteId site) { return uint64_t{1} << raw(site) % kSitesInARow; }

std::vector<Row> finished_legs(std::span<const Row> entries) {
  std::set<StreamId> unfinished{make_stream_id(entries.front().key.day(), 0)};
  std::vector<Row> tallies;
  Bill bill({});
  for (const Row& entry : entries) {
    const EntryKey key = to_entry_key(entry.key);
    if (!has_tally(entry)) return {};
    if (key.side == Side::kCar && !is_sealed(entries, key)) unfinished.insert(key.stream);
    if (const std::optional<Row> tally = tally_of(entry)) tallies.push_back(*tally);
    bill.add(entry);
  }
  normalize(tallies);
  const std::vector<BillLine> legs = bill.take();
  absl::btree_map<SiteId, uint64_t> untallied;  // the downlinks billed less those tallied, which may wrap
  for (const BillLine& leg : legs) untallied[leg.site] += leg.billed.down;
  for (const BillLine& count : counts_in(tallies)) untallied[count.site] -= count.by_relays.down;

  absl::btree_map<EntryKey, uint64_t> bits;
  for (const BillLine& leg : legs) {
    if (!unfinished.contains(leg.stream) && leg.by_cars.up > 0 && leg.by_cars.up >= leg.by_relays.up &&
        untallied[leg.site] == 0)
      bits[legs_key(leg.car, leg.stream, leg.site)] |= bit_of(leg.site);
  }
  std::vector<Row> rows;
  for (const auto& [key, sites] : bits)
    rows.push_back({to_key({key.car, key.stream, key.site, key.side, WriterId{sites}})});
  return rows;
}

}  // namespace

std::vector<Row> tallies_at_close(std::span<const Row> entries) {
  std::vector<Row> rows = entries.empty() ? std::vector<Row>() : finished_legs(entries);
  if (rows.empty()) return rows;
  std::ranges::move(sums_by_writer(entries), std::back_inserter(rows));
  for (const Row& entry : entries) {
    if (is_seal(to_entry_key(entry.key))) rows.push_back({entry.key});
  }
  normalize(rows);
  return rows;
}

bool is_finished(std::span<const Row> tallies, CarId car, StreamId stream, SiteId site) {
  const EntryKey wanted = legs_key(car, stream, site);
  const auto found = std::ranges::lower_bound(tallies, to_key(wanted), std::less{}, &Row::key);
  if (found == tallies.end() || same_stream(stream, {})) return false;
  const EntryKey legs = to_entry_key(found->key);
  return legs.stream == stream && legs.site == wanted.site && (raw(legs.writer) & bit_of(site)) != 0;
}

bool stands_for(std::span<const Row> tallies, const Row& entry) {
  const EntryKey key = to_entry_key(entry.key);
  return has_tally(entry) && is_finished(tallies, key.car, key.stream, key.site) &&
         (key.side != Side::kCar || is_sealed(tallies, key));
}

std::optional<Row> tally_of(const Row& entry) {
  const EntryKey key = to_entry_key(entry.key);
  const bool is_relays = key.side != Side::kCar;
  if (!has_tally(entry) || is_seal(key) || (is_relays && entry.tally.name == kOwnTally)) return std::nullopt;
  const WriterId relays_name{uint64_t{raw(key.site)} << 32 | entry.tally.name};
  return Row{to_key({.car = key.car,
                     .stream = make_stream_id(entry.key.day(), 0),
                     .side = key.side,
                     .writer = is_relays ? relays_name : key.writer}),
             entry.tally.up, entry.tally.down};
}

std::vector<Row> sums_by_writer(std::span<const Row> entries) {
  absl::btree_map<RowKey, Traffic> sums;
  for (const Row& entry : entries) {
    const std::optional<Row> tally = tally_of(entry);
    if (!tally) continue;
    Traffic& sum = sums[tally->key];
    sum = {std::min(sum.up + entry.up, kTotalMax), std::min(sum.down + entry.down, kTotalMax)};
  }
  std::vector<Row> rows;
  rows.reserve(sums.size());
  for (const auto& [key, sum] : sums) rows.push_back({key, sum.up, sum.down});
  return rows;
}

std::vector<BillLine> counts_in(std::span<const Row> tallies) {
  Bill counts({.car = false, .stream = false, .day = false});
  for (const Row& row : tallies) {
    const EntryKey key = to_entry_key(row.key);
    const bool is_cars = key.side == Side::kCar;
    BillLine line{.site = is_cars ? kNoSite : static_cast<SiteId>(raw(key.writer) >> 32)};
    (is_cars ? line.by_cars : line.by_relays) = line.billed = {row.up, row.down};
    counts.add(line);
  }
  return counts.take();
}

}  // namespace sidelink::ledger
