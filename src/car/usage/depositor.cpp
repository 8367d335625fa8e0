#include "car/usage/depositor.h"

namespace sidelink::car {
namespace {

// A keeper that hears none of them only hands in a deposit needlessly.
constexpr int kWithdrawals = 2;

// Until a keeper gives its receipt. A burst that loses six datagrams in seven still lets a copy through in
// nineteen seconds of twenty.
constexpr Duration kCopyGap = kDepositGap / 8;

// Bounds the public-key work that forgeries can cause.
constexpr Duration kPauseAfterForgery = 20ms;

// A stream's cars stay near for a while after it, and only then do its last uplinks prove to be unanswered.
constexpr Duration kSentAfterStream = 2s;
constexpr Duration kKeptAfterStream = 15s;

}  // namespace

Instant Depositor::next_wakeup() const {
  const auto listens = [&](const auto& each) { return ticked_at_ - each.second < kSentAfterStream; };
  const bool owed = withdrawals_owed_ > 0 || usage_.awaits_relay();
  if (!owed || std::ranges::none_of(streams_, listens)) return kNever;
  return unheard_.empty() ? ticked_at_ + kDepositGap / 4 : copied_at_ + kCopyGap;
}

void Depositor::tick(std::span<const StreamId> streams, Instant now) {
  ticked_at_ = now;
  for (const StreamId stream : streams) streams_[stream] = now;
  std::erase_if(streams_, [&](const auto& each) { return now - each.second > kKeptAfterStream; });
  if (now - given_back_at_ >= kDepositGap / 2) {
    if (const ByteView kept = usage_.spares().take_one_to_give_back(); !kept.empty()) {
      given_back_at_ = now;
      send(kept, now);
    }
  }
  if (!usage_.stranded() || streams_.empty()) unheard_.clear();
  if (now - signed_at_ >= kDepositGap && (withdrawals_owed_ > 0 || usage_.stranded())) {
    renew(now);
  } else if (!unheard_.empty() && now - copied_at_ >= kCopyGap) {
    copied_at_ = now;
    send(unheard_, now);
  }
}

void Depositor::renew(Instant now) {
  signed_at_ = copied_at_ = now;
  withdrawals_owed_ = usage_.stranded() ? kWithdrawals : withdrawals_owed_ - 1;
  if (streams_.empty()) return;
  wire::Deposit deposit{context_.id(), context_.writer, ++number_};
  if (usage_.stranded()) deposit.entries = usage_.newest_unsaved_bytes();
  const Bytes bytes = wire::sign_deposit(deposit, context_.config.identity);
  unheard_ = deposit.entries.empty() ? Bytes() : bytes;
  send(bytes, now);
}

void Depositor::send(ByteView deposit, Instant now) {
  for (const auto& [stream, left] : streams_) {
    if (now - left <= kSentAfterStream) send_on(stream, deposit, now);
  }
}

void Depositor::send_on(StreamId stream, ByteView body, Instant now) {
  Bytes datagram = wire::begin_direct(wire::Kind::kDeposit, stream, {});
  ByteWriter(datagram).put_bytes(body);
  context_.send_in_gap(datagram, kRoutineWaitMax, now);
}

void Depositor::take_back(const wire::Deposit& deposit) {
  if (taken_back_.contains({deposit.writer, deposit.number})) return;
  taken_back_.add({deposit.writer, deposit.number});
  std::vector<LedgerEntry> entries;
  entries.reserve(deposit.entries.size());
  for (const wire::ReportEntry& entry : deposit.entries)
    entries.push_back(entry.of(deposit.car, deposit.writer));
  usage_.restore(entries);
}

void Depositor::on_deposit(StreamId stream, ByteView bytes, Instant now) {
  if (bytes.size() == wire::kDepositReceiptBytes) {
    if (!unheard_.empty() && std::ranges::equal(bytes, wire::receipt_for(unheard_))) unheard_.clear();
    return;
  }
  if (!streams_.contains(stream) || now - forged_at_ < kPauseAfterForgery) return;
  if (const auto deposit = wire::check_deposit(bytes, context_.trust, context_.wall)) {
    if (deposit->car != context_.id()) {
      usage_.spares().keep(*deposit, bytes, now);
      if (!deposit->entries.empty()) send_on(stream, wire::receipt_for(bytes), now);
    } else if (deposit->writer != context_.writer) {
      take_back(*deposit);
    }
  } else {
    forged_at_ = now;
    context_.counters.add(Counter::kUnauthentic);
  }
}

}  // namespace sidelink::car
