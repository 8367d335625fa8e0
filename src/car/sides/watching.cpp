#include "car/sides/watching.h"

#include "car/sides/parts.h"

namespace sidelink::car {
namespace {

constexpr Duration kUnheardAfter = 1500ms;  // three offers

constexpr ViewTimer::Sight kNobodyAhead{&Video::nobody_ahead};

ViewTimer::Count darkness_of(MissCause cause) {
  if (cause == MissCause::kCamera) return &Video::dark_camera;
  return cause == MissCause::kFullChannel ? &Video::dark_full_channel : &Video::dark_loss;
}

}  // namespace

Watch* Inbound::find_watch(CarId car) {
  const auto found = std::ranges::find(watches, car, &Watch::sender);
  return found == watches.end() ? nullptr : &*found;
}

Receiver* Inbound::find_receiver(CarId car) {
  Watch* watch = find_watch(car);
  return watch == nullptr ? nullptr : watch->receiver();
}

void Inbound::note_joined(const Watch& watch, Instant at) {
  if (const Receiver* receiver = watch.receiver()) {
    parts.note_serving(receiver->stream(), receiver->path().status(at));
    waits.note_joined(watch.sender(), receiver->stream(), receiver->newest_frame(), receiver->ended(),
                      receiver->last_heard(), at);
  }
}

ViewTimer::Sight Inbound::sight_of(const Watch& watch, Instant now) const {
  if (const Receiver* receiver = watch.receiver(); receiver != nullptr && !receiver->ended())
    return {darkness_of(plain_cause(receiver->circumstances(now), {})),
            receiver->last_in_range() + kUnheardAfter, receiver->stream()};
  const OfferBoard::Entry* heard = parts.offers.find(watch.sender());
  if (heard == nullptr || watch.state() == WatchState::kWaiting) return {};
  const Instant until = heard->last_heard + kUnheardAfter;
  if (watch.state() == WatchState::kRefusedFull) return {&Video::dark_refused, until, heard->offer.stream};
  if (watch.state() == WatchState::kChannelFull) return {&Video::dark_full_channel, until};
  return {darkness_of(plain_cause({.trouble = heard->offer.trouble}, {})), until};
}

void Inbound::tick(Instant now) {
  for (Watch& watch : watches) tick_watch(watch, now);
  if (views.wants_look(parts.context.id(), false, now)) views.look(parts.context.id(), kNobodyAhead, now);
}

void Inbound::tick_watch(Watch& watch, Instant now) {
  const size_t handed_before = parts.context.output.frames.size();
  // It comes first, since the tick may send a stream's last report.
  if (views.wants_look(watch.sender(), watch.receiver() != nullptr && watch.receiver()->ended(), now)) {
    const ViewTimer::Sight sight = sight_of(watch, now);
    views.look(watch.sender(), sight, now);
    parts.usage.note_seeking(parts.worst_path().state > PathState::kWorking);
    if (sight.cause == &Video::dark_refused) parts.depositor.leave_wait(*sight.stream, false, now);
  }
  watch.tick(now);
  if (parts.context.output.frames.size() > handed_before) views.note_handed_over(watch.sender(), now);
  waits.note_tick(watch.sender(), watch.next_wakeup(), now);
  const Receiver* receiver = watch.receiver();
  note_joined(watch, now);
  if (receiver != nullptr && frames.wants_circumstances(watch.sender(), now))
    frames.note_circumstances(watch.sender(), receiver->circumstances(now), now);
  if (receiver != nullptr && !receiver->needed_a_repair()) frames.note_repairs_needless(watch.sender());
  for (const ReceivedFrame& frame : std::span(parts.context.output.frames).subspan(handed_before))
    frames.note_handed_over(frame, now);
  receiver != nullptr ? frames.note_newest(watch.sender(), receiver->stream(), receiver->newest_frame())
                      : frames.note_silent(watch.sender());
}

void Inbound::on_offer(ByteView datagram, Instant arrived) {
  absl::InlinedVector<CarId, kWatchesMax> watched;
  absl::InlinedVector<StreamId, kWatchesMax> live;
  for (const Watch& watch : watches) {
    watched.push_back(watch.sender());
    if (watch.is_live(arrived)) live.push_back(watch.receiver()->stream());
  }
  const std::optional<CarId> car = parts.offers.on_offer(datagram, arrived, watched, live);
  Watch* watch = car ? find_watch(*car) : nullptr;
  if (watch == nullptr) return;
  watch->note_offer();
  const wire::Offer& offer = parts.offers.find(*car)->offer;
  // After a pause, a stream's last frames and the next stream's offer may be read with no tick between.
  if (const Receiver* old = watch->receiver(); old != nullptr && old->stream() != offer.stream) {
    note_joined(*watch, arrived);
    frames.note_newest(*car, old->stream(), old->newest_frame());
  }
  waits.note_offer(*car, offer, arrived);
}

Result<> WatchingSide::watch(CarId sender, Instant now, wire::Wish wish) {
  if (sender == parts_.context.id()) return fail("car {} cannot watch itself", raw(sender));
  if (Watch* known = parts_.inbound.find_watch(sender)) {
    known->set_wish(wish, now);
    return {};
  }
  if (parts_.inbound.watches.size() == kWatchesMax)
    return fail("a car can watch at most {} others", kWatchesMax);
  parts_.inbound.watches.emplace_back(parts_.context, parts_.link, parts_.offers, sender).set_wish(wish, now);
  const OfferBoard::Entry* heard = parts_.offers.find(sender);
  parts_.inbound.waits.note_asking(sender, heard != nullptr ? &heard->offer : nullptr, now);
  parts_.inbound.views.begin(sender, now, {});
  return {};
}

void WatchingSide::set_urgent(bool urgent, Instant now) {
  parts_.context.urgent = urgent;
  for (Watch& watch : parts_.inbound.watches) watch.review_wish(now);
}

void WatchingSide::note_asked_earlier(CarId sender, Duration by) {
  if (parts_.inbound.find_watch(sender) == nullptr) return;
  parts_.inbound.waits.note_asked_earlier(sender, by);
  parts_.inbound.views.note_asked_earlier(sender, by);
}

// That time is kept as a view of the car itself, which it cannot watch.
void WatchingSide::note_nobody_ahead(bool nobody, Instant now) {
  ViewTimer& views = parts_.inbound.views;
  nobody ? views.begin(parts_.context.id(), now, kNobodyAhead) : views.end(parts_.context.id(), {}, now);
}

void WatchingSide::unwatch(CarId sender, Instant now) {
  parts_.inbound.frames.forget(sender);
  parts_.inbound.waits.forget(sender, now);
  if (Watch* watch = parts_.inbound.find_watch(sender)) {
    const ViewTimer::Sight sight = parts_.inbound.sight_of(*watch, now);
    parts_.inbound.views.end(sender, sight.stream, now);
    if (sight.cause == &Video::dark_refused) parts_.depositor.leave_wait(*sight.stream, true, now);
    watch->stop(now);
    watch->withdraw(now);
  }
  parts_.usage.note_seeking(false);
  parts_.inbound.watches.remove_if([&](const Watch& watch) { return watch.sender() == sender; });
}

void WatchingSide::note_decode_time(CarId sender, Duration spent) {
  if (Receiver* receiver = parts_.inbound.find_receiver(sender)) receiver->note_decode_time(spent);
}

void WatchingSide::note_outcome(const FrameOutcome& outcome) {
  parts_.inbound.frames.note_outcome(outcome);
  parts_.inbound.views.note_outcome(outcome);
}

void WatchingSide::note_decode_failed(CarId sender) {
  if (Receiver* receiver = parts_.inbound.find_receiver(sender)) receiver->note_decode_failed();
}

void WatchingSide::ask_for_key_frame(CarId sender) {
  if (Receiver* receiver = parts_.inbound.find_receiver(sender)) receiver->ask_for_key_frame();
}

std::vector<HeardOffer> WatchingSide::offers(Instant now) const { return parts_.offers.list(now); }

std::optional<WatchState> WatchingSide::watch_state(CarId sender) const {
  const Watch* watch = parts_.inbound.find_watch(sender);
  return watch == nullptr ? std::nullopt : std::optional(watch->state());
}

SharedClockState WatchingSide::shared_clock_state() const {
  if (!parts_.context.policy().shared_clock) return SharedClockState::kOff;
  if (!parts_.context.shared_time) return SharedClockState::kUnsynchronised;
  SharedClockState worst = SharedClockState::kIdle;
  for (const Watch& watch : parts_.inbound.watches) {
    if (watch.receiver()) worst = std::max(worst, watch.receiver()->shared_clock_state());
  }
  return worst;
}

}  // namespace sidelink::car
