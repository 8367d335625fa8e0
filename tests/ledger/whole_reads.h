// Reads that hold all of their result in memory, which the product never needs.
#pragma once

#include "ledger/billing/statement.h"
#include "ledger/query/bill.h"
#include "ledger/query/doubts.h"
#include "ledger/query/sections.h"
#include "ledger/sqlite/backup.h"
#include "ledger/sqlite/restore.h"

namespace sidelink::ledger {

// The writers' own entries, as far as closing has not packed them.
inline Result<std::vector<LedgerEntry>> read_entries(const Layout& layout, const Filter& filter,
                                                     const AskSite& ask) {
  std::vector<Row> rows;
  const auto read = [&](Shard shard) {
    return read_rows(layout, {layout.fingerprint(), shard, filter}, ask, append_to(rows));
  };
  return for_each_shard(filter, 1, read).map([&] {
    std::vector<LedgerEntry> entries(rows.size());
    std::ranges::transform(rows, entries.begin(), to_entry);
    return entries;
  });
}

inline Result<std::vector<BillLine>> bill_from_backup(const std::filesystem::path& backup,
                                                      const Filter& filter, const Grouping& grouping) {
  return open_backup(backup).and_then([&](const AskSite& ask) {
    return narrow_to_backup(backup, filter).and_then([&](const Filter& narrowed) {
      return read_bill(lone_layout(), narrowed, grouping, ask);
    });
  });
}

inline Result<Restored> restore_all(const std::filesystem::path& backup,
                                    const std::filesystem::path& folder) {
  return restore_backup(backup, folder, {});
}

inline Result<Doubts> read_doubts(const Layout& layout, const Filter& filter, const AskSite& ask) {
  return read_with_doubts(layout, filter, ask, 1, [] { return Result<>{}; });
}

inline Sheet statement_of(const std::vector<BillLine>& lines, const StatementForm& form) {
  BillLine total;
  for (const BillLine& line : lines) add_figures(total, line);
  Sheet sheet = form.frame(total);
  for (const BillLine& line : lines) sheet.rows.push_back(form.row(line));
  return sheet;
}

}  // namespace sidelink::ledger
