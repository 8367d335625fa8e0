#include "ledger/silent_sites.h"

namespace sidelink::ledger {

void SilentSites::note(SiteId site, bool answered) {
  const std::scoped_lock lock(mutex_);
  if (answered) {
    sites_.erase(site);
  } else {
    sites_.insert(site);
  }
}

AskSite SilentSites::asking_last(AskSite ask) {
  return [this, ask = std::move(ask)](SiteId site, const Question& question) -> Result<Answer> {
    if (!question.last_resort && contains(site)) return fail("{}", kPassedOver);
    Result<Answer> answer = ask(site, question);
    note(site, answer.has_value());
    return answer;
  };
}

bool SilentSites::contains(SiteId site) const {
  const std::scoped_lock lock(mutex_);
  return sites_.contains(site);
}

}  // namespace sidelink::ledger
