#include "lab/sim/closer.h"

#include "ledger/closing/closer.h"

namespace sidelink::lab::sim {

Closer::Closer(const Scenario& scenario, std::vector<PlannedClose> plans, ledger::Layout layout,
               ledger::AskSite ask, Dice dice)
    : plans_(std::move(plans)), layout_(std::move(layout)), ask_(std::move(ask)), entropy_(dice.bits()) {
  for (uint32_t car = 1; car <= scenario.car_count(); ++car) next_plans_[ledger::shard_of(CarId{car})] = 0;
  // A timer must keep up with the days.
  questions_per_turn_ = (plans_.size() > 1 ? 200 : 8) * next_plans_.size();
  thread_ = std::jthread([this] { work(); });
}

Closer::~Closer() {
  stopping_ = true;
  turn_.release();
}

void Closer::take_turn(RunTime now, bool hurry) {
  if (now < plans_.front().at) return;
  now_ = now;
  hurry_ = hurry;
  questions_left_ = hurry ? SIZE_MAX : entropy_.next() % questions_per_turn_;
  turn_.release();
  turn_over_.acquire();
}

void Closer::end_turn() {
  if (stopping_) return;
  turn_over_.release();
  turn_.acquire();
}

Result<ledger::Answer> Closer::ask_in_turn(SiteId site, const ledger::Question& question) {
  constexpr uint64_t kQuestionsPerKill = 150;
  while (questions_left_ == 0 && !stopping_) end_turn();
  --questions_left_;
  killed_ = killed_ || (!hurry_ && entropy_.next() % kQuestionsPerKill == 0);
  if (killed_ || stopping_) return fail("it was killed");
  return ask_(site, question);
}

bool Closer::close(const PlannedClose& plan, ledger::Shard shard) {
  std::vector<Day> days;
  for (Day day = plan.first; day <= plan.last; day += ledger::kOneDay) days.push_back(day);
  const ledger::AskSite ask = std::bind_front(&Closer::ask_in_turn, this);
  killed_ = false;
  return ledger::close_days(layout_, shard, days, entropy_, ask).value_or(false) &&
         (!plan.archives || ledger::mark_archived(layout_, shard, days, ask));
}

void Closer::work() {
  for (turn_.acquire(); !stopping_; end_turn()) {
    for (auto& [shard, next] : next_plans_) {
      while (next < plans_.size() && plans_[next].at <= now_ && close(plans_[next], shard)) ++next;
    }
  }
}

}  // namespace sidelink::lab::sim
