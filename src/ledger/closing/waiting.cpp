#include "ledger/closing/waiting.h"

#include <set>
#include <thread>

#include "ledger/query/read.h"

namespace sidelink::ledger {
namespace {

constexpr Duration kPollGapMin = 50ms;
constexpr int kRestsForEachLook = 3;  // many bills may be waiting, and must not slow the close

// How far closing has come in some shards.
struct Standstill {
  uint64_t mark = 0;  // any step of a closer changes it
  bool undecided = false;
  std::set<uint64_t> closed;  // names each shard's closed days

  void add(const ClosedDays& days, const Filter& filter) {
    uint64_t closed_here = 0;
    for (const auto& [day, state] : days.begun()) {
      if (day < filter.day_first || day > filter.day_last) continue;
      mark += mix(state.highest + raw(std::min(state.stage, CloseStage::kDecided)));
      undecided |= !days.closed(day);
      closed_here += days.closed(day) ? mix(day.time_since_epoch().count()) : 0;
    }
    closed.insert(closed_here);
  }
};

}  // namespace

Result<bool> await_close(const Layout& layout, const Filter& filter, const AskSite& ask, Duration patience) {
  using Clock = std::chrono::steady_clock;
  std::optional<uint64_t> mark;
  for (Clock::time_point end;;) {
    const Clock::time_point began = Clock::now();
    Standstill found;
    const Result<> read = gather_shards(
        filter, layout.asks_at_once ? kShards - filter.left_out.count() : 1,
        [&](Shard shard) { return read_closed_days(layout, shard, ask); },
        [&](const ClosedDays& days) { found.add(days, filter); });
    if (!read) return fail(read.error());
    if (!found.undecided && found.closed.size() <= 1) return true;
    const Clock::time_point now = Clock::now();
    if (std::exchange(mark, found.mark) != found.mark) end = now + patience;
    if (began >= end) return false;
    std::this_thread::sleep_for(std::min(kPollGapMin + kRestsForEachLook * (now - began), end - now));
  }
}

Result<> wait_out_closes(const Layout& layout, const Filter& filter, const AskSite& ask,
                         const std::function<Result<>()>& attempt, Duration patience) {
  constexpr int kClosesMax = 40;  // a run that catches up closes one day after another
  for (int closes = 0;; ++closes) {
    Result<> done = attempt();
    if (done || closes == kClosesMax || !is_being_closed(done.error()) ||
        !await_close(layout, filter, ask, patience).value_or(false))
      return done;
  }
}

}  // namespace sidelink::ledger
