// Promise 4: the ledger's sure answers against each other. No total is lower in one that was asked for after
// another had come.
#include <fmt/core.h>

#include <algorithm>

#include "lab/check/rules.h"

namespace sidelink::lab::check {
namespace {

using namespace record;
using Totals = std::map<std::tuple<StreamId, SiteId, Direction>, uint64_t>;

Totals totals_in(const LedgerAnswer& answer) {
  Totals totals;
  for (const LedgerRow& row : answer.rows) {
    totals[{row.stream, row.site, Direction::kUp}] += row.up;
    totals[{row.stream, row.site, Direction::kDown}] += row.down;
  }
  return totals;
}

// The answers are all about one car and one column of its bill, in the order in which they were asked for.
void check_series(const Convoy& convoy, const std::vector<const LedgerAnswer*>& asked, Findings& findings) {
  std::vector<const LedgerAnswer*> come = asked;
  std::ranges::stable_sort(come, {}, &LedgerAnswer::answered);
  auto earlier = come.begin();
  Totals highest;
  for (const LedgerAnswer* answer : asked) {
    for (; *earlier != answer && (*earlier)->answered <= answer->at; ++earlier) {
      if ((*earlier)->rehearsed) continue;
      for (const auto& [line, bytes] : totals_in(**earlier)) highest[line] = std::max(highest[line], bytes);
    }
    Totals totals = totals_in(*answer);
    for (const auto& [line, bytes] : highest) {
      if (totals[line] >= bytes) continue;
      const auto& [stream, site, direction] = line;
      findings.violate(
          kTotalFell, answer->at,
          fmt::format("a query gave {} bytes {} for {}, stream {:016x}, site {}, and an earlier one {}",
                      totals[line], direction == Direction::kUp ? "up" : "down", convoy.name_of(answer->car),
                      raw(stream), raw(site), bytes));
    }
  }
}

}  // namespace

void check_answers(const Convoy& convoy, Findings& findings) {
  std::map<std::pair<CarId, bool>, std::vector<const LedgerAnswer*>> series;
  // Each query has a record of what is billed, and then perhaps one of what the car counted. Two queries may
  // share an instant in virtual time.
  std::map<std::tuple<CarId, Instant, Instant, bool>, size_t> records;
  for (const LedgerAnswer& answer : convoy.all<LedgerAnswer>()) {
    const bool billed = records[{answer.car, answer.at, answer.answered, answer.settled}]++ % 2 == 0;
    series[{answer.car, billed}].push_back(&answer);
  }
  for (const auto& [name, answers] : series) check_series(convoy, answers, findings);
}

}  // namespace sidelink::lab::check
