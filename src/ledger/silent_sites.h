// Remembers which sites have failed to answer, so that a command of many steps does not wait for them at each
// one. It changes only the order in which homes are asked: a majority must answer as ever, and a remembered
// site is asked whenever the others do not make one.
#pragma once

#include <mutex>
#include <set>

#include "ledger/query.h"

namespace sidelink::ledger {

// Any thread may call it.
class SilentSites {
 public:
  void note(SiteId site, bool answered);

  // Asks as `ask` does, and notes each outcome. But for a site whose last outcome was a failure it gives
  // kPassedOver at once, unless the question is a last resort. This object must outlive the result.
  AskSite asking_last(AskSite ask);

 private:
  bool contains(SiteId site) const;

  mutable std::mutex mutex_;
  std::set<SiteId> sites_;
};

}  // namespace sidelink::ledger
