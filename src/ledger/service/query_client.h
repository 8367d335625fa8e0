// An operator's view of the ledger over the network. Every call blocks.
#pragma once

#include <memory>

#include "ledger/service/codec.h"

namespace sidelink::ledger {

// An error begins so if the relay took the connection, and may only be busy.
inline constexpr const char* kUnanswered = "no answer, or this credential was refused,";

class QueryClient {
 public:
  // It dials each site's `query` address. `timeout` bounds the wait for one relay's answer about one shard,
  // and for that shard's move. A relay that gives no sign of life is given up within 5 s.
  QueryClient(wire::City city, wire::Identity operator_identity, Duration timeout = 60s);

  // As read_bill(): an error means that the answer cannot be sure, and says why.
  Result<std::vector<BillLine>> bill(const Filter& filter = {}, const Grouping& grouping = {}) const;

  // For one query's questions: it keeps connections open, and leaves a site that fails alone for a while.
  // This client must outlive it.
  AskSite ask() const;

  Layout layout() const;
  Result<std::string> status(SiteId site) const;
  // Tells one relay to catch up without the missing sites.
  Result<> write_off(SiteId site, const WriteOff& order) const;
  // Sends requests to one relay's depot. This client must outlive it. A relay whose credential has lapsed
  // must be given its renewal, but what it says is not to be built on. The same goes for one whose fleet key
  // is later than any that this client knows.
  enum class Lapsed : uint8_t { kRefused, kServed };
  std::function<Result<std::string>(const std::string&)> depot(SiteId site, Lapsed lapsed) const;

 private:
  class Session;

  wire::City city_;
  wire::Identity identity_;
  Duration timeout_;
};

}  // namespace sidelink::ledger
