#include "ledger/rows/row.h"

#include <endian.h>

#include <algorithm>
#include <bit>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace sidelink::ledger {
namespace {

// A key without its section is three words. Format 1 had no sections, and its digests still hold.
using Words = std::array<uint64_t, 3>;

Words words_of(const RowKey& key) {
  return {key.word_at(1) << 8 >> 8 | uint64_t{key.shard()} << 56, key.word_at(9), key.word_at(17)};
}

size_t shared_bytes(const RowKey& a, const RowKey& b) {
  return std::ranges::mismatch(a.bytes, b.bytes).in1 - a.bytes.begin();
}

size_t varint_bytes(uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; }

constexpr uint8_t kHasPayload = 1;
constexpr uint8_t kHasVideo = 2;

void put_counts(ByteWriter& out, const Row& row) {
  const bool has_video = !row.video.empty();
  out.put(uint8_t{0});
  out.put(static_cast<uint8_t>((row.payload.empty() ? 0 : kHasPayload) | (has_video ? kHasVideo : 0)));
  if (has_video) put_video(out, *row.video);
  out.put_bytes(row.payload);
}

// Format 2 stored four counts, which begin with the frames due and shown. No frame is shown unless one was
// due, so a zero and then another number mark what put_counts() has written.
void get_counts(ByteReader& in, Row& row) {
  const uint64_t first = in.get_varint();
  const uint64_t second = in.get_varint();
  if (first != 0 || second == 0) {
    row.video = Video{first, second, in.get_varint(), in.get_varint()};
    return;
  }
  if ((second & kHasVideo) != 0) row.video = get_video(in);
  ByteWriter out(row.payload);
  for (int i = 0; (second & kHasPayload) != 0 && i < 3; ++i) out.put_varint(in.get_varint());
}

// The first byte of a fresh row has its side, and these.
constexpr uint8_t kSideBits = 7;
constexpr uint8_t kWholeKey = 8;  // it is no entry, so put_key() follows
constexpr uint8_t kNewDay = 16;
constexpr uint8_t kNewStream = 32;
constexpr uint8_t kNewSite = 64;

constexpr size_t kStreamBytes = raw(Level::kStream) - raw(Level::kCar);

}  // namespace

Level below(Level level) {
  if (level == Level::kShard) return Level::kDay;
  if (level == Level::kDay) return Level::kCar;
  return level == Level::kCar ? Level::kStream : Level::kEntry;
}

KeyRange shard_range(Shard shard) { return branch(RowKey{{shard}}, Level::kShard); }

RowKey marked_key(Shard shard, Section section, const Mark& mark) {
  return with_mark(car_day_key(shard, section, {}), mark);
}

RowKey with_mark(RowKey key, const Mark& mark) {
  const std::pair stored{htobe64(uint64_t{mark.tag} << 16 | mark.number), htobe64(mark.serial)};
  std::memcpy(&key.bytes[raw(Level::kCar)], &stored.first, sizeof stored.first);
  std::memcpy(&key.bytes[kKeyBytes - sizeof stored.second], &stored.second, sizeof stored.second);
  return key;
}

std::optional<RowKey> key_after(const RowKey& key, Level level) {
  RowKey next = branch(key, level).first;
  for (size_t i = raw(level); i-- > 0;) {
    if (++next.bytes[i] != 0) return next;
  }
  return std::nullopt;
}

Row to_row(const LedgerEntry& entry) {
  const Section section = entry.key.side == Side::kStanding ? Section::kStandings : Section::kEntries;
  Row row{to_key(entry.key, section), std::min(entry.up, kTotalMax), std::min(entry.down, kTotalMax)};
  if (entry.video == Video{}) return row;
  Video video;
  for (const auto count : kVideoCounts) video.*count = std::min(entry.video.*count, kTotalMax);
  // Only the section of entries stores counts. Payloads merge by the largest too.
  if (section == Section::kStandings) {
    ByteWriter(row.payload).put(static_cast<uint32_t>(video.stream_bytes));
  } else {
    row.video = video;
  }
  return row;
}

std::vector<Row> to_rows(std::span<const LedgerEntry> entries) {
  std::vector<Row> rows(entries.size());
  std::ranges::transform(entries, rows.begin(), to_row);
  return rows;
}

LedgerEntry to_entry(const Row& row) {
  LedgerEntry entry{to_entry_key(row.key), row.up, row.down, *row.video};
  if (row.key.section() == Section::kStandings)
    entry.video.stream_bytes = ByteReader(row.payload).get<uint32_t>();
  return entry;
}

uint64_t digest(const Row& row) {
  const auto [high, middle, low] = words_of(row.key);
  uint64_t value = raw(row.key.section());
  for (const uint64_t part : {high, middle, low, row.up, row.down}) value = mix(value ^ part);
  if (!row.video.empty()) {
    for (size_t i = 0; i < kVideoCounts.size(); ++i) {
      const uint64_t count = (*row.video).*kVideoCounts[i];
      if (i < kVideoCountsOfFormat2) {
        value = mix(value ^ count);
      } else if (count != 0) {
        value = mix(value ^ count ^ uint64_t{i} << 56);
      }
    }
  }
  if (row.payload.empty()) return value;
  if (row.key.section() != Section::kEntries)
    return XXH3_64bits_withSeed(row.payload.data(), row.payload.size(), value);
  for (ByteReader in(row.payload); in.remaining() > 0;) value = mix(value ^ in.get_varint());
  return value;
}

std::optional<unsigned> digests_making(uint64_t sum, std::span<const uint64_t> digests) {
  const unsigned end = 1U << std::min<size_t>(digests.size(), 8);
  unsigned chosen = 0;
  for (unsigned step = 1; sum != 0 && step < end; ++step) {  // a Gray code changes one bit at a time
    sum ^= digests[std::countr_zero(step)];
    chosen ^= 1U << std::countr_zero(step);
  }
  return sum == 0 ? std::optional(chosen) : std::nullopt;
}

bool merge(Row& into, const Row& copy) {
  bool grows = false;
  const auto raise = [&](auto& total, auto other) {
    grows |= other > total;
    total = std::max(total, other);
  };
  raise(into.up, copy.up);
  raise(into.down, copy.down);
  if (!copy.video.empty() && copy.video != into.video) {
    Video video = *into.video;
    for (const auto count : kVideoCounts) raise(video.*count, (*copy.video).*count);
    into.video = video == *copy.video ? copy.video : video;
  }
  if (copy.payload.empty() || into.payload >= copy.payload) return grows;
  into.payload = copy.payload;
  return true;
}

void normalize(std::vector<Row>& rows) {
  const auto before = [](const Row& a, const Row& b) { return a.key < b.key; };
  if (!std::is_sorted(rows.begin(), rows.end(), before)) std::sort(rows.begin(), rows.end(), before);
  size_t kept = 0;
  for (Row& row : rows) {
    if (kept > 0 && rows[kept - 1].key == row.key) {
      merge(rows[kept - 1], row);
    } else if (Row& place = rows[kept++]; &place != &row) {
      place = std::move(row);
    }
  }
  rows.resize(kept);
}

void put_key(ByteWriter& out, const RowKey& key, const RowKey& before, Level level) {
  const size_t shared = std::min<size_t>(shared_bytes(key, before), raw(level));
  out.put(static_cast<uint8_t>(shared));
  out.put_bytes(ByteView(key.bytes).subspan(shared, raw(level) - shared));
}

RowKey get_key(ByteReader& in, const RowKey& before, Level level) {
  const auto shared = in.get<uint8_t>();
  if (shared > raw(level)) {
    in.reject();
    return {};
  }
  RowKey key = level == Level::kEntry ? before : branch(before, level).first;
  std::ranges::copy(in.get_bytes(raw(level) - shared), key.bytes.begin() + shared);
  return key;
}

void put_extra(ByteWriter& out, const Row& row) {
  if (!has_extra(row)) return;
  if (row.key.section() == Section::kEntries) return put_counts(out, row);
  out.put_varint(row.payload.size());
  out.put_bytes(row.payload);
}

void get_extra(ByteReader& in, Row& row) {
  if (row.key.section() == Section::kEntries) {
    get_counts(in, row);
  } else {
    const ByteView payload = in.get_bytes(in.get_varint());
    row.payload.assign(payload.begin(), payload.end());
    if (payload.size() > kRowPayloadBytesMax) in.reject();
  }
}

void put_totals(ByteWriter& out, const Row& row) {
  out.put_varint(2 * row.up + (has_extra(row) ? 1 : 0));
  out.put_varint(row.down);
  put_extra(out, row);
}

void get_totals(ByteReader& in, Row& row) {
  const uint64_t up_and_extra = in.get_varint();
  row.up = up_and_extra / 2;
  row.down = in.get_varint();
  if (up_and_extra % 2 == 1) get_extra(in, row);
}

Row get_row(ByteReader& in, const RowKey& before) {
  Row row{get_key(in, before, Level::kEntry)};
  get_totals(in, row);
  return row;
}

void put_row(ByteWriter& out, const Row& row, const RowKey& before) {
  put_key(out, row.key, before, Level::kEntry);
  put_totals(out, row);
}

void put_rows(ByteWriter& out, std::span<const Row> rows) {
  RowKey before;
  for (const Row& row : rows) put_row(out, row, std::exchange(before, row.key));
}

void put_fresh_row(ByteWriter& out, const Row& row, const RowKey& before) {
  const EntryKey key = to_entry_key(row.key);
  if (to_key(key) != row.key || raw(key.side) > kSideBits) {
    out.put(kWholeKey);
    return put_row(out, row, before);
  }
  const EntryKey last = to_entry_key(before);
  const bool new_day = row.key.day() != before.day();
  const bool new_stream = key.car != last.car || key.stream != last.stream;
  out.put(static_cast<uint8_t>(raw(key.side) | (new_day ? kNewDay : 0) | (new_stream ? kNewStream : 0) |
                               (key.site != last.site ? kNewSite : 0)));
  if (new_day) out.put(static_cast<uint16_t>(raw(key.stream) >> 48));
  if (new_stream) {
    out.put_varint(raw(key.car));
    out.put_bytes(ByteView(row.key.bytes).subspan(raw(Level::kCar), kStreamBytes));
  }
  if (key.site != last.site) out.put(key.site);
  out.put(key.writer);
  put_totals(out, row);
}

Row get_fresh_row(ByteReader& in, const RowKey& before) {
  Row row;
  const auto flags = in.get<uint8_t>();
  if ((flags & kWholeKey) != 0) {
    row.key = get_key(in, before, Level::kEntry);
  } else {
    EntryKey key = to_entry_key(before);
    const uint64_t day = (flags & kNewDay) != 0 ? in.get<uint16_t>() : raw(key.stream) >> 48;
    uint64_t rest = raw(key.stream) << 16 >> 16;
    if ((flags & kNewStream) != 0) {
      key.car = static_cast<CarId>(in.get_varint());
      rest = uint64_t{in.get<uint16_t>()} << 32;
      rest |= in.get<uint32_t>();
    }
    key.stream = StreamId{day << 48 | rest};
    if ((flags & kNewSite) != 0) key.site = in.get<SiteId>();
    key.side = static_cast<Side>(flags & kSideBits);
    key.writer = in.get<WriterId>();
    row.key = to_key(key);
  }
  get_totals(in, row);
  return row;
}

bool is_possible(const Row& row) {
  const EntryKey key = to_entry_key(row.key);
  const Section section = row.key.section();
  const bool at_home =
      section == Section::kBallots || section == Section::kLosses || shard_of(key.car) == row.key.shard();
  const auto in_bounds = [&](const auto count) { return (*row.video).*count <= kTotalMax; };
  return at_home && section <= Section::kLegs && key.side <= Side::kCarriedOn &&
         (key.side != Side::kStanding || section == Section::kStandings) &&
         (row.video.empty() || std::ranges::all_of(kVideoCounts, in_bounds)) &&
         std::max(row.up, row.down) <= kTotalMax;
}

std::vector<Row> get_rows(ByteReader& in) {
  constexpr size_t kRowBytesUsual = 20;
  std::vector<Row> rows;
  rows.reserve(std::min<size_t>(in.remaining() / kRowBytesUsual, 1024));
  while (in.remaining() > 0) {
    rows.push_back(get_row(in, rows.empty() ? RowKey{} : rows.back().key));
    if (!is_possible(rows.back())) in.reject();
  }
  return rows;
}

size_t rows_fitting(std::span<const Row> rows, size_t bytes) {
  size_t count = 0;
  RowKey before;
  Bytes extra;
  ByteWriter out(extra);
  for (const Row& row : rows) {
    extra.clear();
    put_extra(out, row);
    const size_t size = 1 + kKeyBytes - shared_bytes(row.key, before) + varint_bytes(2 * row.up) +
                        varint_bytes(row.down) + extra.size();
    if (size > bytes) break;
    bytes -= size;
    before = row.key;
    ++count;
  }
  return count;
}

}  // namespace sidelink::ledger
