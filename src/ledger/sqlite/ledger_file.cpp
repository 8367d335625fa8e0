#include "ledger/sqlite/ledger_file.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>

#include "ledger/sqlite/schema.h"

namespace sidelink::ledger {
namespace {

// The rows of the table `membership`.
enum RecordId : uint8_t { kSites, kDetails, kDiskRecord, kCommits, kPeriod, kMoves = 6, kFleet, kDoubt };

constexpr size_t kFiledRowsAtOnce = 128;

// Visits the rows that `each` gives, with `others` merged in. It uses those up, as far as the range goes.
bool each_merged(const KeyRange& range, std::span<const Row>& others, const auto& each,
                 const RowTable::Visitor& visit) {
  bool going = true;
  const auto visit_others = [&](const auto& is_due) {
    for (; going && !others.empty() && is_due(others.front().key); others = others.subspan(1)) {
      if (Row row = others.front(); range.holds(row.key)) going = visit(row);
    }
  };
  each(range, [&](Row& row) {
    visit_others([&](const RowKey& key) { return key < row.key; });
    if (!others.empty() && others.front().key == row.key) {
      merge(row, others.front());
      others = others.subspan(1);
    }
    return going = going && visit(row);
  });
  visit_others([&](const RowKey& key) { return !(range.last < key); });
  return going;
}

}  // namespace

LedgerFile::LedgerFile(const std::filesystem::path& path, Database::Access access, const std::string& vfs,
                       const FleetMark& own)
    : database_(path, access, vfs),
      version_found_(open_schema(database_, access)),
      entries_(database_),
      closed_(database_, RowTable::Holds::kClosedDays),
      files_(database_, path),
      append_log_(database_, "INSERT INTO log VALUES (?, ?, ?)"),
      drop_log_(database_, "DELETE FROM log WHERE id < ?"),
      read_record_(database_, "SELECT * FROM membership WHERE id = ?"),
      write_record_(database_, "REPLACE INTO membership VALUES (?, ?, ?)") {
  if (!own) return;
  const FleetMark found = fleet();
  if (are_of_two_fleets(found, own)) throw DatabaseError(SQLITE_MISMATCH, kAnotherFleetsLedger);
  if (!found && access == Database::Access::kWrite) write_record(kFleet, Bytes(own->begin(), own->end()));
}

void LedgerFile::each_part(const KeyRange& range,
                           const std::function<bool(RowTable&, const KeyRange&)>& visit) {
  const auto visit_part = [&](RowTable& table, const KeyRange& whole) {
    const KeyRange part{std::max(range.first, whole.first), std::min(range.last, whole.last)};
    return part.last < part.first || visit(table, part);
  };
  for (size_t shard = range.first.shard(); shard <= range.last.shard(); ++shard) {
    const KeyRange all = shard_range(shard);
    if (!visit_part(entries_, branch(all.first, Level::kSection))) return;
    if (!visit_part(closed_, {car_day_key(shard, Section::kBallots, {}), all.last})) return;
  }
}

void LedgerFile::each_row(const KeyRange& range, const RowTable::Visitor& visit) {
  each_part(range, [&](RowTable& table, const KeyRange& part) {
    return &table == &closed_ ? each_closed_row(part, visit) : table.each_row(part, visit);
  });
}

bool LedgerFile::each_closed_row(KeyRange range, const RowTable::Visitor& visit) {
  const auto in_table = [&](const KeyRange& part, const auto& each) { closed_.each_row(part, each); };
  for (;;) {
    const std::vector<Row> filed = files_.rows(range, kFiledRowsAtOnce);
    const KeyRange part{range.first, filed.size() < kFiledRowsAtOnce ? range.last : filed.back().key};
    if (std::span<const Row> others = filed; !each_merged(part, others, in_table, visit)) return false;
    if (part.last == range.last) return true;
    range.first = key_after(part.last, Level::kEntry).value();
  }
}

void LedgerFile::each_run(std::span<const Row> rows,
                          const std::function<void(RowTable&, std::span<const Row>, bool)>& change) {
  while (!rows.empty()) {
    const Section section = rows.front().key.section();
    const size_t count =
        std::ranges::find_if(rows, [&](const Row& row) { return row.key.section() != section; }) -
        rows.begin();
    change(section == Section::kEntries ? static_cast<RowTable&>(entries_) : closed_, rows.first(count),
           is_packed(section));
    rows = rows.subspan(count);
  }
}

// A row is never in both the table and a file, where its two digests would cancel.
void LedgerFile::merge(std::span<const Row> rows) {
  each_run(rows, [&](RowTable& table, std::span<const Row> run, bool packed) {
    if (!packed) return table.merge(run);
    std::vector<Row> lacking(run.begin(), run.end());
    files_.drop_held(lacking);
    table.merge(lacking);
  });
}

void LedgerFile::erase(std::span<const Row> rows) {
  each_run(rows, [&](RowTable& table, std::span<const Row> run, bool packed) {
    table.erase(run);
    if (!packed) return;
    for_each_branch(run, Level::kStream, [&](std::span<const Row> record) {
      files_.remove(record.front().key.shard(), to_entry_key(record.front().key).stream);
    });
  });
}

std::vector<Row> LedgerFile::unfiled_rows(Shard shard, StreamId statement) {
  std::vector<Row> rows;
  for (const KeyRange& range : packed_ranges(shard, day_of(statement))) {
    closed_.each_row(range, [&](Row& row) {
      if (to_entry_key(row.key).stream == statement) rows.push_back(std::move(row));
      return true;
    });
  }
  return rows;
}

// Whatever else there is of the statement stays, in the table.
void LedgerFile::adopt(const DayFile& file, bool just_written) {
  const DayLabel& label = file.label();
  std::vector<Row> others = unfiled_rows(label.shard, label.statement);
  closed_.erase(others);
  if (const std::optional<DayLabel> held = files_.find(label.shard, label.statement); held && held != label) {
    try {
      for (const KeyRange& range : packed_ranges(label.shard, label.day()))
        std::ranges::move(files_.rows(range, SIZE_MAX), std::back_inserter(others));
    } catch (const DayFileDamaged& error) {
      if (error.label != held || label.weight < held->weight) throw;
    }
    normalize(others);
  }
  files_.add(file, just_written);
  merge(others);
}

bool LedgerFile::is_decided(const DayLabel& label) {
  const std::vector<Proposal> decided = closed_days(label.shard).decided(label.day(), label.day());
  return std::ranges::count(decided, label.statement, &Proposal::id) > 0;
}

ClosedDays LedgerFile::closed_days(Shard shard) {
  return ClosedDays(list({ballots_of(shard), Level::kEntry, SIZE_MAX}).rows);
}

std::vector<Proposal> LedgerFile::unfiled_statements(Shard shard) {
  const Transaction snapshot(database_);
  std::set<Day> days;
  for (const Section section : kPackedSections) {
    closed_.each_digest(branch(car_day_key(shard, section, {}), Level::kSection), Level::kDay,
                        [&](const Summary& day) {
                          days.insert(day.key.day());
                          return true;
                        });
  }
  if (days.empty()) return {};
  std::vector<Proposal> decided = closed_days(shard).decided();
  std::erase_if(decided, [&](const Proposal& each) {
    const auto has_none = [&](const KeyRange& range) {
      return closed_.each_row(range,
                              [&](const Row& row) { return to_entry_key(row.key).stream != each.id(); });
    };
    return !days.contains(each.day) || std::ranges::all_of(packed_ranges(shard, each.day), has_none);
  });
  return decided;
}

// It uses `unfolded` up.
void LedgerFile::each_row(const KeyRange& range, std::span<const Row>& unfolded,
                          const RowTable::Visitor& visit) {
  each_merged(
      range, unfolded, [&](const KeyRange& all, const auto& each) { each_row(all, each); }, visit);
}

Page LedgerFile::list(const Listing& listing, const LiveRows::Growth& unfolded) {
  PageBuilder page(listing);
  if (listing.level != Level::kDay && listing.level != Level::kCar) {
    std::span<const Row> rows = unfolded.rows;
    each_row(listing.range, rows, [&](const Row& row) { return page.add(row); });
    return page.take();
  }
  bool going = true;
  std::span<const Summary> cars = unfolded.cars;
  const auto add_before = [&](std::span<const Summary>& others, const RowKey& end) {
    for (; going && !others.empty() && others.front().key < end; others = others.subspan(1))
      going = page.add(others.front());
  };
  each_part(listing.range, [&](RowTable& table, const KeyRange& part) {
    const bool closed = &table == &closed_;
    if (closed) add_before(cars, part.first);
    const std::vector<Summary> filed =
        closed && going ? files_.digests({part, listing.level, listing.limit}) : std::vector<Summary>();
    std::span<const Summary> others = filed;
    table.each_digest(part, listing.level, [&](const Summary& summary) {
      add_before(closed ? others : cars, summary.key);
      return going = going && page.add(summary);
    });
    add_before(others, all_keys().last);
    return going;
  });
  add_before(cars, all_keys().last);
  return page.take();
}

// Here and in scan(), the live rows are read first. Any that is folded by then is in the snapshot.
std::vector<RowKey> LedgerFile::days(const KeyRange& range, const LiveRows* live) {
  std::set<RowKey> keys = live != nullptr ? live->unfolded_days(range) : std::set<RowKey>();
  const Transaction snapshot(database_);
  if (live == nullptr) keys = log_.days(range);
  for (const Summary& day : list({range, Level::kDay, SIZE_MAX}).summaries) keys.insert(day.key);
  return {keys.begin(), keys.end()};
}

void LedgerFile::scan(std::span<const KeyRange> ranges, const RowVisitor& visit, const LiveRows* live,
                      Cut before) {
  if (ranges.empty()) return;
  const KeyRange all{ranges.front().first, ranges.back().last};
  std::vector<Row> logged = live != nullptr ? live->unfolded(all, before) : std::vector<Row>();
  const Transaction snapshot(database_);
  if (live == nullptr) logged = log_.rows(all);

  std::span<const Row> unfolded = logged;
  for (const KeyRange& range : ranges) {
    each_row(range, unfolded, [&](const Row& row) {
      visit(row);
      return true;
    });
  }
}

std::vector<Summary> LedgerFile::skim(std::span<const KeyRange> ranges, std::span<const Row> legs,
                                      const RowVisitor& visit, const LiveRows& live, Cut before) {
  std::vector<Summary> rests;
  for (const KeyRange& range : ranges) {
    std::vector<Row> rows = live.unfolded(range, before);
    std::vector<RowKey> wanted(rows.size());
    std::ranges::transform(rows, wanted.begin(), [](const Row& row) { return leg_of(row.key).first; });
    for (const Row& row : legs) {
      if (range.holds(row.key)) wanted.push_back(leg_of(row.key).first);
    }
    std::ranges::inplace_merge(wanted, wanted.begin() + std::ssize(rows), std::less{});
    const Transaction snapshot(database_);
    std::vector<Summary> cars = list({range, Level::kCar, SIZE_MAX}).summaries;
    auto car = cars.begin();
    for (Row& row : entries_.of_streams(wanted)) {
      if (!std::ranges::binary_search(wanted, leg_of(row.key).first, std::less{})) continue;
      while (car != cars.end() && !in_one_branch(car->key, row.key, Level::kCar)) ++car;
      if (car == cars.end()) throw_damaged("a car's entries have no digest");
      car->digest ^= digest(row);
      rows.push_back(std::move(row));
    }
    normalize(rows);
    for (const Row& row : rows) visit(row);
    rests.insert(rests.end(), cars.begin(), cars.end());
  }
  return rests;
}

// Queries find a car's days by these digests, so one that is missing or misplaced would hide entries.
void LedgerFile::check_day(const RowKey& key) {
  uint64_t difference = 0;
  for (const Level level : {Level::kDay, Level::kCar}) {
    for (const Summary& each : list({branch(key, Level::kDay), level, SIZE_MAX}).summaries)
      difference ^= each.digest;
  }
  if (difference != 0) throw_damaged("a day's entries do not match their digest");
}

std::optional<RowKey> LedgerFile::scrub(const RowKey& first, size_t rows) {
  constexpr size_t kCarDaysAtOnce = 256;
  const absl::Cleanup show_files = [this, was = std::exchange(files_.hidden, true)] { files_.hidden = was; };
  const Page cars = list({{first, shard_range(kShards - 1).last}, Level::kCar, kCarDaysAtOnce});
  if (cars.summaries.empty()) return std::nullopt;
  size_t read = 0;
  std::optional<RowKey> day;  // that was checked last
  if (const RowKey begun = branch(first, Level::kDay).first; begun != first) day = begun;
  std::optional<RowKey> next;
  auto car = cars.summaries.begin();
  uint64_t found = 0;
  const auto end_car = [&] {
    if (std::exchange(found, 0) != car->digest) throw_damaged("a car's entries do not match their digest");
    if (const RowKey own = branch(car->key, Level::kDay).first; std::exchange(day, own) != own)
      check_day(own);
    ++car;
  };
  each_row({car->key, branch(cars.summaries.back().key, Level::kCar).last}, [&](const Row& row) {
    while (!in_one_branch(car->key, row.key, Level::kCar)) {
      if (row.key < car->key) throw_damaged("a car's entries have no digest");
      end_car();
      if (read < rows) continue;
      next = branch(car->key, in_one_branch(car->key, *day, Level::kDay) ? Level::kCar : Level::kDay).first;
      return false;
    }
    found ^= digest(row);
    read += 1 + row.payload.size() / 64;
    return true;
  });
  if (next) return next;
  while (car != cars.summaries.end()) end_car();
  return cars.more ? key_after(cars.summaries.back().key, Level::kCar) : std::nullopt;
}

void LedgerFile::append_log(uint64_t id, const Bytes& rows) { append_log_.run(id, rows, checksum(rows)); }

// Debian's SQLite would write each page that is freed once more, as zeros. These are soon filled again.
void LedgerFile::without_zeroing(const std::function<void()>& work) {
  database_.execute("PRAGMA secure_delete = FAST");
  work();
  database_.execute("PRAGMA secure_delete = ON");
}

void LedgerFile::drop_log_before(uint64_t id) {
  without_zeroing([&] { drop_log_.run(id); });
}

void LedgerFile::merge_some_runs() {
  without_zeroing([&] { entries_.runs().merge_some(); });
}

std::vector<Row> LedgerFile::outbox(const KeyRange& range, size_t limit) {
  std::vector<Row> rows;
  Statement(database_, "SELECT * FROM outbox WHERE key BETWEEN ? AND ? ORDER BY key")
      .each(
          [&](const Statement& result) {
            std::ranges::move(logged_batch(result), std::back_inserter(rows));
            return rows.size() < limit;
          },
          range.first.bytes, range.last.bytes);
  return rows;
}

std::vector<Row> LedgerFile::outbox_at_start() {
  std::vector<Row> rows;
  for (size_t shard = 0; shard < kShards; ++shard)
    std::ranges::move(outbox(shard_range(shard), kOutboxShardRows), std::back_inserter(rows));
  return rows;
}

void LedgerFile::change_outbox(const StoreJob& job) {
  if (job.outbox.empty()) return;
  const bool keeping = job.kind == StoreJob::Kind::kKeep;
  Statement find(database_, "SELECT * FROM outbox WHERE key = ?");
  Statement change(database_,
                   keeping ? "REPLACE INTO outbox VALUES (?, ?, ?)" : "DELETE FROM outbox WHERE key = ?");
  for (Row row : job.outbox) {
    bool larger_there = false;
    find.each(
        [&](const Statement& result) {
          for (const Row& kept : logged_batch(result)) larger_there = ledger::merge(row, kept);
          return false;
        },
        row.key.bytes);
    if (keeping) {
      Bytes bytes;
      ByteWriter out(bytes);
      put_rows(out, {&row, 1});
      change.run(row.key.bytes, bytes, checksum(bytes));
    } else if (!larger_there) {
      change.run(row.key.bytes);
    }
  }
}

bool LedgerFile::read_record(uint64_t id, const std::function<void(ByteReader&)>& read) {
  bool found = false;
  read_record_.each(
      [&](const Statement& result) {
        ByteReader in = checked_blob(result);
        read(in);
        found = true;
        return false;
      },
      id);
  return found;
}

void LedgerFile::write_record(uint64_t id, const Bytes& bytes) {
  write_record_.run(id, bytes, checksum(bytes));
}

bool LedgerFile::is_a_relays() {
  return read_record(kSites, [](ByteReader&) {});
}

Membership LedgerFile::membership() {
  Membership membership;
  bool has_caught_up = true;
  read_record(kSites, [&](ByteReader& in) {
    for (auto count = in.get<uint16_t>(); count > 0; --count) membership.sites.push_back(in.get<SiteId>());
  });
  read_record(kDetails, [&](ByteReader& in) { has_caught_up = decode_details(in, membership); });
  const bool has_record =
      read_record(kDiskRecord, [&](ByteReader& in) { membership.record = decode_disk_record(in); });
  read_record(kMoves, [&](ByteReader& in) { decode_moves(in, membership); });
  // Formats 1 to 4 say only whether the whole file has caught up.
  if (!has_record && has_caught_up && !membership.sites.empty()) membership.record.held.set();
  return membership;
}

void LedgerFile::set_membership(const Membership& membership) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(static_cast<uint16_t>(membership.sites.size()));
  for (const SiteId site : membership.sites) out.put(site);
  write_record(kSites, bytes);
  write_record(kDetails, encode_details(membership));
  write_record(kDiskRecord, encode(membership.record));
  write_record(kMoves, encode_moves(membership));
}

uint64_t LedgerFile::commits() {
  uint64_t count = 0;
  read_record(kCommits, [&](ByteReader& in) { count = in.get<uint64_t>(); });
  return count;
}

void LedgerFile::expect_commits(uint64_t count) {
  if (database_.has_moved()) throw FileChanged("it was deleted or replaced");
  if (commits() < count) throw FileChanged("it was put back to an older copy");
}

void LedgerFile::set_commits(uint64_t count) {
  Bytes bytes;
  ByteWriter(bytes).put(count);
  write_record(kCommits, bytes);
}

std::optional<std::pair<Day, Day>> LedgerFile::period() {
  std::optional<std::pair<Day, Day>> days;
  read_record(kPeriod, [&](ByteReader& in) {
    const Day first{std::chrono::days(in.get<uint16_t>())};
    days.emplace(first, Day{std::chrono::days(in.get<uint16_t>())});
  });
  return days;
}

FleetMark LedgerFile::fleet() {
  FleetMark mark;
  read_record(kFleet, [&](ByteReader& in) { mark = in.get_array<sizeof(wire::PublicKey)>(); });
  return mark;
}

std::string LedgerFile::doubt() {
  std::string text;
  read_record(kDoubt, [&](ByteReader& in) {
    const ByteView bytes = in.get_bytes(in.remaining());
    text.assign(bytes.begin(), bytes.end());
  });
  return text;
}

void LedgerFile::set_doubt(const std::string& doubt) {
  if (!doubt.empty()) write_record(kDoubt, Bytes(doubt.begin(), doubt.end()));
}

void LedgerFile::set_period(Day first, Day last) {
  Bytes bytes;
  for (const Day day : {first, last})
    ByteWriter(bytes).put(static_cast<uint16_t>(day.time_since_epoch().count()));
  write_record(kPeriod, bytes);
}

}  // namespace sidelink::ledger
