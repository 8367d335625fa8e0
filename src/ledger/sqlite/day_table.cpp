#include "ledger/sqlite/day_table.h"

#include "ledger/sqlite/schema.h"

namespace sidelink::ledger {
namespace {

Bytes key_of(Shard shard, StreamId statement) {
  Bytes key;
  ByteWriter out(key);
  out.put(shard);
  out.put(statement);
  return key;
}

}  // namespace

DayTable::DayTable(const Database& database, const std::filesystem::path& ledger_file)
    : folder_(ledger_file),
      select_(database, "SELECT * FROM files WHERE key BETWEEN ? AND ? ORDER BY key"),
      insert_(database, "INSERT INTO files VALUES (?, ?, ?)"),
      delete_(database, "DELETE FROM files WHERE key = ?") {}

void DayTable::each_label(Shard shard, Day first, Day last,
                          const std::function<bool(const DayLabel&)>& visit) {
  select_.each(
      [&](const Statement& result) {
        ByteReader in = checked_blob(result);
        const DayLabel label = get_label(in);
        if (!std::ranges::equal(result.blob(0), key_of(label.shard, label.statement)))
          throw_damaged("a day's file is under another's key");
        return visit(label);
      },
      key_of(shard, make_stream_id(std::max(first, Day{}), 0)),
      key_of(shard, make_stream_id(std::min(last, kNoDay), UINT64_MAX)));
}

// Section by section, those that have rows there.
void DayTable::each_label(const KeyRange& range, const std::function<bool(const DayLabel&, size_t)>& visit) {
  bool going = !hidden;
  for (size_t i = 0; i < kPackedSections.size() && going; ++i) {
    const Section section = kPackedSections[i];
    if (section < range.first.section() || section > range.last.section()) continue;
    each_label(range.first.shard(), section == range.first.section() ? range.first.day() : Day{},
               section == range.last.section() ? range.last.day() : kNoDay,
               [&](const DayLabel& label) { return going = label.digests[i] == 0 || visit(label, i); });
  }
}

std::vector<DayLabel> DayTable::labels(Shard shard, Day first, Day last) {
  std::vector<DayLabel> all;
  each_label(shard, first, last, [&](const DayLabel& label) {
    all.push_back(label);
    return true;
  });
  return all;
}

std::optional<DayLabel> DayTable::find(Shard shard, StreamId statement) {
  for (const DayLabel& label : labels(shard, day_of(statement), day_of(statement))) {
    if (label.statement == statement) return label;
  }
  return std::nullopt;
}

void DayTable::expect(const DayLabel& label, const Result<>& read) {
  if (read) return;
  const std::string what = fmt::format("{}: {}", folder_.path_of(label).string(), read.error().message);
  open_.reset();
  if (is_want_of_means(read.error())) throw DatabaseError(SQLITE_CANTOPEN, what);
  throw DayFileDamaged(label, what);
}

const DayFile& DayTable::open(const DayLabel& label) {
  if (!open_ || open_->label() != label)
    expect(label, folder_.open(label).map([&](DayFile file) { open_ = std::move(file); }));
  return open_.value();
}

const DayFile& DayTable::open_anew(const DayLabel& label) {
  open_.reset();
  return open(label);
}

void DayTable::check(const DayLabel& label) { expect(label, open_anew(label).check()); }

std::vector<Row> DayTable::rows(const KeyRange& range, size_t limit) {
  std::vector<Row> found;
  each_label(range, [&](const DayLabel& label, size_t section) {
    const KeyRange day = packed_ranges(label.shard, label.day())[section];
    if (found.size() >= limit && found.back().key < day.first) return false;
    size_t count = 0;
    const auto keep = [&](Row& row) {
      found.push_back(std::move(row));
      return ++count < limit;
    };
    expect(label, open(label).scan({std::max(range.first, day.first), std::min(range.last, day.last)}, keep));
    return true;
  });
  normalize(found);
  found.resize(std::min(found.size(), limit));
  return found;
}

std::vector<Summary> DayTable::digests(const Listing& listing) {
  const KeyRange range{branch(listing.range.first, listing.level).first,
                       branch(listing.range.last, listing.level).last};
  std::vector<Summary> found;
  size_t branches = 0;  // at least
  each_label(range, [&](const DayLabel& label, size_t section) {
    const KeyRange day = packed_ranges(label.shard, label.day())[section];
    const bool is_new_day = found.empty() || found.back().key < day.first;
    if (is_new_day && branches > listing.limit) return false;
    PageBuilder page({.level = listing.level, .limit = std::max(listing.limit, listing.limit + 1)});
    if (listing.level == Level::kDay) {
      page.add(Summary{day.first, label.digests[section]});
    } else {
      expect(label, open(label).scan({std::max(range.first, day.first), std::min(range.last, day.last)},
                                     [&](const Row& row) { return page.add(row); }));
    }
    const std::vector<Summary> more = page.take().summaries;
    branches += is_new_day ? more.size() : 0;
    found.insert(found.end(), more.begin(), more.end());
    return true;
  });
  std::ranges::sort(found, std::less{}, &Summary::key);
  return found;
}

void DayTable::drop_held(std::vector<Row>& rows) {
  std::vector<Row> held;
  for_each_branch(rows, Level::kDay, [&](std::span<const Row> day) {
    std::ranges::move(this->rows({day.front().key, day.back().key}, SIZE_MAX), std::back_inserter(held));
  });
  std::erase_if(rows, [&](const Row& row) {
    const auto found = std::ranges::lower_bound(held, row.key, std::less{}, &Row::key);
    return found != held.end() && found->key == row.key && !merge(*found, row);
  });
}

void DayTable::add(const DayFile& file, bool just_written) {
  const DayLabel& label = file.label();
  open_.reset();
  const Result<> there = folder_.open(label).and_then([&](const DayFile& found) {
    return just_written ? Result<>() : found.check().and_then([&] { return folder_.sync(label); });
  });
  if (const Result<> written = there ? there : folder_.write(file); !written)
    throw DatabaseError(SQLITE_IOERR_WRITE, written.error().message);
  remove(label.shard, label.statement);
  Bytes bytes;
  ByteWriter out(bytes);
  put_label(out, label);
  insert_.run(key_of(label.shard, label.statement), bytes, checksum(bytes));
}

void DayTable::remove(Shard shard, StreamId statement) {
  const std::optional<DayLabel> label = find(shard, statement);
  if (!label) return;
  removed_.push_back(*label);
  delete_.run(key_of(shard, statement));
}

// A transaction that failed has left its files named.
void DayTable::delete_removed() {
  for (const DayLabel& label : std::exchange(removed_, {})) {
    if (std::error_code ignored; find(label.shard, label.statement) != label)
      std::filesystem::remove(folder_.path_of(label), ignored);
  }
}

}  // namespace sidelink::ledger
