#include "ledger/query/silent_sites.h"

namespace sidelink::ledger {

void SilentSites::note(SiteId site, bool answered) {
  const std::scoped_lock lock(mutex_);
  if (answered) {
    sites_.erase(site);
  } else {
    sites_.insert(site);
  }
}

void SilentSites::note_write(SiteId site, Duration took) {
  const std::scoped_lock lock(mutex_);
  writes_[site] = took;
}

AskSite SilentSites::asking_last(AskSite ask) {
  return [this, ask = std::move(ask)](SiteId site, const Question& question) -> Result<Answer> {
    if (!question.last_resort && contains(site)) return fail("{}", kPassedOver);
    const auto began = std::chrono::steady_clock::now();
    Result<Answer> answer = ask(site, question);
    if (answer && question.writes())
      note_write(site, std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - began));
    note(site, answer || says_moving(answer));
    return answer;
  };
}

bool SilentSites::contains(SiteId site) const {
  const std::scoped_lock lock(mutex_);
  if (sites_.contains(site)) return true;
  constexpr Duration kSlowMin = 100ms;
  constexpr int kSlowerBy = 8;
  const auto own = writes_.find(site);
  if (own == writes_.end() || own->second < kSlowMin) return false;
  const size_t quicker = std::ranges::count_if(
      writes_, [&](const auto& other) { return kSlowerBy * other.second < own->second; });
  return 2 * quicker > writes_.size();
}

}  // namespace sidelink::ledger
