#include "ledger/sqlite/runs.h"

#include <bitset>

#include "base/quota.h"
#include "ledger/sqlite/schema.h"

namespace sidelink::ledger {
namespace {

constexpr size_t kBlockBytes = 8000;

// Runs are merged once they make this many times the largest of them, or once that many are small.
constexpr uint64_t kGrowth = 7;
constexpr uint64_t kSmallRunBytes = 2 * kBlockBytes;
constexpr size_t kBlocksInAStep = 64;

// The index is ordered by shard, day and run, and then by the rest of each block's last key.
Bytes index_key(uint32_t run, const RowKey& key) {
  Bytes bytes;
  bytes.reserve(kKeyBytes + sizeof run);
  ByteWriter out(bytes);
  out.put_bytes(ByteView(key.bytes).first(raw(Level::kDay)));
  out.put(run);
  out.put_bytes(ByteView(key.bytes).subspan(raw(Level::kDay)));
  return bytes;
}

RowKey day_key(const RowKey& key) { return branch(key, Level::kDay).first; }

// Each block has one for each of its streams, so that a search reads few blocks in vain.
uint16_t mark_of_stream(const RowKey& key) {
  return static_cast<uint16_t>(mix(mix(key.word_at(0)) ^ key.word_at(8) >> 16));
}

bool has_a_mark_of(ByteView marks, std::span<const RowKey> streams) {
  constexpr size_t kBitsOfFilter = 4096;
  std::bitset<kBitsOfFilter> filter;
  const auto mark_at = [&](size_t place) { return marks[place] << 8 | marks[place + 1]; };
  for (size_t place = 0; place + 1 < marks.size(); place += 2) filter[mark_at(place) % kBitsOfFilter] = true;
  return std::ranges::any_of(streams, [&](const RowKey& stream) {
    const uint16_t mark = mark_of_stream(stream);
    for (size_t place = 0; filter[mark % kBitsOfFilter] && place + 1 < marks.size(); place += 2) {
      if (mark_at(place) == mark) return true;
    }
    return false;
  });
}

}  // namespace

Runs::Runs(const Database& database)
    : database_(database),
      heads_(database, "SELECT * FROM runs WHERE key >= ? ORDER BY key"),
      add_head_(database, "INSERT INTO runs VALUES (?, ?, ?)"),
      drop_head_(database, "DELETE FROM runs WHERE key = ?"),
      block_(database, "SELECT * FROM blocks WHERE id = ?"),
      add_block_(database, "INSERT INTO blocks VALUES (NULL, ?, ?)"),
      drop_block_(database, "DELETE FROM blocks WHERE id = ?"),
      marks_(database, "SELECT * FROM marks WHERE id = ?"),
      add_marks_(database, "INSERT INTO marks VALUES (?, ?, ?)"),
      drop_marks_(database, "DELETE FROM marks WHERE id = ?") {}

Runs::Head Runs::head_in(const Statement& result) {
  ByteReader key(result.blob(0));
  ByteReader in(result.blob(1));
  if ((checksum(result.blob(0)) ^ checksum(result.blob(1))) != result.number(2))
    throw_damaged("the index of its entries fails its checksum");
  Head head;
  const auto rest = std::ranges::copy(key.get_bytes(raw(Level::kDay)), head.last.bytes.begin()).out;
  head.run = key.get<Run>();
  std::ranges::copy(key.get_bytes(kKeyBytes - raw(Level::kDay)), rest);
  head.first = get_key(in, head.last, Level::kEntry);
  head.block = in.get_varint();
  head.bytes = in.get_varint();
  return head;
}

std::optional<Runs::Head> Runs::first_from(Run run, const RowKey& key) {
  std::optional<Head> head;
  const Bytes from = index_key(run, key);
  heads_.each(
      [&](const Statement& result) {
        if (std::ranges::lexicographical_compare(result.blob(0), from))
          throw_damaged("entries are out of order");
        head = head_in(result);
        return false;
      },
      from);
  return head;
}

std::optional<Runs::Head> Runs::find(Run run, const RowKey& from) {
  std::optional<Head> head = first_from(run, from);
  if (head && (head->run != run || day_key(head->last) != day_key(from))) head.reset();
  return head;
}

std::vector<Runs::Run> Runs::runs_of(const RowKey& day) {
  std::vector<Run> runs;
  for (;;) {
    const std::optional<Head> head = first_from(runs.empty() ? 0 : runs.back() + 1, day_key(day));
    if (!head || day_key(head->last) != day_key(day)) return runs;
    runs.push_back(head->run);
  }
}

bool Runs::may_have(const Head& head, std::span<const RowKey> streams) {
  bool may = !streams.empty();
  if (!may) return false;
  marks_.each(
      [&](const Statement& result) {
        const ByteView marks = result.blob(1);
        if ((checksum(marks) ^ checksum(head.last.bytes)) != result.number(2))
          throw_damaged("the index of its entries fails its checksum");
        may = has_a_mark_of(marks, streams);
        return false;
      },
      head.block);
  return may;
}

Bytes Runs::bytes_of(const Head& head) {
  Bytes bytes;
  block_.each(
      [&](const Statement& result) {
        const ByteView found = result.blob(1);
        if ((checksum(found) ^ checksum(head.last.bytes)) != result.number(2) && !reads_damaged_)
          throw_damaged("an entry fails its checksum");
        bytes.assign(found.begin(), found.end());
        return false;
      },
      head.block);
  if (bytes.size() != head.bytes) throw_damaged("a block of entries is missing");
  return bytes;
}

std::vector<Row> Runs::rows_of(const Head& head) {
  const Bytes bytes = bytes_of(head);
  std::vector<Row> rows;
  for (ByteReader in(bytes); in.remaining() > 0;)
    rows.push_back(get_row(in, rows.empty() ? head.first : rows.back().key));
  return rows;
}

void Runs::drop(const Head& head) {
  drop_head_.run(index_key(head.run, head.last));
  drop_block_.run(head.block);
  drop_marks_.run(head.block);
}

void Runs::write(Run run, std::span<const Row> rows) {
  while (!rows.empty()) {
    Bytes bytes;
    Bytes marks;
    ByteWriter out(bytes);
    const RowKey first = rows.front().key;
    RowKey last = first;
    for (; !rows.empty() && bytes.size() < kBlockBytes; rows = rows.subspan(1)) {
      const RowKey& key = rows.front().key;
      if (marks.empty() || !in_one_branch(key, last, Level::kStream))
        ByteWriter(marks).put(mark_of_stream(key));
      put_row(out, rows.front(), std::exchange(last, key));
    }
    add_block_.run(bytes, checksum(bytes) ^ checksum(last.bytes));
    const uint64_t block = sqlite3_last_insert_rowid(database_.handle());
    add_marks_.run(block, marks, checksum(marks) ^ checksum(last.bytes));
    Bytes head;
    ByteWriter line(head);
    put_key(line, first, last, Level::kEntry);
    line.put_varint(block);
    line.put_varint(bytes.size());
    const Bytes key = index_key(run, last);
    add_head_.run(key, head, checksum(key) ^ checksum(head));
  }
}

// The parts of a copy, a backup or a merge do not overlap, and so make one run.
void Runs::add(std::span<const Row> rows) {
  if (rows.empty()) return;
  const RowKey day = day_key(rows.front().key);
  const auto is_merged = [&](Run run) { return day == merged_day_ && merged_.contains(run); };
  Run fresh = 0;
  for (const Run run : runs_of(day)) {
    fresh = run + 1;
    if (is_merged(run)) continue;
    const std::optional<Head> next = find(run, rows.front().key);
    if (!next || rows.back().key < next->first) return write(run, rows);
  }
  while (is_merged(fresh)) ++fresh;
  write(fresh, rows);
  due_.insert(day);
}

void Runs::erase(std::span<const Row> rows) {
  if (rows.empty()) return;
  const auto goes = [&](const Row& row) {
    return std::ranges::binary_search(rows, row.key, std::less{}, &Row::key);
  };
  for (const Run run : runs_of(rows.front().key)) {
    for (auto next = rows.begin(); next != rows.end();) {
      const std::optional<Head> head = find(run, next->key);
      if (!head || rows.back().key < head->first) break;
      next = std::ranges::upper_bound(rows, head->last, std::less{}, &Row::key);
      std::vector<Row> left = rows_of(*head);
      if (std::erase_if(left, goes) == 0) continue;
      drop(*head);
      write(run, left);
    }
  }
}

void Runs::read_streams(std::span<const RowKey> streams, std::vector<Row>& rows) {
  if (streams.empty()) return;
  const auto take = [&](const Head& head, std::span<const RowKey> wanted) {
    if (!may_have(head, wanted)) return;
    for (Row& row : rows_of(head)) {
      while (!wanted.empty() && branch(wanted.front(), Level::kStream).last < row.key)
        wanted = wanted.subspan(1);
      if (!wanted.empty() && !(row.key < wanted.front())) rows.push_back(std::move(row));
    }
  };
  for (const Run run : runs_of(streams.front())) {
    for (std::optional<Head> head = find(run, streams.front()); head;) {
      const auto from_stream_of = [&](const RowKey& key) {
        return std::ranges::lower_bound(streams, branch(key, Level::kStream).first, std::less{});
      };
      take(*head, {from_stream_of(head->first), std::ranges::upper_bound(streams, head->last, std::less{})});
      const RowKey after = key_after(head->last, Level::kEntry).value();
      const auto next = from_stream_of(after);
      head = next == streams.end() ? std::nullopt : find(run, std::max(after, *next));
    }
  }
}

std::set<Runs::Run> Runs::worth_merging(const RowKey& day) {
  if (count(day) < kGrowth) return {};
  std::vector<std::pair<uint64_t, Run>> sizes;
  heads_.each(
      [&](const Statement& result) {
        const Head head = head_in(result);
        if (day_key(head.last) != day) return false;
        if (sizes.empty() || sizes.back().second != head.run) sizes.emplace_back(0, head.run);
        sizes.back().first += head.bytes;
        return true;
      },
      index_key(0, day));
  std::ranges::sort(sizes);
  std::set<Run> smaller;
  std::set<Run> chosen;
  uint64_t total = 0;
  for (const auto& [bytes, run] : sizes) {
    smaller.insert(run);
    total += bytes;
    if (kGrowth * bytes <= total || (smaller.size() > kGrowth && bytes <= kSmallRunBytes)) chosen = smaller;
  }
  return chosen;
}

// It takes all that those runs have up to one key. What their blocks have beyond it stays in them.
void Runs::merge_some() {
  while (merged_.empty() && !due_.empty()) {
    merged_day_ = *due_.begin();
    merged_ = worth_merging(merged_day_);
    if (merged_.empty()) due_.erase(merged_day_);
  }
  std::vector<Head> heads;
  RowKey last = branch(merged_day_, Level::kDay).last;
  const size_t blocks_each = 1 + kBlocksInAStep / std::max<size_t>(merged_.size(), 1);
  for (const Run run : merged_) {
    std::optional<Head> head = find(run, merged_day_);
    for (size_t taken = 0; head && taken < blocks_each; ++taken) {
      heads.push_back(*head);
      head = find(run, key_after(heads.back().last, Level::kEntry).value());
    }
    if (head) last = std::min(last, heads.back().last);
  }
  std::vector<Row> rows;
  for (const Head& head : heads) {
    if (last < head.first) continue;
    std::vector<Row> found = rows_of(head);
    const auto beyond = std::ranges::upper_bound(found, last, std::less{}, &Row::key);
    drop(head);
    write(head.run, {beyond, found.end()});
    std::move(found.begin(), beyond, std::back_inserter(rows));
  }
  normalize(rows);
  add(rows);
  if (last == branch(merged_day_, Level::kDay).last) merged_.clear();
}

Runs::Reader::Reader(Runs& runs, const KeyRange& range) : runs_(runs), range_(range), unopened_(range.first) {
  advance();
}

void Runs::Reader::open_next_day() {
  const std::optional<Head> any = runs_.first_from(0, day_key(*unopened_));
  const RowKey from = std::max(*std::exchange(unopened_, {}), any ? day_key(any->last) : RowKey{});
  if (!any || range_.last < from) return;
  if (branch(from, Level::kDay).last < range_.last) unopened_ = key_after(from, Level::kDay);
  cursors_.clear();
  for (const Run run : runs_.runs_of(from)) {
    std::optional<Head> head = runs_.find(run, from);
    if (head && !(range_.last < head->first)) cursors_.push_back({*head});
  }
  for (Cursor& cursor : cursors_) {
    bool has_row = step(cursor);
    while (has_row && cursor.row.key < from) has_row = step(cursor);
    if (has_row) order_.push_back(&cursor);
  }
  std::ranges::sort(order_, [](const Cursor* a, const Cursor* b) { return b->row.key < a->row.key; });
}

// Says whether the run has another row in the range.
bool Runs::Reader::step(Cursor& cursor) {
  if (cursor.offset == cursor.head.bytes) {
    const RowKey after = key_after(cursor.head.last, Level::kEntry).value();
    std::optional<Head> next = runs_.find(cursor.head.run, after);
    if (!next || range_.last < next->first) return false;
    cursor = {*next};
  }
  if (cursor.offset == 0) {
    give_way();
    cursor.bytes = runs_.bytes_of(cursor.head);
    cursor.row.key = cursor.head.first;
  }
  ByteReader in(ByteView(cursor.bytes).subspan(cursor.offset));
  cursor.row = get_row(in, cursor.row.key);
  cursor.offset = cursor.bytes.size() - in.remaining();
  return !(range_.last < cursor.row.key);
}

// A stream's entries are mostly in one run, so the cursor that has just stepped seldom moves far.
void Runs::Reader::advance() {
  row_.reset();
  while (order_.empty() && unopened_) open_next_day();
  while (!order_.empty() && (!row_ || order_.back()->row.key == row_->key)) {
    Cursor& least = *order_.back();
    row_ ? void(merge(*row_, least.row)) : void(row_ = std::move(least.row));
    if (!step(least)) {
      order_.pop_back();
      continue;
    }
    for (size_t i = order_.size() - 1; i > 0 && order_[i - 1]->row.key < least.row.key; --i)
      std::swap(order_[i - 1], order_[i]);
  }
}

}  // namespace sidelink::ledger
