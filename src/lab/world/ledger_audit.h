// Puts the ledger's public query, and records each sure answer for the checker.
#pragma once

#include <set>

#include "lab/record/recorder.h"
#include "lab/scenario/scenario.h"
#include "ledger/query/query.h"

namespace sidelink::lab {

inline constexpr Duration kSettleTime = 6s;
inline constexpr Duration kAnswerPatience = 15s;

// When the last query is first asked: kSettleTime after the cameras, and the faults that end soon, have
// stopped. It is asked again for kAnswerPatience. If it still fails, relays that are down for good are
// started again.
RunTime settled_at(const Scenario& scenario);

// Whether a relay is still down by then, with a disk that may hold counts which no other has. The last query
// then waits until it has been started again.
bool keeps_a_disk_away(const Scenario& scenario);

// Records an entry that its car has had no acknowledgement for.
void record_held(const LedgerEntry& entry, Instant at, record::Recorder& recorder);
void record_kept(const wire::Trust& trust, CarId keeper, ByteView stored_spares, Instant at,
                 record::Recorder& recorder);  // other cars' deposits

class LedgerAudit {
 public:
  // The references must outlive it. With no `cars` it covers all of the scenario's. Given the date,
  // it asks about single cars only for the days that their clocks can show, which is much quicker.
  LedgerAudit(const Scenario& scenario, record::Recorder& recorder, std::function<RunTime()> now,
              std::vector<CarId> cars = {}, std::optional<WallTime> wall_at_start = {});

  // Each call takes the next `count` cars in turn, one query each. Gives how many were answered.
  size_t sample(size_t count, const ledger::AskSite& ask);
  // The same, but what a query would write back is dropped, so that it does not mend the ledger that it
  // checks.
  size_t rehearse(size_t count, const ledger::AskSite& ask);

  // The last query, for every car. An error says why the ledger could not be sure; call it again later.
  Result<> settle(const ledger::AskSite& ask, size_t threads = 1);

  const ledger::Layout& layout() const { return layout_; }

 private:
  Result<> learn_closed_days(std::span<const CarId> cars, const ledger::AskSite& ask);
  Result<> query(std::span<const CarId> cars, bool settled, const ledger::AskSite& ask, size_t threads);

  ledger::Filter days_;
  bool closing_;
  std::map<ledger::Shard, std::set<Day>> closed_;  // ever called so
  bool whole_fleet_;
  std::vector<CarId> cars_;
  ledger::Layout layout_;
  record::Recorder& recorder_;
  std::function<RunTime()> now_;
  bool rehearsing_ = false;
  size_t sampled_ = 0;
  size_t settled_ = 0;
};

}  // namespace sidelink::lab
