#include "ledger/query/last_ballots.h"

namespace sidelink::ledger {

AskSite LastBallots::next_step() {
  carried_ = std::exchange(last_, {});
  return [this](SiteId site, const Question& question) -> Result<Answer> {
    const bool is_for_ballots = question.car_days == std::vector{ballots_of(question.shard).first};
    std::unique_lock lock(mutex_);
    if (!is_for_ballots) {
      last_.clear();
      carried_.clear();
    }
    const std::tuple about(question.layout, question.shard, question.epoch, question.want);
    if (auto given = carried_.extract(site); given && given.mapped().about == about)
      return std::move(given.mapped().answer);
    lock.unlock();
    Result<Answer> answer = ask_(site, question);
    lock.lock();
    last_.erase(site);
    if (is_for_ballots && answer && !answer->referral) last_[site] = {about, *answer};
    return answer;
  };
}

}  // namespace sidelink::ledger
