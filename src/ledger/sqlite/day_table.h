// The table that says which days' files belong to a ledger file, and the rows that are in them.
//
// A file is synced before the table names it, and deleted only after a commit that no longer does. So a crash
// can leave a file too many. One that is named and cannot be read stays named: its rows never pass for
// absent.
#pragma once

#include "ledger/rows/store.h"
#include "ledger/sqlite/database.h"
#include "ledger/sqlite/day_folder.h"

namespace sidelink::ledger {

// Nothing is known against the ledger file itself.
struct DayFileDamaged : DatabaseError {
  DayFileDamaged(const DayLabel& damaged, const std::string& what)
      : DatabaseError(SQLITE_CORRUPT, what), label(damaged) {}
  DayLabel label;
};

// Every call may throw DatabaseError. A range is within one shard.
class DayTable {
 public:
  DayTable(const Database& database, const std::filesystem::path& ledger_file);

  const DayFolder& folder() const { return folder_; }
  std::vector<DayLabel> labels(Shard shard, Day first = {}, Day last = kNoDay);  // ascending
  std::optional<DayLabel> find(Shard shard, StreamId statement);
  const DayFile& open(const DayLabel& label);       // until the next call
  const DayFile& open_anew(const DayLabel& label);  // a sound copy may have taken its place
  void check(const DayLabel& label);                // every byte

  // The first so many rows in the range.
  std::vector<Row> rows(const KeyRange& range, size_t limit);
  // Of the branches that the listing touches, at least as many as fill its page. Two files can each have a
  // part of one.
  std::vector<Summary> digests(const Listing& listing);
  // Takes out, of these rows in key order, those that a file has.
  void drop_held(std::vector<Row>& rows);

  // It takes the place of any other file of its statement.
  void add(const DayFile& file, bool just_written);
  void remove(Shard shard, StreamId statement);
  void delete_removed();  // after the commit

  // For as long as it is set, the files' rows are left out.
  bool hidden = false;

 private:
  void each_label(Shard shard, Day first, Day last, const std::function<bool(const DayLabel&)>& visit);
  void each_label(const KeyRange& range, const std::function<bool(const DayLabel&, size_t section)>& visit);
  void expect(const DayLabel& label, const Result<>& read);

  DayFolder folder_;
  Statement select_, insert_, delete_;
  std::optional<DayFile> open_;
  std::vector<DayLabel> removed_;
};

}  // namespace sidelink::ledger
