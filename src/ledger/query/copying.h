// Reads many rows with little traffic. A majority gives only a digest of each car's day. Where those agree,
// the rows come from a copy that the asker has already, or else from one home, and the digest proves them.
// Only the rest are merged from a majority.
#pragma once

#include "ledger/query/query.h"

namespace sidelink::ledger {

struct ListedCarDay {
  RowKey key;
  std::optional<uint64_t> digest;  // if a majority has the very same rows
};

// What the asker has of a car's day. It may be anything, or nothing.
using EarlierRows = std::function<std::vector<Row>(const RowKey& car_day)>;

// Of the question's shard, section and days, ascending.
Result<std::vector<ListedCarDay>> list_with_digests(const Layout& layout, Question question,
                                                    const AskSite& ask);

// As merge_rows(). It gives at least what the homes had when they were listed.
Result<> copy_rows(const Layout& layout, const Question& question, std::span<const ListedCarDay> car_days,
                   const AskSite& ask, const EarlierRows& earlier, const RowSink& take,
                   std::vector<Row>* unheld = nullptr);

// The answer to Question::Want::kLegs is that to kRows, with each car's day packed into one of `contents`. If
// it names none, it is for the filter's first kCarDaysMax. Any site gives it, in any state, so it proves
// nothing.
Result<Answer> show_legs(const RowSource& store, Question question);
std::vector<Row> legs_in(const Answer& answer, size_t index);

}  // namespace sidelink::ledger
