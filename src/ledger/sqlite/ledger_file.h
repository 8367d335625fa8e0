// A relay's ledger file, or a backup: its rows, its log and its membership. schema.h has the format.
#pragma once

#include "ledger/rows/live_rows.h"
#include "ledger/sqlite/day_table.h"
#include "ledger/sqlite/entry_table.h"
#include "ledger/sqlite/fleet_mark.h"
#include "ledger/sqlite/log.h"

namespace sidelink::ledger {

// Something other than this process has deleted the file, or put an older one in its place.
struct FileChanged : DatabaseError {
  explicit FileChanged(const std::string& what) : DatabaseError(SQLITE_IOERR, what) {}
};

inline constexpr const char* kAnotherFleetsLedger =
    "it is another fleet's ledger, and is left as it is; give this relay its own folder, or an empty one";

// Every call may throw DatabaseError.
class LedgerFile {
 public:
  // Writing makes the file if it is missing. An older one is converted as it is opened. Given a fleet, it
  // refuses any other's file, and writing marks one that has no mark.
  LedgerFile(const std::filesystem::path& path, Database::Access access, const std::string& vfs = {},
             const FleetMark& own = {});

  Database& database() { return database_; }
  int version_found() const { return version_found_; }

  // Merges rows, which are in key order, into the tables.
  void merge(std::span<const Row> rows);
  EntryTable& entries() { return entries_; }
  void merge_some_runs();
  // The same for the rows of a file that has been checked. It is copied into days/ unless a sound copy is
  // there. One that the caller has just written or synced there is not read again. It takes the place of a
  // damaged file of its statement, unless that weighed more.
  void adopt(const DayFile& file, bool just_written = false);
  bool is_decided(const DayLabel& label);
  DayTable& files() { return files_; }
  // The decided statements of which some rows are in no file.
  std::vector<Proposal> unfiled_statements(Shard shard);
  // Takes out, of these rows in key order, those that have not grown since they were read. One that is in a
  // day's file takes all of that with it, since a statement is only ever dropped whole.
  void erase(std::span<const Row> rows);
  // It leaves the log out, but for `unfolded`: its cars down to Level::kCar, and its rows below.
  Page list(const Listing& listing, const LiveRows::Growth& unfolded = {});
  // One snapshot of these ascending ranges, with the log merged in. If the file's writer is at hand, its
  // `live` rows stand for the log.
  void scan(std::span<const KeyRange> ranges, const RowVisitor& visit, const LiveRows* live = nullptr,
            Cut before = {});
  std::vector<Summary> skim(std::span<const KeyRange> ranges, std::span<const Row> legs,
                            const RowVisitor& visit, const LiveRows& live, Cut before);  // as RowSource's
  std::vector<RowKey> days(const KeyRange& range, const LiveRows* live = nullptr);  // as RowSource::days()
  // Checks whole car-days against their digests, from `first` on, until about that many rows have been read.
  // Their days' digests are checked too. Gives where to go on, or nothing at the end. It leaves the days'
  // files out.
  std::optional<RowKey> scrub(const RowKey& first, size_t rows);

  void append_log(uint64_t id, const Bytes& rows);  // from batch_for_log()
  void read_log(const std::function<void(uint64_t id, std::span<const Row>)>& visit) {
    ledger::read_log(database_, visit);
  }
  void drop_log_before(uint64_t id);

  std::vector<Row> outbox(const KeyRange& range = all_keys(), size_t limit = SIZE_MAX);
  std::vector<Row> outbox_at_start();       // as Store::take_outbox()
  void change_outbox(const StoreJob& job);  // of kind kKeep or kForget

  bool is_a_relays();  // a relay has run on it, or it was restored for one
  Membership membership();
  void set_membership(const Membership& membership);

  uint64_t commits();
  // Throws FileChanged if the file has had fewer commits than that, or is no longer under its name.
  void expect_commits(uint64_t count);
  void set_commits(uint64_t count);
  // The first and last day of a backup that has only those, and states what was due in them.
  std::optional<std::pair<Day, Day>> period();
  void set_period(Day first, Day last);
  FleetMark fleet();
  // Why the machine that made a backup could not vouch for it. It is empty if that could.
  std::string doubt();
  void set_doubt(const std::string& doubt);

 private:
  // Calls `visit` with each part of the range that lies in one table, in order, until it returns false.
  void each_part(const KeyRange& range, const std::function<bool(RowTable&, const KeyRange&)>& visit);
  void each_row(const KeyRange& range, const RowTable::Visitor& visit);
  void each_row(const KeyRange& range, std::span<const Row>& unfolded, const RowTable::Visitor& visit);
  ClosedDays closed_days(Shard shard);
  bool each_closed_row(KeyRange range, const RowTable::Visitor& visit);
  std::vector<Row> unfiled_rows(Shard shard, StreamId statement);
  void each_run(std::span<const Row> rows,
                const std::function<void(RowTable&, std::span<const Row>, bool packed)>& change);
  bool read_record(uint64_t id, const std::function<void(ByteReader&)>& read);
  void write_record(uint64_t id, const Bytes& bytes);
  void without_zeroing(const std::function<void()>& work);
  void check_day(const RowKey& key);

  Database database_;
  int version_found_;
  EntryTable entries_;
  RowTable closed_;
  DayTable files_;
  Statement append_log_, drop_log_, read_record_, write_record_;
  LogReader log_{database_};
};

}  // namespace sidelink::ledger
