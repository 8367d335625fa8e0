// How a relay comes to know every car's bytes in this month. One home of each shard sums them from its own
// copy of the ledger, and tells any relay that asks. Neither end knows of sockets.
#pragma once

#include <condition_variable>
#include <deque>
#include <stop_token>

#include "fleet/depot.h"
#include "ledger/query/query.h"
#include "relay/spending.h"

namespace sidelink::fleet {

Result<relay::CarTotals> sum_month(const ledger::RowSource& store, ledger::Shard shard, wire::Month month);

bool asks_for_totals(std::string_view request);  // it comes by the way of deliveries

// A home's end. Any thread may call it. No answer waits for the disk: it says which shards are yet to be
// summed.
class TotalsDesk {
 public:
  struct Job {
    ledger::Shard shard = 0;
    wire::Month month{};

    friend bool operator==(const Job&, const Job&) = default;
  };

  // The shards of which this home has caught up and reaches a majority. It tells of no others, so of two
  // sides that are cut off from each other, at most one gets a whole reading.
  void vouch_for(const ledger::ShardSet& shards, Instant now);
  Result<std::string> answer(std::string_view request, Instant now);

  std::optional<Job> await_job(const std::stop_token& stop);
  void note_summed(const Job& job, Instant began, const Result<relay::CarTotals>& totals);

 private:
  struct Sum {
    Instant began = kLongAgo;
    std::optional<Bytes> encoded;  // none if the disk failed
  };

  std::mutex mutex_;
  std::condition_variable_any changed_;
  ledger::ShardSet vouched_;
  Instant vouched_at_ = kLongAgo;
  std::map<ledger::Shard, std::map<wire::Month, Sum>>
      sums_;              // a relay with a wrong clock asks for another month
  std::deque<Job> jobs_;  // the first is under way
};

// The asker's end.
struct TotalsQuestion {
  wire::Month month{};
  std::function<Duration()> age_max;  // of a sum, from when it was begun
  std::function<bool()> wait;         // for a home that is summing; false to give up
  std::function<DepotCall(SiteId)> call;
};
// All cars' totals, or why some shard's cannot be had.
Result<relay::CarTotals> gather_totals(const ledger::Layout& layout, const TotalsQuestion& question);

}  // namespace sidelink::fleet
