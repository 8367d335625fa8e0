// Counts that come outside any session: those of attaches that get no answer, and of receivers' uplinks that
// have no seat. It also opens the deposits that cars hand in for each other.
//
// Each has its car's own running total, and is saved under that car's run. So it makes up for the earlier
// uplinks that were lost or could not be opened, and a replay adds nothing, whatever this relay has
// forgotten.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "relay/context.h"
#include "wire/cellular.h"

namespace sidelink::relay {

class Strays {
 public:
  explicit Strays(Context& context) : context_(context) {}

  // That run has sent at least so many bytes here. The caller has checked its word.
  void count(CarId car, WriterId run, StreamId stream_on_day, uint64_t up, Instant now);
  void count(const LedgerEntry& reported, Instant now);
  void count_other_legs(const wire::CellularDatagram& probe, const wire::Origin& origin, Instant now);
  // A session carries that count on, so most tries cost the ledger no row of their own.
  void note_seated(CarId car, WriterId run, StreamId stream_on_day, uint64_t up);

  // What to save of it, which is nothing if its signature cannot be believed. There is no list at all if
  // there is no deposit, or no time to check one now.
  using Entries = std::vector<LedgerEntry>;
  std::optional<Entries> open_deposit(ByteView bytes, Instant now);

  void tick(Instant now);
  void hand_over_all();
  Instant next_wakeup() const { return order_.empty() ? kNever : order_.front().first; }

 private:
  Context& context_;
  absl::btree_map<EntryKey, LedgerEntry> waiting_;
  std::deque<std::pair<Instant, EntryKey>> order_;  // by when each is due
  Instant checked_at_ = kLongAgo;
};

}  // namespace sidelink::relay
