// Tells a statement that is all there from one that is still being restored or copied.
//
// A ballot can reach a majority before its statement does, and a missing statement looks just like an empty
// one. So the ballot carries the weight of the statement's lines and late entries. Rows are only ever added
// to a statement, and each adds weight. Its legs are too large to weigh for each bill, and are checked
// against its lines. A day's file has its weight on its label, and need not be weighed.
#pragma once

#include <set>

#include "ledger/query/fibers.h"
#include "ledger/query/query.h"

namespace sidelink::ledger {

// In the order given. A majority holds what was weighed by the time that it returns.
Result<std::vector<uint64_t>> weigh_statements(const Layout& layout, Shard shard,
                                               std::span<const Proposal> statements, const AskSite& ask);

// Succeeds once a majority holds all of each of them that has a manifest.
Result<> check_statements(const Layout& layout, Shard shard, std::vector<Proposal> statements,
                          const AskSite& ask);

// The question, about only the lines of those statements. They ascend, and there is one at least.
Question about_statements(Question question, std::span<const Proposal> statements);

// Weighing reads all of a shard's cars, so the slices of one bill share what they have weighed.
class WholeStatements {
 public:
  // As check_statements(), for those that have not passed yet. All calls are about one shard.
  Result<> check(const Layout& layout, Shard shard, std::vector<Proposal> statements, const AskSite& ask);

  // For those that have passed, in case more disks than the ledger covers were lost since.
  Result<> check_again(const Layout& layout, Shard shard, const AskSite& ask);

  // Their lines were read ahead of the slices, which leave them out, and fail unless they still stand.
  std::set<StreamId> billed;

 private:
  Turn turn_;
  std::map<StreamId, Proposal> passed_;
};

Error statement_missing(Day day);

}  // namespace sidelink::ledger
