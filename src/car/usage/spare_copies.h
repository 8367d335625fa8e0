// Counts that a car keeps in case their first keeper loses them.
//
// It keeps each total that the ledger has acknowledged, and tells it once more a day later. A ledger that was
// restored from a daily backup so regains what came after that, with no signal to the cars. It also keeps its
// peers' deposits (wire/deposit.h), and hands in those whose car has fallen silent. A repeat has the key of
// its original and merges with it, so neither can be billed twice.
#pragma once

#include <map>

#include "base/time.h"
#include "wire/deposit.h"

namespace sidelink::car {

inline constexpr std::chrono::seconds kRetoldAfter = 24h;
inline constexpr size_t kTotalsKeptMax = 8192;  // past either limit, the oldest goes
inline constexpr size_t kDepositsKeptMax = 64;
inline constexpr Duration kDepositGap = 400ms;

class SpareCopies {
 public:
  SpareCopies(CarId car, const wire::PublicKey& fleet_root) : car_(car), fleet_root_(fleet_root) {}

  // One that was due, and has not grown, has now been told twice and is forgotten.
  void note_acknowledged(const LedgerEntry& entry, WallTime time);
  void add_due(std::vector<wire::ReportEntry>& entries, size_t count_max, WallTime time) const;

  void keep(const wire::Deposit& deposit, ByteView bytes, Instant now);
  // That car runs as `writer` now, and may have lost the counts of its other runs with its disk.
  void note_run(CarId car, WriterId writer);
  ByteView take_one_to_give_back();  // or nothing. Each is given a few times, since the radio may lose it
  // A deposit to hand in, whose car has been silent for so long, or nothing.
  ByteView orphan(Instant now, Duration silent = 4 * kDepositGap) const;
  void note_handed_in(ByteView deposit, bool taken, Instant now);  // if not, it is offered again later

  // Nothing if too little has changed since the last call to be worth a write.
  std::optional<Bytes> to_store(bool last, Instant now);
  void restore(ByteView stored);

 private:
  struct Total {
    wire::ReportEntry entry;
    WallTime acknowledged{};
  };
  struct Kept {
    uint32_t number = 0;
    Bytes bytes;  // empty once its car has withdrawn it
    Instant heard = kLongAgo;
    std::optional<int> returns_owed;  // once its car has restarted
  };

  bool merge(const LedgerEntry& entry, WallTime time);
  void keep(std::pair<CarId, WriterId> run, Kept kept);

  CarId car_;
  wire::PublicKey fleet_root_;
  std::map<EntryKey, Total> totals_;
  std::map<std::pair<CarId, WriterId>, Kept> deposits_;
  bool totals_changed_ = false;
  bool deposits_changed_ = false;
  Instant refused_at_ = kLongAgo;
  Duration pause_{};  // after that
  Instant stored_at_ = kLongAgo;
};

}  // namespace sidelink::car
