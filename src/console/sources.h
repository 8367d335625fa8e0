// All that the console knows of a fleet comes through these calls. Each blocks, and any thread may make it.
#pragma once

#include "fleet/edition.h"
#include "ledger/query/query.h"
#include "node/relay/relay_status.h"

namespace sidelink::console {

struct SiteReport {
  wire::Site site;
  Result<node::RelayStatus> status;
  std::string caveat{};  // a trouble that the relay cannot see for itself, such as an old city file
};

struct OpenLedger {
  const ledger::Layout& layout;
  const ledger::AskSite& ask;
  const ledger::Filter& filter;  // the one that was asked for, less the shards that do not answer
  size_t threads = 1;
};
using LedgerUse = std::function<Result<>(const OpenLedger&)>;  // it may be called again, to start afresh

struct Sources {
  std::function<std::vector<SiteReport>()> ask_relays;
  std::function<Result<fleet::Edition>(SiteId)> read_settings;
  // Gives the warning that a bill under that filter would have, which is empty if what was read is sure.
  std::function<Result<std::string>(const ledger::Filter&, const LedgerUse&)> read_ledger;
  std::function<WallTime()> wall;
};

}  // namespace sidelink::console
