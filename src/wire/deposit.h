// A car's signed word of the bytes that no relay has acknowledged. The other cars of its streams keep it, and
// take it to a relay if that car is not heard again. It proves itself, and totals merge by taking the larger,
// so whoever carries or repeats one can add nothing to a bill.
#pragma once

#include "wire/credential.h"
#include "wire/usage.h"

namespace sidelink::wire {

struct Deposit {
  CarId car{};
  WriterId writer{};
  uint32_t number = 0;               // a later one of that run replaces it
  std::vector<ReportEntry> entries;  // none: a relay has them now
};

inline constexpr size_t kDepositBytesMax = 800;

Bytes sign_deposit(const Deposit& deposit, const Identity& identity);
// Nothing unless a car of the fleet signed it. It takes public-key work.
std::optional<Deposit> check_deposit(ByteView bytes, const Trust& trust, WallTime now);

}  // namespace sidelink::wire
