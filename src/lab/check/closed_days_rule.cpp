// Promise 4: once the ledger has called a day closed, every later answer about it is the same.
#include <fmt/core.h>

#include <algorithm>

#include "lab/check/rules.h"

namespace sidelink::lab::check {

void check_closed_days(const Convoy& convoy, Findings& findings) {
  const auto same = [](const record::LedgerRow& a, const record::LedgerRow& b) {
    return a.fields() == b.fields();
  };
  std::map<std::pair<CarId, uint16_t>, const record::ClosedDay*> first_answers;
  for (const record::ClosedDay& answer : convoy.all<record::ClosedDay>()) {
    const record::ClosedDay& first =
        *first_answers.try_emplace({answer.car, answer.day}, &answer).first->second;
    if (!std::ranges::equal(answer.billed, first.billed, same) ||
        !std::ranges::equal(answer.by_car, first.by_car, same))
      findings.violate(kClosedDayChanged, answer.at,
                       fmt::format("the statement of {} for day {} is not what it was at {:.3f} s",
                                   convoy.name_of(answer.car), answer.day, seconds_at(first.at)));
  }
}

}  // namespace sidelink::lab::check
