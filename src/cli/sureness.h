// The one place that decides whether what a command has read of the ledger is sure.
#pragma once

#include "cli/witnesses.h"
#include "ledger/query/doubts.h"
#include "ledger/query/last_ballots.h"

namespace sidelink::cli {

std::string joined(const std::string& one,
                   const std::string& other);  // two reasons, either of which may be empty

struct Verdict {
  ledger::Doubts recorded;  // in the ledger itself
  Result<> archived;        // it has what this machine's archives have
  Result<> stamped;         // this machine could keep its stamps
  std::string witnessed;    // what this machine's stamps show
  // The part of that which the ledger has no record of, and its rows if it has any.
  std::string unrecorded;
  std::vector<ledger::Row> unrecorded_losses;

  std::string warning() const;  // empty only if it is sure
  // Fails if a day is closed in only some shards, since the others may have forgotten it, and more besides.
  Result<> closed_alike() const;
  // A backup or a statement outlasts any warning. This fails unless the ledger's rows carry every doubt, and
  // while a loss that no operator has accepted or dated may yet be restored.
  Result<> vouched() const;
  // A loss that has its last day leaves lower bounds, but nothing to do.
  bool needs_the_operator() const { return recorded.endless || !archived || !witnessed.empty(); }
};

enum class Purpose : uint8_t {
  kBill,
  kRows,    // what is wrong only with the sums, as an adjustment that waits for an archive, is passed over
  kGlance,  // the same, and it leaves no stamp
};

// It is told what the witnesses have shown so far.
using Reading = std::function<Result<>(const Verdict& before)>;

// Judges what `read`, if there is one, reads of those shards and days. It fails if that does, or if the
// relays cannot be read. A reading of one car may be one of those `steps`.
Result<Verdict> judge(const Witnesses& witnesses, const ledger::Layout& layout, const ledger::AskSite& ask,
                      ledger::Filter filter, Purpose purpose, const Reading& read = {},
                      size_t threads = ledger::kShardThreads, ledger::LastBallots* steps = nullptr);
// The same for a bill, which asks as it is told to: as of one cut, or for one car in few round trips. After a
// close that it has had to wait for, `read` is called again, and must start afresh.
Result<Verdict> judge_bill(const Witnesses& witnesses, const ledger::Layout& layout,
                           const ledger::AskSite& ask, const ledger::Filter& filter,
                           const std::function<Result<>(const ledger::AskSite&)>& read,
                           size_t threads = ledger::kShardThreads);

}  // namespace sidelink::cli
