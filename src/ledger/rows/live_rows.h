// The entries that a store has saved lately, each with its newest totals.
//
// A live entry changes about once a second. Here all those changes make one row, which goes into the store's
// tables only now and then. Homes differ mostly in these rows, so knowing them also lets a query or a pull
// show that all the rest is equal, without reading it out.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <set>

#include "base/time.h"
#include "ledger/rows/store.h"

namespace sidelink::ledger {

// An entry that has rested for this long is unlikely to change while a query reads it.
inline constexpr Duration kChangingFor = 4s;

// One thread changes it, and any may read. Rows are given in key order.
class LiveRows {
 public:
  void set_time(Instant now);  // it also forgets some rows that are folded and no longer live
  void add(std::span<const Row> rows, bool folded = false, Cut after = {});  // those that are entries

  // An entry's short name in a store's log, and whether it is new. Naming an entry does not add it.
  std::pair<uint32_t, bool> name(const RowKey& key);
  void prefetch(std::span<const Row> rows) const;  // for naming them
  void forget_names(Shard shard);

  // `Find` reads the store's tables, and may give more than those keys. What they have of an entry is read
  // once, and remembered. So they must not change in any other way without one of the notes below.
  using Find = std::function<std::vector<Row>(std::span<const RowKey>)>;
  struct Growth {
    std::vector<Row> rows;      // that the tables lack, or have with less
    std::vector<Summary> cars;  // the change that those make to each car's digest
  };
  Growth growth(const KeyRange& range, const Find& find, bool with_rows);  // within one shard
  void note_folded(Shard shard);
  void end_cut(Shard shard);  // all that it has by now counts as older
  void note_changed_in_tables(std::span<const Row> rows);
  void doubt_tables();

  // It leaves out what was sent after the cut, as far as the shard has not been folded since.
  std::vector<Row> unfolded(const KeyRange& range, Cut before = {}) const;
  std::optional<Duration> age_of(Cut cut) const;                // if it is the one in force
  bool is_being_read(Shard shard) const;                        // as of a cut. This is for its own thread
  std::set<RowKey> unfolded_days(const KeyRange& range) const;  // the first key of each that meets the range
  size_t count_unfolded(Shard shard) const;
  std::vector<Row> changed_within(Duration span, const KeyRange& range) const;
  // Gives a page of cars their live rows, and ends it once it has enough of those.
  void add_to(Page& page, const Listing& listing, const Find& find) const;

 private:
  struct Extra {
    RowVideo video;
    Bytes payload;
  };
  // It takes less room than a row.
  struct Entry {
    Row row() const;
    bool raise(const Row& copy);  // as merge()

    RowKey key;
    bool folded = true;
    bool is_known = false;
    uint8_t cut = 0;    // the serial of the last cut that it has changed after
    uint32_t name = 0;  // none
    uint64_t up = 0;
    uint64_t down = 0;
    Instant changed = kLongAgo;
    std::unique_ptr<Extra> extra{};
    uint64_t stored = 0;  // the digest of what the tables have, if that is known
  };
  // One car's day. A listing then sorts only its cars, and the few entries of each.
  struct Car {
    size_t place_of(const RowKey& key) const;  // or the count of entries
    Entry& at(const RowKey& key);              // it adds one that is missing

    absl::InlinedVector<uint8_t, 24>
        tags;  // a byte of each entry's key, so that a search reads no other entry
    std::vector<Entry> entries;
    std::optional<uint64_t> growth;  // of its digest, if that is known
  };
  struct OfShard {
    void keep_what_was_before(Entry& entry, const Row& row, Cut after);

    mutable std::mutex mutex;
    absl::flat_hash_map<uint64_t, Car> cars;  // by the first word of their keys
    size_t unfolded = 0;
    uint32_t names = 0;
    Cut cut{};
    uint8_t cut_serial = 0;                                   // the cuts since the last fold
    absl::flat_hash_map<RowKey, Row, RowKeyHash> before_cut;  // of those entries, if they were unfolded
  };

  static void each_entry(OfShard& shard, const auto& change);
  void each(const KeyRange& range, const auto& is_wanted, const auto& visit) const;

  std::array<OfShard, kShards> shards_;
  std::atomic<Instant> now_ = Instant{};
  std::atomic<Cut> cut_{};
  std::atomic<Instant> cut_began_ = kLongAgo;
  mutable std::atomic<Instant> cut_used_ = kLongAgo;
  Instant tidied_at_ = kLongAgo;
  Shard tidy_next_ = 0;
};

}  // namespace sidelink::ledger
