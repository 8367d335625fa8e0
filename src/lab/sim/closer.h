// An operator who closes days in virtual time: a few questions at each turn, so that the city moves on
// between any two steps. It is killed now and then, and starts again until it has finished.
#pragma once

#include <map>
#include <semaphore>
#include <thread>

#include "lab/scenario/draw.h"
#include "lab/world/closing_plan.h"
#include "ledger/query/query.h"

namespace sidelink::lab::sim {

class Closer {
 public:
  Closer(const Scenario& scenario, std::vector<PlannedClose> plans, ledger::Layout layout,
         ledger::AskSite ask, Dice dice);
  ~Closer();

  // With `hurry` it is not killed, and goes on until it finishes or a question fails.
  void take_turn(RunTime now, bool hurry);

 private:
  // The product's calls block, so they run on a thread of their own. It runs only while take_turn() waits.
  void work();
  Result<ledger::Answer> ask_in_turn(SiteId site, const ledger::Question& question);
  bool close(const PlannedClose& plan, ledger::Shard shard);
  void end_turn();

  const std::vector<PlannedClose> plans_;
  const ledger::Layout layout_;
  const ledger::AskSite ask_;
  SeededEntropy entropy_;
  std::map<ledger::Shard, size_t> next_plans_;  // of the shards that have cars
  RunTime now_{};
  size_t questions_per_turn_ = 0;
  size_t questions_left_ = 0;
  bool hurry_ = false;
  bool killed_ = false;
  bool stopping_ = false;
  std::binary_semaphore turn_{0};
  std::binary_semaphore turn_over_{0};
  std::jthread thread_;
};

}  // namespace sidelink::lab::sim
