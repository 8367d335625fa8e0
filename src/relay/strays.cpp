#include "relay/strays.h"

#include "wire/deposit.h"

namespace sidelink::relay {
namespace {

// Long enough for the invitation that usually follows a try. It also bounds what replays cost the ledger.
constexpr Duration kSaveAfter = 200ms;
constexpr size_t kWaitingMax = 16'384;

}  // namespace

void Strays::count(CarId car, WriterId run, StreamId stream_on_day, uint64_t up, Instant now) {
  count({{car, stream_on_day, context_.config.site, Side::kCarriedOn, run}, up}, now);
}

void Strays::count(const LedgerEntry& reported, Instant now) {
  if (order_.size() >= kWaitingMax) return context_.counters.add(Counter::kReportsShed);
  const auto [found, is_new] = waiting_.try_emplace(reported.key, reported);
  if (is_new) order_.emplace_back(now + kSaveAfter, reported.key);
  if (reported.up + reported.down > found->second.up + found->second.down) found->second = reported;
}

void Strays::count_other_legs(const wire::CellularDatagram& probe, const wire::Origin& origin, Instant now) {
  for (const wire::OtherLeg& other : origin.others) {
    const SiteId site = other.site(context_.config.site);
    count({{probe.car, probe.stream_on_day(), site, Side::kCarriedOn, origin.writer}, other.up}, now);
  }
}

void Strays::note_seated(CarId car, WriterId run, StreamId stream_on_day, uint64_t up) {
  const auto found = waiting_.find(EntryKey{car, stream_on_day, context_.config.site, Side::kCarriedOn, run});
  if (found != waiting_.end() && found->second.up <= up) waiting_.erase(found);
}

std::optional<Strays::Entries> Strays::open_deposit(ByteView bytes, Instant now) {
  if (bytes.empty() || now - checked_at_ < 2 * kBusyGap) return {};
  checked_at_ = now;
  Entries entries;
  // Its keeper checked the expiry when it was made, and may have been parked since.
  if (const auto deposit = wire::check_deposit(bytes, context_.config.city->trust, WallTime{})) {
    for (const wire::ReportEntry& entry : deposit->entries)
      entries.push_back(entry.of(deposit->car, deposit->writer));
  } else {
    context_.counters.add(Counter::kUnauthentic);
  }
  return entries;
}

void Strays::tick(Instant now) {
  for (; now >= next_wakeup(); order_.pop_front()) {
    if (const auto due = waiting_.extract(order_.front().second))
      context_.output.submissions.emplace_back().entries.push_back(due.mapped());
  }
}

void Strays::hand_over_all() {
  if (!order_.empty()) tick(order_.back().first);
}

}  // namespace sidelink::relay
