// Asks every relay in the city how it is doing.
#pragma once

#include "ledger/service/query_client.h"
#include "node/relay/relay_status.h"

namespace sidelink::cli {

struct RelayReport {
  SiteId site{};
  Result<node::RelayStatus> status;

  bool ready() const { return status && status->trouble.empty(); }
  std::string state() const { return ready() ? "ready" : status ? "not ready" : "no answer"; }
  std::string reason() const { return status ? status->trouble : status.error().message; }
};

// In the city's order, and then the retired relays that answer and still have shards.
// All are asked at once, so that sixty dead relays take no longer than one.
std::vector<RelayReport> ask_all_relays(const ledger::QueryClient& client, const wire::City& city);

// Whether doing without the missing sites could lose acknowledged entries.
bool past_cover(const std::vector<RelayReport>& reports);

}  // namespace sidelink::cli
