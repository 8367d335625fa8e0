// The lines in a day's file: how its sums by site and by car are made, and how a home bills from them.
#pragma once

#include "ledger/query/query.h"

namespace sidelink::ledger {

// `rows` are all of that statement, and in key order.
Bytes pack_day(Shard shard, StreamId statement, std::span<const Row> rows);

// Whether these rows of a statement, in key order, are all that it has, as far as anything can tell.
bool is_whole(const Proposal& statement, std::span<const Row> rows);

// Whether that file has all of the statement's lines. Nothing shows that of one without a manifest.
bool proves(const DayLabel& label, const Proposal& statement);

}  // namespace sidelink::ledger
