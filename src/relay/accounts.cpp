#include "relay/accounts.h"

namespace sidelink::relay {
namespace {

constexpr Duration kTicketLife = 8s;
constexpr size_t kTicketsMax = 400'000;
constexpr Duration kIdleMax = 30s;
constexpr int kAccountsPerTick = 64;

// What a relay has not saved dies with it, and nobody else knows of a downlink that was lost. So it saves as
// often as a small, fixed load on the ledger allows. From 200 busy accounts on, that is once a second.
constexpr Duration kPeriodMin = 100ms;
constexpr Duration kPeriodMax = 1s;
constexpr Duration kPeriodMaxDraining = 200ms;
constexpr Duration kEntryGap = 5ms;

// Lets a few accounts come due together, so that a busy relay does not wake for each.
constexpr Duration kRoundSlack = 2ms;

}  // namespace

void Accounts::count_handshake(uint64_t name, CarId car, StreamId stream, HandshakeBytes bytes,
                               wire::DayMark /*day*/, Instant now) {
  count({car, stream, name}, context_.billed(bytes.up), context_.billed(bytes.down), now);
}

void Accounts::count_sent(CarId car, StreamId stream, size_t datagram_bytes, Instant now) {
  count({car, stream}, 0, context_.billed(datagram_bytes), now);
}

void Accounts::count_received(CarId car, StreamId stream, size_t datagram_bytes, wire::DayMark /*day*/,
                              Instant now) {
  count({car, stream}, context_.billed(datagram_bytes), 0, now);
}

void Accounts::count(const Key& key, uint64_t up, uint64_t down, Instant now) {
  const auto [found, is_new] = accounts_.try_emplace(key);
  Account& account = found->second;
  if (is_new) {
    account.writer = WriterId{key.handshake != 0 ? key.handshake : context_.entropy.next()};
    rounds_.emplace_back(now, found->first);
  }
  account.up += up;
  account.down += down;
  if (std::exchange(account.queued_tick, ticks_) != ticks_) account.down_queued = 0;
  account.down_queued += down;
  account.last_counted = now;
}

void Accounts::take_back(CarId car, StreamId stream, size_t datagram_bytes) {
  const auto found = accounts_.find(Key{car, stream});
  if (found != accounts_.end())
    found->second.down -= std::min(context_.billed(datagram_bytes), found->second.down);
}

void Accounts::submit_report(CarId car, WriterId writer, const wire::UsageReport& report,
                             const Receipt& receipt, Instant now) {
  std::vector<LedgerEntry> entries;
  entries.reserve(report.entries.size());
  for (const wire::ReportEntry& entry : report.entries)
    entries.push_back(
        {{car, entry.stream, entry.site, Side::kCar, entry.writer.value_or(writer)}, entry.up, entry.down});
  if (entries.empty()) return;
  if (!submit(std::move(entries), {.issued = now, .receipt = receipt})) {
    context_.counters.add(Counter::kReportsShed);
  }
}

bool Accounts::submit(std::vector<LedgerEntry> entries, const Ticket& ticket) {
  if (tickets_.size() >= kTicketsMax) return false;
  context_.output.submissions.push_back({ticket_first_ + tickets_.size(), std::move(entries)});
  tickets_.push_back(ticket);
  return true;
}

std::optional<Accounts::Receipt> Accounts::on_saved(uint64_t ticket) {
  if (ticket < ticket_first_ || ticket - ticket_first_ >= tickets_.size()) return {};
  Ticket& saved = tickets_[ticket - ticket_first_];
  saved.issued = kLongAgo;
  if (saved.receipt) return std::exchange(saved.receipt, std::nullopt);
  const auto found = accounts_.find(saved.key);
  if (found != accounts_.end() && found->second.writer == saved.writer) {
    found->second.saved = std::max(found->second.saved, saved.total);
  }
  return {};
}

Instant Accounts::round_due() const {
  if (rounds_.empty()) return kNever;
  const Instant last = rounds_.front().first;
  return std::clamp(spare_from_, last + kPeriodMin,
                    last + (context_.draining ? kPeriodMaxDraining : kPeriodMax));
}

void Accounts::tick(Instant now) {
  for (; !tickets_.empty() && now - tickets_.front().issued > kTicketLife; ++ticket_first_)
    tickets_.pop_front();

  for (int i = 0; i < kAccountsPerTick && now >= round_due(); ++i) {
    const Key key = rounds_.front().second;
    rounds_.pop_front();
    const Account& account = accounts_.at(key);
    const uint64_t queued = account.queued_tick == ticks_ ? account.down_queued : 0;
    const uint64_t down = account.down - std::min(queued, account.down);
    const uint64_t total = account.up + down;
    if (total > account.saved) {
      const EntryKey entry{key.car, key.stream, context_.config.site, Side::kRelay, account.writer};
      spare_from_ = std::clamp(spare_from_ + kEntryGap, now - kPeriodMin, now + kPeriodMax);
      submit({{entry, account.up, down}}, {now, std::nullopt, key, account.writer, total});
    } else if (now - account.last_counted > kIdleMax) {
      accounts_.erase(key);
      continue;
    }
    rounds_.emplace_back(now, key);
  }
  ++ticks_;
}

Instant Accounts::next_wakeup() const { return rounds_.empty() ? kNever : round_due() + kRoundSlack; }

size_t Accounts::unsaved_count() const {
  return std::ranges::count_if(
      accounts_, [](const auto& entry) { return entry.second.up + entry.second.down > entry.second.saved; });
}

}  // namespace sidelink::relay
