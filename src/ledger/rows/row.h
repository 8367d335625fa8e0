// An entry in the form in which it is stored and copied. Its key is a byte string, so that the keys form a
// tree:
//
//   shard (1) | section (1) | day (2) | car (4) | rest of the stream (6) | site (2), side (1), writer (8)
//
// One car's day is contiguous for queries, and two homes can compare a whole branch by one digest.
// What closing a day makes is kept in rows too, in sections of its own, and so is as safe as an entry.
#pragma once

#include <endian.h>

#include <array>
#include <cstring>
#include <map>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/ledger_entry.h"
#include "ledger/homes/layout.h"

namespace sidelink::ledger {

inline constexpr size_t kKeyBytes = 25;

// 280 TB. Totals are capped here, so that no report can make a sum wrap.
inline constexpr uint64_t kTotalMax = (uint64_t{1} << 48) - 1;

// Two rows with this much fit in a datagram, and SQLite keeps one on its page.
inline constexpr size_t kRowPayloadBytesMax = 530;

enum class Section : uint8_t {
  kEntries,
  kBallots,     // the ballots by which a day is closed
  kStatements,  // the lines of closed days, packed
  kOldDetails,  // entries that releases before 0.4.0 closed, and later dropped
  kDetails,     // the late entries behind adjustments, and any others that release 0.3.0 kept for good
  kOldTallies,  // of release 0.3.0; nothing reads them
  kStandings,   // each car's credential and software, as it last reported them
  kLosses,      // see losses.h
  kLegs,        // the entries from which a statement's own day was billed; see legs.h
};

struct RowKey {
  std::array<uint8_t, kKeyBytes> bytes{};

  Shard shard() const { return bytes[0]; }
  Section section() const { return Section{bytes[1]}; }
  std::chrono::sys_days day() const {
    return std::chrono::sys_days{std::chrono::days{bytes[2] << 8 | bytes[3]}};
  }
  // Eight of its bytes, as a number that sorts as they do.
  uint64_t word_at(size_t offset) const {
    uint64_t word = 0;
    std::memcpy(&word, &bytes[offset], sizeof word);
    return be64toh(word);
  }

  friend bool operator==(const RowKey& a, const RowKey& b) {
    return std::memcmp(a.bytes.data(), b.bytes.data(), kKeyBytes) == 0;
  }
  friend bool operator<(const RowKey& a, const RowKey& b) {
    if (a.word_at(0) != b.word_at(0)) return a.word_at(0) < b.word_at(0);
    if (a.word_at(8) != b.word_at(8)) return a.word_at(8) < b.word_at(8);
    if (a.word_at(16) != b.word_at(16)) return a.word_at(16) < b.word_at(16);
    return a.bytes.back() < b.bytes.back();
  }
};

struct RowKeyHash {
  size_t operator()(const RowKey& key) const {
    return mix(mix(key.word_at(0) ^ key.word_at(17)) ^ key.word_at(9));
  }
};

// A depth in the tree. Its value is the length of the prefix that names a branch there.
enum class Level : uint8_t { kShard = 1, kSection = 2, kDay = 4, kCar = 8, kStream = 14, kEntry = kKeyBytes };

Level below(Level level);

// Both ends are included.
struct KeyRange {
  RowKey first;
  RowKey last;

  bool holds(const RowKey& key) const { return !(key < first) && !(last < key); }
};

// The branch at that level which holds the key. Its first key also serves as its name.
inline KeyRange branch(const RowKey& key, Level level) {
  KeyRange range{key, key};
  std::memset(range.first.bytes.data() + raw(level), 0, kKeyBytes - raw(level));
  std::memset(range.last.bytes.data() + raw(level), 0xff, kKeyBytes - raw(level));
  return range;
}
inline bool in_one_branch(const RowKey& a, const RowKey& b, Level level) {
  return std::memcmp(a.bytes.data(), b.bytes.data(), raw(level)) == 0;
}
// The entries of one car, stream and site, from which one line is billed.
inline KeyRange leg_of(const RowKey& key) { return branch(key, Level{raw(Level::kStream) + sizeof(SiteId)}); }
KeyRange shard_range(Shard shard);
inline KeyRange all_keys() { return {RowKey{}, shard_range(kShards - 1).last}; }
// The first key past the branch, or none at the end of all keys.
std::optional<RowKey> key_after(const RowKey& key, Level level);

// Few rows have video, and it would be most of each. So it is kept apart, and a row's copies share it.
class RowVideo {
 public:
  RowVideo() = default;
  RowVideo(const Video& video)  // NOLINT(google-explicit-constructor)
      : video_(video == kNone ? nullptr : std::make_shared<const Video>(video)) {}

  bool empty() const { return !video_; }
  const Video& operator*() const { return video_ ? *video_ : kNone; }
  const Video* operator->() const { return &**this; }
  friend bool operator==(const RowVideo& a, const RowVideo& b) { return a.video_ == b.video_ || *a == *b; }

 private:
  static constexpr Video kNone{};
  std::shared_ptr<const Video> video_;
};

struct Row {
  RowKey key;
  uint64_t up = 0;
  uint64_t down = 0;
  RowVideo video{};  // only in entries
  // Outside the entries, a key is never written with two payloads. An entry has one only if release 0.3.0
  // stored it: three varints that mean nothing now, but are part of its digest.
  Bytes payload{};

  friend bool operator==(const Row&, const Row&) = default;
};

inline bool has_extra(const Row& row) { return !row.video.empty() || !row.payload.empty(); }

// A branch and the exclusive-or of its rows' digests.
struct Summary {
  RowKey key;
  uint64_t digest = 0;

  friend bool operator==(const Summary&, const Summary&) = default;
};

inline RowKey to_key(const EntryKey& key, Section section = Section::kEntries) {
  const uint64_t day = raw(key.stream) >> 48;
  const uint64_t writer = raw(key.writer);
  const std::array<uint64_t, 3> words{
      htobe64(uint64_t{shard_of(key.car)} << 56 | uint64_t{raw(section)} << 48 | day << 32 | raw(key.car)),
      htobe64(raw(key.stream) << 16 | raw(key.site)), htobe64(uint64_t{raw(key.side)} << 56 | writer >> 8)};
  RowKey packed;
  std::memcpy(packed.bytes.data(), words.data(), sizeof words);
  packed.bytes.back() = static_cast<uint8_t>(writer);
  return packed;
}
// The first key of a car's day. The shard is given, so that the car may be any.
inline RowKey car_day_key(Shard shard, Section section, std::chrono::sys_days day, CarId car = {}) {
  const auto number = static_cast<uint16_t>(day.time_since_epoch().count());
  const uint64_t word =
      htobe64(uint64_t{shard} << 56 | uint64_t{raw(section)} << 48 | uint64_t{number} << 32 | raw(car));
  RowKey key;
  std::memcpy(key.bytes.data(), &word, sizeof word);
  return key;
}
// A row about a whole shard has no car, day or stream. The last bytes of its key are its mark.
struct Mark {
  uint16_t number = 0;
  uint64_t serial = 0;
  uint32_t tag = 0;  // tells apart rows about one number and serial
};
RowKey marked_key(Shard shard, Section section, const Mark& mark);
RowKey with_mark(RowKey key, const Mark& mark);  // in that key's day and car
inline Mark mark_of(const RowKey& key) {
  return {static_cast<uint16_t>(key.word_at(8)), key.word_at(17),
          static_cast<uint32_t>(key.word_at(8) >> 16)};
}

inline EntryKey to_entry_key(const RowKey& key) {
  const uint64_t middle = key.word_at(9);
  return {.car = static_cast<CarId>(static_cast<uint32_t>(key.word_at(0))),
          .stream = StreamId{key.word_at(2) >> 48 << 48 | key.word_at(8) >> 16},
          .site = static_cast<SiteId>(static_cast<uint16_t>(middle >> 8)),
          .side = static_cast<Side>(static_cast<uint8_t>(middle)),
          .writer = WriterId{key.word_at(17)}};
}
Row to_row(const LedgerEntry& entry);
std::vector<Row> to_rows(std::span<const LedgerEntry> entries);
LedgerEntry to_entry(const Row& row);
uint64_t digest(const Row& row);

// A bit for each of some digests whose exclusive-or is `sum`, if there are such among the first eight.
std::optional<unsigned> digests_making(uint64_t sum, std::span<const uint64_t> digests);

// Takes the larger of each total, and says whether `into` grew.
bool merge(Row& into, const Row& copy);
// Sorts by key, and merges copies of one entry.
void normalize(std::vector<Row>& rows);

// Gives `visit` the rows of each branch at that level in turn. They are in key order.
template <typename Visit>
void for_each_branch(std::span<const Row> rows, Level level, const Visit& visit) {
  while (!rows.empty()) {
    const RowKey last = branch(rows.front().key, level).last;
    const size_t count = std::ranges::upper_bound(rows, last, std::less{}, &Row::key) - rows.begin();
    visit(rows.first(count));
    rows = rows.subspan(count);
  }
}

// Rows as bytes: each key leaves out what it shares with the one before it.
void put_key(ByteWriter& out, const RowKey& key, const RowKey& before, Level level);
RowKey get_key(ByteReader& in, const RowKey& before, Level level);
void put_row(ByteWriter& out, const Row& row, const RowKey& before);
void put_rows(ByteWriter& out, std::span<const Row> rows);
Row get_row(ByteReader& in, const RowKey& before);  // only from bytes that have passed a checksum
bool is_possible(const Row& row);
// Reads to the end of the input. An impossible row rejects it.
std::vector<Row> get_rows(ByteReader& in);
// A shorter form for entries of many cars, as a relay accepts them.
void put_fresh_row(ByteWriter& out, const Row& row, const RowKey& before);
Row get_fresh_row(ByteReader& in, const RowKey& before);
// All of a row but its key.
void put_totals(ByteWriter& out, const Row& row);
void get_totals(ByteReader& in, Row& row);
// A row's video and payload. It takes no bytes if the row has neither.
void put_extra(ByteWriter& out, const Row& row);
void get_extra(ByteReader& in, Row& row);
// How many of the first rows put_rows() fits into that many bytes.
size_t rows_fitting(std::span<const Row> rows, size_t bytes);

}  // namespace sidelink::ledger
