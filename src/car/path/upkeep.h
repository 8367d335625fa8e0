// What a stream's repair path costs, which is the same at any video rate. The figures are estimates for
// planning. Each message is paid for at its own size.
#pragma once

#include "car/common/allowance.h"
#include "car/common/context.h"
#include "car/path/timing.h"

namespace sidelink::car {

inline constexpr int64_t kTwoRepairsBytes =
    4 * wire::kDatagramBytesMax;  // of one packet, or two padded soundings

// A probe, an answer, a call or a reply, as it is billed.
inline double message_bytes(const Prices& prices) { return 46 + static_cast<double>(prices.header_bytes); }

// A probe and an answer for each receiver, and the sender's call, its reply and the answers' way up.
inline double round_bytes(const Prices& prices, size_t receivers) {
  return static_cast<double>(2 * receivers + 3) * message_bytes(prices);
}

// An echo through a relay that is not in use, which may need an attach and invitations.
inline int64_t try_bytes(const Prices& prices, size_t receivers) {
  return static_cast<int64_t>(round_bytes(prices, receivers + 2));
}

// Two attaches, and a round with everyone's credentials.
inline int64_t failover_bytes(const Prices& prices, size_t receivers) {
  return try_bytes(prices, receivers) + static_cast<int64_t>((2 + receivers) * wire::kCredentialBytes);
}

// What a receiver that hears nothing needs to try so many relays in turn until its credit lapses.
inline int64_t sweeps_credit(const Prices& prices, size_t relays) {
  constexpr int64_t kTryBytes = 120;  // with its share of the reports and replies
  const auto tries = static_cast<int64_t>(std::min(relays, kSweptMax)) * (kCreditLease / kSweepGap);
  return prices.for_headers(std::max(kCreditKept, tries * kTryBytes));
}

// What the budget keeps for the path: the rounds, a tenth more for ledger reports, and a failover every 3 s
// or the search that is under way.
inline double path_bytes_per_s(const Prices& prices, size_t receivers, double search_bytes_per_s = 0) {
  return 1.1 * round_bytes(prices, receivers) / to_seconds(kRoundGap) +
         std::max(static_cast<double>(failover_bytes(prices, receivers)) / 3, search_bytes_per_s);
}

// The thinnest video that has a repair path: 0.5 Mbps over IPv4, under a cap of 8%. It earns a search at full
// pace, which is an attach and its answer every kTryGap.
inline double path_paying_bytes_per_s(const Prices& prices, const Policy& policy) {
  return 5000 * message_bytes(prices) / 74 / policy.budget_share;
}

// With repairs off there is no path to pay for.
inline double least_bytes_per_s(const Prices& prices, const Policy& policy) {
  return policy.repair ? path_paying_bytes_per_s(prices, policy) : 0;
}

}  // namespace sidelink::car
