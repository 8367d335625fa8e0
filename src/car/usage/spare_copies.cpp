#include "car/usage/spare_copies.h"

#include <algorithm>
#include <utility>

namespace sidelink::car {
namespace {

constexpr uint8_t kFormat = 1;

// The ledger has the totals too, so they are not worth more of a flash disk's life.
constexpr Duration kTotalsStoreGap = 10s;

// A relay may only have been busy.
constexpr Duration kPauseMin = 1s;
constexpr Duration kPauseMax = 10min;

constexpr int kReturns = 3;

// A time that lies a day ahead was a wrong clock's.
bool is_due(WallTime acknowledged, WallTime time) {
  return std::chrono::abs(time - acknowledged) >= kRetoldAfter;
}

}  // namespace

// Says whether that was news.
bool SpareCopies::merge(const LedgerEntry& entry, WallTime time) {
  const EntryKey& key = entry.key;
  const Total empty{{.stream = key.stream, .site = key.site, .writer = key.writer, .side = key.side}};
  Total& total = totals_.try_emplace(key, empty).first->second;
  bool grown = false;
  const auto raise = [&](uint64_t& known, uint64_t told) {
    grown = grown || told > known;
    known = std::max(known, told);
  };
  raise(total.entry.up, entry.up);
  raise(total.entry.down, entry.down);
  for (const auto count : kVideoCounts) raise(total.entry.video.*count, entry.video.*count);
  if (grown) total.acknowledged = time;
  return grown;
}

void SpareCopies::note_acknowledged(const LedgerEntry& entry, WallTime time) {
  if (entry == LedgerEntry{entry.key}) return;
  totals_changed_ = true;
  if (!merge(entry, time) && is_due(totals_.at(entry.key).acknowledged, time)) totals_.erase(entry.key);
  while (totals_.size() > kTotalsKeptMax)
    totals_.erase(
        std::ranges::min_element(totals_, {}, [](const auto& each) { return each.second.acknowledged; }));
}

void SpareCopies::add_due(std::vector<wire::ReportEntry>& entries, size_t count_max, WallTime time) const {
  for (auto each = totals_.begin(); each != totals_.end() && entries.size() < count_max; ++each) {
    if (is_due(each->second.acknowledged, time)) entries.push_back(each->second.entry);
  }
}

void SpareCopies::keep(const wire::Deposit& deposit, ByteView bytes, Instant now) {
  keep({deposit.car, deposit.writer},
       {deposit.number, deposit.entries.empty() ? Bytes() : Bytes(bytes.begin(), bytes.end()), now});
}

void SpareCopies::keep(std::pair<CarId, WriterId> run, Kept kept) {
  if (const auto known = deposits_.find(run); known != deposits_.end() && kept.number <= known->second.number)
    return;
  deposits_[run] = std::move(kept);
  deposits_changed_ = true;
  if (deposits_.size() <= kDepositsKeptMax) return;
  deposits_.erase(std::ranges::min_element(deposits_, {}, [](const auto& each) {
    return std::pair(!each.second.bytes.empty(), each.second.heard);
  }));
}

void SpareCopies::note_run(CarId car, WriterId writer) {
  for (auto& [run, kept] : deposits_) {
    if (run.first == car && run.second != writer && !kept.returns_owed) kept.returns_owed = kReturns;
  }
}

ByteView SpareCopies::take_one_to_give_back() {
  for (auto& [run, kept] : deposits_) {
    if (kept.bytes.empty() || kept.returns_owed.value_or(0) == 0) continue;
    --*kept.returns_owed;
    return kept.bytes;
  }
  return {};
}

ByteView SpareCopies::orphan(Instant now, Duration silent) const {
  if (now - refused_at_ < pause_) return {};
  for (const auto& [run, kept] : deposits_) {
    if (!kept.bytes.empty() && now - kept.heard >= silent) return kept.bytes;
  }
  return {};
}

void SpareCopies::note_handed_in(ByteView deposit, bool taken, Instant now) {
  if (deposit.empty()) return;
  pause_ = taken ? 0us : std::clamp(2 * pause_, kPauseMin, kPauseMax);
  refused_at_ = now;
  for (auto& [run, kept] : deposits_) {
    if (!taken || !std::ranges::equal(kept.bytes, deposit)) continue;
    kept.bytes.clear();
    deposits_changed_ = true;
  }
}

std::optional<Bytes> SpareCopies::to_store(bool last, Instant now) {
  if (!deposits_changed_ && !(totals_changed_ && (last || now - stored_at_ >= kTotalsStoreGap))) return {};
  totals_changed_ = deposits_changed_ = false;
  stored_at_ = now;
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(kFormat);
  out.put(car_);
  out.put_bytes(fleet_root_);
  out.put_varint(totals_.size());
  for (const auto& [key, total] : totals_) {
    wire::put_wall_time(out, total.acknowledged);
    wire::put_report_entry(out, total.entry, {});
  }
  for (const auto& [run, kept] : deposits_) {
    if (kept.bytes.empty()) continue;
    out.put(run.first);
    out.put(run.second);
    out.put(kept.number);
    out.put_varint(kept.bytes.size());
    out.put_bytes(kept.bytes);
  }
  return bytes;
}

// Another car's totals, as on a disk that has changed cars, would be billed to this one. Those of a trial
// fleet would be billed again in the real one.
void SpareCopies::restore(ByteView stored) {
  ByteReader in(stored);
  if (in.get<uint8_t>() != kFormat || in.get<CarId>() != car_ ||
      in.get_array<sizeof(fleet_root_)>() != fleet_root_)
    return;
  for (uint64_t count = in.get_varint(); count > 0 && in.ok(); --count) {
    const WallTime time = wire::get_wall_time(in);
    const wire::ReportEntry entry = wire::get_report_entry(in, {});
    if (in.ok() && entry.writer) merge(entry.of(car_, {}), time);
  }
  while (in.ok() && in.remaining() > 0) {
    const auto car = in.get<CarId>();
    const auto writer = in.get<WriterId>();
    const auto number = in.get<uint32_t>();
    const ByteView bytes = in.get_bytes(in.get_varint());
    if (in.ok()) keep({car, writer}, {number, Bytes(bytes.begin(), bytes.end())});
  }
}

}  // namespace sidelink::car
