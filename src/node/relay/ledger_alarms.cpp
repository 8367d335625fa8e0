#include "node/relay/ledger_alarms.h"

#include <spdlog/spdlog.h>

namespace sidelink::node {

std::string describe(const relay::Twins& twins) {
  const auto [one, other] = std::minmax({to_string(twins.one), to_string(twins.other)});
  return fmt::format("two live relays have the identity of site {}, {}; stop one of them", raw(twins.site),
                     one == other ? "both at " + one : fmt::format("at {} and at {}", one, other));
}

void LedgerAlarms::review(SiteId self, const ledger::LedgerStatus& ledger,
                          const std::vector<relay::Twins>& twins) {
  if (std::exchange(superseded_, ledger.counters.superseded) != superseded_)
    spdlog::warn("another process has run as site {}; this one catches up before it votes or answers",
                 raw(self));

  for (const SiteId site : ledger.missing) {
    if (std::ranges::count(missing_, site) == 0)
      spdlog::warn("the ledger cannot catch up without site {}; `sidelink status` says what to do",
                   raw(site));
  }
  missing_ = ledger.missing;

  const std::vector<SiteId> before = std::exchange(twinned_, {});
  for (const relay::Twins& pair : twins) {
    if (std::ranges::count(before, pair.site) == 0) spdlog::error("{}", describe(pair));
    twinned_.push_back(pair.site);
  }
}

void LedgerAlarms::review(const ledger::ArchivesWanted& archives) {
  if (std::exchange(archives_, archives) != archives && !archives.empty())
    spdlog::warn("{}", ledger::describe(archives));
}

}  // namespace sidelink::node
