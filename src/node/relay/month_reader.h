// Keeps a relay's reading of the month's spending fresh, while the fleet has any monthly limit, and sums its
// own shards for the other relays. Both run on threads of their own, so no repair waits for them.
#pragma once

#include <thread>

#include "fleet/month_totals.h"
#include "node/relay/relay_status.h"
#include "node/service/metrics.h"

namespace sidelink::node {

class MonthReader {
 public:
  // What the relay's loop tells it about once a second.
  struct View {
    MemberFiles files;
    ledger::Layout layout;
    WallTime time;
    bool ledger_sound = false;  // its shards have all caught up, and reach their majorities
  };
  using Use = std::function<void(std::shared_ptr<const relay::Spending>)>;  // from another thread

  // The store must outlive it, or its leave_store().
  MonthReader(const ledger::RowSource& store, Use use) : store_(store), use_(std::move(use)) {}
  ~MonthReader();

  void leave_store();  // for good, once it has finished the shard in hand

  // Any thread may call these.
  void set_slips(std::shared_ptr<const wire::Slips> slips);
  bool is_needed() const;
  void follow(View view);
  Result<std::string> answer(std::string_view request);
  std::optional<MonthReport> report() const;
  void add_metrics(Metrics& out) const;

 private:
  void sum(const std::stop_token& stop);
  void read(const std::stop_token& stop);
  Result<relay::CarTotals> gather(const View& view, Instant since, const std::stop_token& stop);
  void publish(const relay::Readings& readings, const View& view);

  const ledger::RowSource& store_;
  const Use use_;
  fleet::TotalsDesk desk_;
  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::shared_ptr<const wire::Slips> slips_;
  bool needed_ = false;
  std::shared_ptr<const View> view_;
  MonthReport report_;
  Instant read_at_;  // or when there were first limits
  std::jthread summer_;
  std::jthread reader_;
};

}  // namespace sidelink::node
