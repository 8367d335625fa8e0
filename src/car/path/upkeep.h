// What it costs to keep a stream's repair path, and how often a stream with that income proves it. The
// figures are estimates for planning. Each message is paid for at its own size.
#pragma once

#include "car/path/timing.h"
#include "wire/credential.h"

namespace sidelink::car {

struct Upkeep {
  // A probe, an answer, a call or a reply, without its IP and UDP headers.
  static constexpr int64_t kMessageBytes = 46;
  static constexpr auto kCredentialBytes = static_cast<int64_t>(wire::kCredentialBytes);

  int64_t receivers = 0;
  int64_t header_bytes = 0;
  double income_per_s = 0;

  int64_t message_bytes() const { return kMessageBytes + header_bytes; }

  // A probe and an answer for each receiver, and the sender's call, its reply and the answers' way up.
  int64_t round_bytes() const { return (2 * receivers + 3) * message_bytes(); }

  // Two attaches, and a round with everyone's credentials.
  int64_t failover_bytes() const {
    return round_bytes() + 4 * message_bytes() + (2 + receivers) * kCredentialBytes;
  }

  Duration time_to_earn(int64_t bytes) const {
    return from_seconds(static_cast<double>(bytes) / std::max(income_per_s, 1.0));
  }
  int64_t earned_in(Duration span) const { return static_cast<int64_t>(income_per_s * to_seconds(span)); }

  // Rounds take a twenty-fifth of the income, if that means one each second or more often. A longer gap
  // leaves less time for a failover, so it is only for a stream whose rounds would take a fifth.
  Duration round_gap() const {
    const Duration cost = time_to_earn(round_bytes());
    return std::clamp(25 * cost, kRoundGap, std::clamp(9 * cost / 2, kFailoverMax / 2, kRoundGapMax));
  }

  // The calls for a receiver that stays missed take about an eighth of the income at most.
  Duration summons_gap_max() const {
    return std::clamp(time_to_earn(16 * message_bytes()), kRepeatGap, kRoundGap);
  }

  // Ledger reports and changes of address add about a tenth.
  double bytes_per_s() const { return 1.1 * static_cast<double>(round_bytes()) / to_seconds(round_gap()); }
};

}  // namespace sidelink::car
