// Compares the ledger with a carrier's statement of each SIM's usage.
#pragma once

#include "ledger/billing/carrier_file.h"
#include "ledger/billing/sheet.h"
#include "ledger/query/query.h"

namespace sidelink::ledger {

// A car agrees if it is within the sum of both.
struct Tolerance {
  uint64_t bytes_per_record = 0;  // for each one that charges for bytes, and for at least one
  double share = 0;               // of the ledger's figure
  bool only_if_round = false;     // the operator has not said that the carrier rounds, so its amounts must
};

struct Reconciliation {
  Sheet differences;
  size_t cars_agreeing = 0;
};

// `lines` are grouped by car. Nothing is said of the cars of shards that they leave out.
Reconciliation reconcile(const std::vector<BillLine>& lines, const SimMap& sims, const CarrierUsage& usage,
                         const Tolerance& tolerance, const ShardSet& left_out = {});

}  // namespace sidelink::ledger
