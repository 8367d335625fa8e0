// Losses that no relay has recorded, but that an operator's machine has seen, or an operator knows of.
#pragma once

#include "ledger/query/losses.h"

namespace sidelink::ledger {

// It touches each day that `was_closed` does not vouch for.
Losses reported_loss(Shard shard, uint64_t random, const ClosedDays& days,
                     const std::function<bool(const Proposal&)>& was_closed);

// Due once such a loss has been written. A closer may have read the losses before that, so this marks each
// day that has a ballot now, and was not closed in the `days` from which the loss was made.
Result<> mark_closes_meanwhile(const Layout& layout, Shard shard, const Losses& loss, const ClosedDays& days,
                               const AskSite& ask);

// Whether the ledger has a loss with that last day, or a later one, in any shard.
Result<bool> is_named_anywhere(const Layout& layout, Day last, const AskSite& ask, size_t threads);

// For when no loss is waiting for that last day. Unless the word only repeats an earlier one, this records a
// loss in every shard, and gives their number. It spares the statements that were made before that day.
Result<size_t> record_operators_word(const Layout& layout, Day last, const AskSite& ask, size_t threads);

// A loss that some shards show may have struck the others unseen. So this puts the days that one with that
// last day, or a later one, touches in any shard in doubt in all, and gives the number of shards that lacked
// some.
Result<size_t> extend_to_every_shard(const Layout& layout, Day last, const AskSite& ask, size_t threads);

// Of the closed days up to `last` that `doubted` touches, the first that `recorded` does not.
std::optional<Day> first_day_spared(const Layout& layout, const ClosedDays& days, const Losses& doubted,
                                    const Losses& recorded, Day last);

}  // namespace sidelink::ledger
