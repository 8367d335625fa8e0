// Waiting for a close that is under way. One that shows no progress for long is taken to have stopped.
#pragma once

#include "ledger/query/query.h"

namespace sidelink::ledger {

// Far longer than a closer keeps one shard behind its fence.
inline constexpr Duration kClosePatience = 10s;

// Says whether each of the filter's days is now closed in all of its shards, or begun in none.
Result<bool> await_close(const Layout& layout, const Filter& filter, const AskSite& ask, Duration patience);

// Makes the attempt again for as long as it fails with being_closed(), and that close then ends.
Result<> wait_out_closes(const Layout& layout, const Filter& filter, const AskSite& ask,
                         const std::function<Result<>()>& attempt, Duration patience = kClosePatience);

}  // namespace sidelink::ledger
