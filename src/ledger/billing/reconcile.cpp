#include "ledger/billing/reconcile.h"

#include <fmt/format.h>

#include <cmath>
#include <set>

namespace sidelink::ledger {

Reconciliation reconcile(const std::vector<BillLine>& lines, const SimMap& sims, const CarrierUsage& usage,
                         const Tolerance& tolerance, const ShardSet& left_out) {
  struct Account {
    uint64_t ledger = 0;
    Usage carrier;
    std::set<std::string> sims;
  };
  std::map<CarId, Account> accounts;
  for (const BillLine& line : lines) accounts[line.car].ledger += line.billed.total();
  for (const auto& [car, used] : usage.by_car) accounts[car].carrier = used;
  for (const auto& [sim, assignments] : sims) {
    for (const SimAssignment& assignment : assignments) accounts[assignment.car].sims.insert(sim);
  }

  Reconciliation result{
      {.columns = {"car", "sim", "ledger_bytes", "carrier_bytes", "difference", "finding"}}};
  const auto list = [&](Cell car, std::string sim, uint64_t ledger, int64_t carrier, std::string finding) {
    result.differences.rows.push_back({std::move(car), std::move(sim), ledger, carrier,
                                       carrier - static_cast<int64_t>(ledger), std::move(finding)});
  };
  for (const auto& [car, account] : accounts) {
    if (left_out[shard_of(car)]) continue;
    const auto ledger = static_cast<double>(account.ledger);
    const double gap = static_cast<double>(account.carrier.bytes) - ledger;
    const Usage& used = account.carrier;
    const int64_t rounded = std::max<int64_t>(tolerance.only_if_round ? used.round_charges : used.charges,
                                              used.records > 0 ? 1 : 0);
    const double rounding = static_cast<double>(tolerance.bytes_per_record) * static_cast<double>(rounded);
    if (std::abs(gap) <= rounding + tolerance.share * ledger) {
      ++result.cars_agreeing;
      continue;
    }
    const char* finding = gap > 0 ? "carrier bills more" : "carrier bills less";
    if (account.carrier.records == 0)
      finding = account.sims.empty() ? "car has no SIM" : "not on the carrier's file";
    list(uint64_t{raw(car)}, fmt::format("{}", fmt::join(account.sims, " ")), account.ledger,
         account.carrier.bytes, finding);
  }
  for (const auto& [sim, used] : usage.without_car) {
    if (used.bytes != 0) list({}, sim, 0, used.bytes, "SIM has no car");
  }
  return result;
}

}  // namespace sidelink::ledger
