// Reading a bill while entries keep coming. Homes that are asked a moment apart then differ in nearly every
// car's day, but only in its few legs that are live. So each gives those legs' entries, and a digest of the
// rest. If the rests are equal, only those entries need merging.
//
// Homes need not agree on which legs are live. One that gives no entries of a leg has either none, or all
// that the others gave, and the digests show which. Any car's day that they do not explain is read whole.
#pragma once

#include "ledger/query/query.h"

namespace sidelink::ledger {

inline bool of_one_leg(const RowKey& a, const RowKey& b) {
  return a.word_at(0) == b.word_at(0) && a.word_at(8) == b.word_at(8);
}

struct JoinedAnswers {
  std::vector<const Answer::CarDay*>
      agreed;                     // of the first answer. Every home that answered holds their rows
  std::vector<Row> live;          // the other entries of those cars' days, merged
  std::vector<Row> unheld;        // those of them that some home lacks
  std::vector<RowKey> differing;  // the other cars' days
};

JoinedAnswers join_answers(std::span<const Answer> answers);

}  // namespace sidelink::ledger
