#include "lab/sim/closer.h"

#include "ledger/closer.h"

namespace sidelink::lab::sim {

Closer::Closer(const Scenario& scenario, const PlannedClose& plan, ledger::Layout layout, ledger::AskSite ask,
               Dice dice)
    : plan_(plan), layout_(std::move(layout)), ask_(std::move(ask)), entropy_(dice.bits()) {
  for (uint32_t car = 1; car <= scenario.car_count(); ++car) shards_.set(ledger::shard_of(CarId{car}));
  questions_per_turn_ = 8 * shards_.count();
  thread_ = std::jthread([this] { work(); });
}

Closer::~Closer() {
  stopping_ = true;
  turn_.release();
}

void Closer::take_turn(RunTime now, bool hurry) {
  if (now < plan_.at) return;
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

void Closer::work() {
  std::vector<Day> days;
  for (Day day = plan_.first; day <= plan_.last; day += ledger::kOneDay) days.push_back(day);
  const ledger::AskSite ask = std::bind_front(&Closer::ask_in_turn, this);
  for (turn_.acquire(); !stopping_; end_turn()) {
    for (size_t shard = 0; shard < ledger::kShards; ++shard) {
      if (!shards_[shard]) continue;
      killed_ = false;
      if (ledger::close_days(layout_, shard, days, entropy_, ask).value_or(false)) shards_.reset(shard);
    }
  }
}

}  // namespace sidelink::lab::sim
