#include "car/sides/usage.h"

#include "car/sides/parts.h"

namespace sidelink::car {

// A sender that is waiting for a receiver names any relay that is open.
void Parts::note_serving(StreamId stream, const PathStatus& path) {
  if (path.relay && path.state != PathState::kWaiting) usage.note_serving(stream, *path.relay);
}

absl::InlinedVector<StreamId, 1 + kWatchesMax> Parts::streams() const {
  absl::InlinedVector<StreamId, 1 + kWatchesMax> all;
  if (outbound.sender && outbound.sender->begun()) all.push_back(outbound.sender->stream());
  for (const Watch& watch : inbound.watches) {
    if (watch.receiver() != nullptr) all.push_back(watch.receiver()->stream());
  }
  return all;
}

// One car that hears us well is enough to keep a deposit.
void Parts::tick_depositor(Instant now) {
  std::optional<double> least;
  const auto add_link = [&](Instant heard, double loss) {
    least = std::min(least.value_or(1), now - heard > kBlindAfter ? 1 : loss);
  };
  if (outbound.sender) {
    for (const Watcher& each : outbound.sender->audience().watchers()) {
      add_link(each.last_direct, each.state.burst_loss);
      depositor.plead_if_unheard(
          {outbound.sender->stream(), each.car, each.last_direct, each.state.unreachable}, now);
    }
  }
  for (const Watch& watch : inbound.watches) {
    if (const Receiver* receiver = watch.receiver(); receiver != nullptr && !receiver->ended())
      add_link(receiver->last_in_range(), receiver->burst_loss());
  }
  depositor.tick(streams(), least.value_or(0), now);
}

void Parts::note_peers_runs() {
  if (outbound.sender) {
    for (const Watcher& each : outbound.sender->audience().watchers())
      usage.spares().note_run(each.car, each.writer);
  }
  for (const Watch& watch : inbound.watches) {
    const OfferBoard::Entry* heard = offers.find(watch.sender());
    if (heard != nullptr && watch.receiver() != nullptr && watch.receiver()->stream() == heard->offer.stream)
      usage.spares().note_run(watch.sender(), heard->offer.writer);
  }
}

// An uplink that a stuck modem has held is billed in later windows than those that paid for it.
void UsageSide::settle(const Charge& charge, bool left, Instant now) {
  parts_.usage.settle(charge, left);
  std::optional<Sender>& sender = parts_.outbound.sender;
  if (left && now - charge.paid_at > 2 * kFrameDeadline && sender &&
      same_stream(sender->stream(), charge.stream))
    sender->pay_again(static_cast<int64_t>(charge.bytes));
}

std::vector<LedgerEntry> UsageSide::held_entries() const { return parts_.usage.held(); }

std::vector<LedgerEntry> UsageSide::entries_to_store() { return parts_.usage.to_store(); }

std::optional<Bytes> UsageSide::spares_to_store(bool last, Instant now) {
  return parts_.usage.spares().to_store(last, now);
}

void UsageSide::restore_spares(ByteView stored) { parts_.usage.spares().restore(stored); }

WriterId UsageSide::writer() const { return parts_.context.writer; }

}  // namespace sidelink::car
