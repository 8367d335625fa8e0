// The lines in a day's file: how its sums by site and by car are made, and how a home bills from them.
#pragma once

#include "ledger/query/query.h"

namespace sidelink::ledger {

// `rows` are all of that statement, and in key order.
Bytes pack_day(Shard shard, StreamId statement, std::span<const Row> rows);

// Whether these rows of a statement, in key order, are all that it has, as far as anything can tell.
bool is_whole(const Proposal& statement, std::span<const Row> rows);

// A restore gives an earlier release's statement a manifest from the rows that its backup has.
bool has_closers_manifest(const Proposal& statement);

// Whether that file has all of the statement's lines. Only a manifest that its closer wrote can show that.
bool proves(const DayLabel& label, const Proposal& statement);

// The answer to Question::Want::kStated has the labels of those statements in the filter's `closed` that the
// home has as files. Its one car's day has the sum of their lines, which have no streams.
Result<Answer> answer_from_files(const RowSource& store, const Question& question);

// The lines of those statements that one home's files prove. It takes these out of `statements`, which
// ascend, and leaves the others to be read as rows from a majority.
std::vector<BillLine> read_filed_lines(const Layout& layout, Question question,
                                       std::vector<Proposal>& statements, const AskSite& ask);

}  // namespace sidelink::ledger
