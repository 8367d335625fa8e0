// What `sidelink ledger` and its subcommands share: their common options, and reading and printing a bill.
#pragma once

#include "cli/command.h"
#include "cli/lacking.h"
#include "cli/witnesses.h"
#include "ledger/billing/bill_spool.h"
#include "ledger/billing/statement.h"
#include "ledger/service/query_client.h"

namespace sidelink::cli {

// These may stand before the subcommand's name or after it.
struct LedgerOptions {
  std::string city = "city.toml";
  std::string identity = "operator-1.key";
  std::string backup;
  std::string period, from, to;
  std::optional<uint32_t> car;
  std::string stream;
  std::optional<uint16_t> site;
  std::string format = "table";
  uint64_t lines_max = UINT64_MAX;
  bool names_sites = true;  // those that are cut off, unless the bill is one car's
};

// A subcommand, and what it does if it was given. `options` outlives both.
struct LedgerAction {
  CLI::App* app = nullptr;
  Action run;
};
LedgerAction add_reconcile(CLI::App& parent, LedgerOptions& options);
LedgerAction add_close(CLI::App& parent, LedgerOptions& options);
LedgerAction add_backup(CLI::App& parent, LedgerOptions& options);
LedgerAction add_restore(CLI::App& parent, LedgerOptions& options);
LedgerAction add_doubt(CLI::App& parent, LedgerOptions& options);

CLI::App* add_action(CLI::App& app, const char* name, const char* summary, const char* example);
CLI::Validator newest_backup();  // takes a backup, and turns a folder of them into its newest
void add_city(CLI::App& app, LedgerOptions& options);
void add_operator(CLI::App& app, LedgerOptions& options);  // the city and the identity
void add_format(CLI::App& app, LedgerOptions& options);
void add_query(CLI::App& app, LedgerOptions& options);   // the city, the identity and the period
void add_report(CLI::App& app, LedgerOptions& options);  // those, a backup to read, and the format
CLI::Validator between(double low, double high);

// With a backup of one period, the days that are left open are that period's.
Result<ledger::Filter> filter_of(const LedgerOptions& options);
// Prints why the ledger cannot be sure, and gives the exit code for that.
int unsure(const Error& error);

// A bill that has been read to its end.
struct WholeBill {
  ledger::BillSpool lines;
  std::string warning;  // if it may be wrong all the same
  ledger::ShardSet left_out;
};
using BillUse = std::function<Result<int>(WholeBill&)>;

// These print the bill's warning, if it has one, and then never give the exit code 0. The first reads the
// relays, and the second what the options name.
Result<int> with_bill(const ledger::Layout& layout, const ledger::AskSite& ask, const Witnesses& witnesses,
                      const Lacking& lacking, const ledger::Filter& filter, const ledger::Grouping& grouping,
                      const BillUse& use);
Result<int> with_bill(const LedgerOptions& options, const ledger::Grouping& grouping, const BillUse& use);
Result<> print(const ledger::Sheet& sheet, const std::string& format);
Result<> print(WholeBill& bill, const ledger::StatementForm& form, const std::string& format);

}  // namespace sidelink::cli
