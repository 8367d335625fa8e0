// What this machine has seen of the ledger, and which no relay's disk can take with it.
#pragma once

#include "ledger/billing/bills_seen.h"

namespace sidelink::cli {

struct Witnesses {
  std::filesystem::path archives;    // their folder
  std::filesystem::path bills_seen;  // see ledger/billing/bills_seen.h
};
Witnesses witnesses_of(const std::filesystem::path& city_file);

// Compares one bill with those that this machine has seen. With no path, it has seen none and notes none.
class EarlierBills {
 public:
  EarlierBills(std::filesystem::path path, const ledger::Filter& filter)
      : path_(std::move(path)), filter_(filter), earlier_(ledger::BillsSeen::load(path_)) {}

  void add(const ledger::BillLine& line) { seen_.add(line); }
  // `added`: add() has had the whole shards' bill, by car and day.
  Result<> read(const ledger::Layout& layout, const ledger::AskSite& ask, size_t threads, bool added);
  std::string warning() const;  // empty if they show no loss
  void note_as_sure() const;

 private:
  std::filesystem::path path_;
  ledger::Filter filter_;
  Result<ledger::BillsSeen> earlier_;
  ledger::BillsSeen seen_;
};

// A backup cannot carry the doubt of this machine's witnesses, and a statement stands for good. So these fail
// if the witnesses show that the relays lack bytes of those days, or if that cannot be found out.
Result<> check_before_backup(const ledger::Layout& layout, const ledger::AskSite& ask,
                             const Witnesses& witnesses, const ledger::Filter& days);
// `archives` is the folder that the close writes to, and checks by itself.
Result<> check_before_close(const ledger::Layout& layout, const ledger::AskSite& ask,
                            const Witnesses& witnesses, const ledger::Filter& days,
                            const std::filesystem::path& archives);

}  // namespace sidelink::cli
