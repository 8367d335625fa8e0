// What this machine has seen of the ledger, and which no relay's disk can take with it.
#pragma once

#include "ledger/billing/bills_seen.h"
#include "ledger/doubts.h"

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
  std::string shortfall(const ledger::Doubts& doubts) const;  // in words, or empty
  void note_as_sure(const ledger::Doubts& doubts) const;

 private:
  std::filesystem::path path_;
  ledger::Filter filter_;
  ledger::BillsSeen earlier_, seen_;
};

// Says what the relays lack of those days, where only the earlier bills show it. It passes over each day
// whose close is unfinished, since that has no sure bill.
Result<std::string> find_shortfall(const ledger::Layout& layout, const ledger::AskSite& ask,
                                   const Witnesses& witnesses, const ledger::Filter& filter);

}  // namespace sidelink::cli
