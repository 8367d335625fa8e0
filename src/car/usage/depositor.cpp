#include "car/usage/depositor.h"

#include "car/common/allowance.h"

namespace sidelink::car {
namespace {

// A keeper that hears none of them only hands in a deposit needlessly.
constexpr int kWithdrawals = 2;

// A burst may lose six datagrams in seven, and a car that hears so little cannot tell how many.
constexpr double kHeavyLoss = 0.3;
constexpr Duration kGapInBurst = 25ms;

constexpr Duration kPleaLasts = 2s;

// Each of a stream's cars pays about 300 bytes to hand in a refused viewer's deposit.
constexpr Duration kFirstWaitGap = 2s;
constexpr Duration kWaitGap = 5s;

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
  const Instant due = sent_at_ + gap_ > ticked_at_ ? sent_at_ + gap_ : ticked_at_ + gap_;
  return std::min(due, ticked_at_ + kDepositGap / 4);
}

void Depositor::tick(std::span<const StreamId> streams, double loss, Instant now) {
  ticked_at_ = now;
  if (now - plea_heard_at_ < kPleaLasts) loss = 1;
  std::erase_if(pleaded_at_, [&](const auto& each) { return now - each.second >= kDepositGap; });
  // A relay that answers has a count of its own, and the requests for its repairs need the air.
  gap_ = usage_.unanswered() && loss > kHeavyLoss ? kGapInBurst : kDepositGap;
  for (const StreamId stream : streams) streams_[stream] = now;
  std::erase_if(streams_, [&](const auto& each) { return now - each.second > kKeptAfterStream; });
  if (now - given_back_at_ >= kDepositGap / 2) {
    if (const ByteView kept = usage_.spares().take_one_to_give_back(); !kept.empty()) {
      given_back_at_ = now;
      send(kept, now);
    }
  }
  if (now - sent_at_ < gap_ || (withdrawals_owed_ == 0 && !usage_.stranded())) return;
  sent_at_ = now;
  withdrawals_owed_ = usage_.stranded() ? kWithdrawals : withdrawals_owed_ - 1;
  if (streams_.empty()) return;
  wire::Deposit deposit{context_.id(), context_.writer, ++number_};
  if (usage_.stranded()) deposit.entries = usage_.newest_unsaved_bytes();
  send(wire::sign_deposit(deposit, context_.config.identity), now);
}

void Depositor::plead_if_unheard(const Viewer& viewer, Instant now) {
  if (now - viewer.last_heard <= kBlindAfter || !(viewer.without_relay || usage_.unanswered())) return;
  // Among other streams a viewer speaks less often.
  if (context_.channel.is_crowded(now) && now - viewer.last_heard <= 3 * kBlindAfter) return;
  if (!pleaded_at_.try_emplace(viewer.car, now).second) return;
  Bytes datagram = wire::begin_direct(wire::Kind::kDeposit, viewer.stream, {});
  ByteWriter(datagram).put(viewer.car);
  context_.send_in_gap(datagram, kRoutineWaitMax, now);
}

void Depositor::leave_wait(StreamId stream, bool last, Instant now) {
  if (now - kWaitGap > wait_due_) wait_due_ = now + kFirstWaitGap;
  if (now < wait_due_ && !last) return;
  wait_due_ = now + kWaitGap;
  // It replaces any earlier deposit, so it has that one's bytes too.
  wire::Deposit deposit{context_.id(), context_.writer, ++number_, usage_.newest_unsaved_bytes()};
  const std::optional<wire::ReportEntry> wait = usage_.unsaved_video(stream);
  if (!wait || deposit.entries.size() == wire::kReportEntriesMax) return;
  deposit.entries.push_back(*wait);
  send(wire::sign_deposit(deposit, context_.config.identity), stream, now);
}

void Depositor::send(ByteView deposit, StreamId stream, Instant now) {
  Bytes datagram = wire::begin_direct(wire::Kind::kDeposit, stream, {});
  ByteWriter(datagram).put_bytes(deposit);
  context_.send_in_gap(datagram, kRoutineWaitMax, now);
}

void Depositor::send(ByteView deposit, Instant now) {
  for (const auto& [stream, left] : streams_) {
    if (now - left <= kSentAfterStream) send(deposit, stream, now);
  }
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
  if (!streams_.contains(stream)) return;
  if (bytes.size() == sizeof(CarId)) {
    if (ByteReader(bytes).get<CarId>() == context_.id()) plea_heard_at_ = now;
    return;
  }
  if (now - forged_at_ < kPauseAfterForgery) return;
  if (const auto deposit = wire::check_deposit(bytes, context_.trust, context_.wall)) {
    if (deposit->car != context_.id())
      usage_.spares().keep(*deposit, bytes, now);
    else if (deposit->writer != context_.writer)
      take_back(*deposit);
  } else {
    forged_at_ = now;
    context_.counters.add(Counter::kUnauthentic);
  }
}

}  // namespace sidelink::car
