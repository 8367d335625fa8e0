// What a car counts for the ledger, and keeps until a relay has acknowledged it.
#pragma once

#include "car/common/output.h"

namespace sidelink::car {

struct Parts;

class UsageSide {
 public:
  // For each datagram from output().cellular, once it is known whether it left the car. Only then is it
  // counted.
  void settle(const Charge& charge, bool left, Instant now);

  std::vector<LedgerEntry> held_entries() const;  // totals that no relay has acknowledged
  // The same, to be stored about once a second for Config::held_entries.
  std::vector<LedgerEntry> entries_to_store();
  // What else should outlast a restart: see usage/spare_copies.h. Nothing if it need not be stored again yet.
  std::optional<Bytes> spares_to_store(bool last, Instant now);
  void restore_spares(ByteView stored);
  WriterId writer() const;

 protected:
  explicit UsageSide(Parts& parts) : parts_(parts) {}

 private:
  Parts& parts_;
};

}  // namespace sidelink::car
