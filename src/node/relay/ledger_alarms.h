// Logs what a relay finds out about the city that an operator must know, once each time that it changes.
#pragma once

#include "ledger/query/late_entries.h"
#include "ledger/replica/replica.h"
#include "relay/twin_detector.h"

namespace sidelink::node {

std::string describe(const relay::Twins& twins);

class LedgerAlarms {
 public:
  void review(SiteId self, const ledger::LedgerStatus& ledger, const std::vector<relay::Twins>& twins);
  void review(const ledger::ArchivesWanted& archives);
  const ledger::ArchivesWanted& archives_wanted() const { return archives_; }

 private:
  ledger::ArchivesWanted archives_;
  uint64_t superseded_ = 0;
  std::vector<SiteId> missing_;
  std::vector<SiteId> twinned_;
};

}  // namespace sidelink::node
