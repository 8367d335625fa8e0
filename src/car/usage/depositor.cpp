#include "car/usage/depositor.h"

namespace sidelink::car {
namespace {

// A keeper that hears none of them only hands in a deposit needlessly.
constexpr int kWithdrawals = 2;

// Bounds the public-key work that forgeries can cause.
constexpr Duration kPauseAfterForgery = 20ms;

}  // namespace

bool Depositor::due(Instant now) const {
  return now - sent_at_ >= kDepositGap && (withdrawals_owed_ > 0 || usage_.stranded());
}

void Depositor::send(std::span<const StreamId> streams, Instant now) {
  sent_at_ = now;
  withdrawals_owed_ = usage_.stranded() ? kWithdrawals : withdrawals_owed_ - 1;
  if (streams.empty()) return;
  wire::Deposit deposit{context_.id(), context_.writer, ++number_};
  if (usage_.stranded()) deposit.entries = usage_.newest_unsaved_bytes();
  const Bytes bytes = wire::sign_deposit(deposit, context_.config.identity);
  for (const StreamId stream : streams) {
    Bytes datagram = wire::begin_direct(wire::Kind::kDeposit, stream, {});
    ByteWriter(datagram).put_bytes(bytes);
    context_.send_in_gap(datagram, kRoutineWaitMax, now);
  }
}

void Depositor::on_deposit(ByteView bytes, Instant now) {
  if (now - forged_at_ < kPauseAfterForgery) return;
  if (const auto deposit = wire::check_deposit(bytes, context_.trust, context_.wall)) {
    if (deposit->car != context_.id()) usage_.spares().keep(*deposit, bytes, now);
  } else {
    forged_at_ = now;
    context_.counters.add(Counter::kUnauthentic);
  }
}

}  // namespace sidelink::car
