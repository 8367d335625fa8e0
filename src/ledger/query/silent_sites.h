// Remembers which sites have failed to answer, or write far more slowly than the others, so that a command of
// many steps does not wait for them at each one. It changes only the order in which homes are asked: a
// majority must answer as ever, and a remembered site is asked whenever the others do not make one.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "ledger/query/query.h"

namespace sidelink::ledger {

// Any thread may call it.
class SilentSites {
 public:
  void note(SiteId site, bool answered);
  void note_write(SiteId site, Duration took);

  // Asks as `ask` does, and notes each outcome. But for a site whose last outcome was a failure, or a slow
  // write, it gives kPassedOver at once, unless the question is a last resort. This object must outlive the
  // result.
  AskSite asking_last(AskSite ask);

 private:
  bool contains(SiteId site) const;

  mutable std::mutex mutex_;
  std::set<SiteId> sites_;
  std::map<SiteId, Duration> writes_;  // how long each site's last one took
};

}  // namespace sidelink::ledger
