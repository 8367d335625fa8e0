#include "car/receiving/offer_board.h"

namespace sidelink::car {
namespace {

constexpr size_t kRevokedStreamsKept = 8;
constexpr size_t kEntriesMax = 512;
constexpr size_t kEarlierRunsKept = 256;
constexpr Duration kListedFor = 1500ms;
constexpr Duration kExchangeLasts = 10s;

// A sender signs anew sooner than this, so the same bytes after it are a replay.
constexpr Duration kRepeatMax = wire::kOfferSignedFor + 2s;

// The checks of offers that bring nothing but a new position are this far apart, over all cars in range.
constexpr Duration kRefreshGap = 6ms;
constexpr Duration kCountedFor = 250ms;

bool only_refreshes(const wire::Offer& next, const wire::Offer& known) {
  return next.stream == known.stream && next.writer == known.writer && next.full == known.full &&
         next.trouble == known.trouble && next.claim.standing == known.claim.standing &&
         next.revocation_version == known.revocation_version;
}

}  // namespace

std::optional<CarId> OfferBoard::on_offer(ByteView datagram, Instant arrived, std::span<const CarId> watched,
                                          std::span<const StreamId> live) {
  const std::optional<wire::Offer> offer = wire::parse_offer(datagram);
  if (!offer) {
    context_.counters.add(Counter::kUnauthentic);  // Another fleet's offer is noise under our keys.
    return {};
  }
  const CarId car{offer->credential.id};
  if (car == context_.id()) return {};
  const auto known = entries_.find(car);
  bool replayed = false;
  if (known != entries_.end()) {
    Entry& entry = known->second;
    if (std::ranges::equal(datagram, entry.datagram) && arrived - entry.first_heard <= kRepeatMax) {
      entry.last_heard = arrived;
      note_heard(entry);
      compare_records(*offer, std::ranges::count(watched, car) != 0, arrived);
      return car;
    }
    if (only_refreshes(*offer, entry.offer) && offer->number > entry.offer.number &&
        std::ranges::count(watched, car) == 0 && arrived - entry.first_heard < check_gap(arrived)) {
      entry.last_heard = arrived;
      note_heard(entry);
      return {};
    }
    // An earlier run is believed again once the later one falls silent, in case that one was the replay. It
    // must have gone on since, so each recorded offer is believed only once.
    const auto run = std::ranges::find(entry.earlier_runs, offer->writer, &Run::writer);
    if (offer->writer == entry.offer.writer) {
      replayed = offer->number <= entry.offer.number;
    } else {
      const bool goes_on = std::ranges::count(live, entry.offer.stream) != 0;
      replayed = goes_on || (run != entry.earlier_runs.end() &&
                             (offer->number <= run->number || arrived - entry.first_heard <= kRepeatMax));
    }
  }
  if (!replayed) context_.counters.add(Counter::kOffersChecked);
  if (replayed || offer->credential.role != wire::Role::kCar ||
      !context_.trust.accepts(offer->credential, context_.wall) || !wire::is_signed(*offer, datagram)) {
    context_.counters.add(Counter::kUnauthentic);
    // It may be genuine, under a fleet key that we have yet to hear of.
    if (offer->credential.issuer != context_.trust.newest_issuer() && wire::is_signed(*offer, datagram))
      compare_records(*offer, true, arrived);
    if (context_.trust.revoked(wire::Role::kCar, raw(car), offer->credential.serial) &&
        std::ranges::count(revoked_streams_, offer->stream) == 0) {
      if (revoked_streams_.size() == kRevokedStreamsKept) revoked_streams_.pop_front();
      revoked_streams_.push_back(offer->stream);
    }
    return {};
  }
  compare_records(*offer, std::ranges::count(watched, car) != 0, arrived);

  std::vector<Run> earlier_runs;
  if (known != entries_.end()) {
    earlier_runs = std::move(known->second.earlier_runs);
    std::erase_if(earlier_runs, [&](const Run& each) { return each.writer == offer->writer; });
    if (const wire::Offer& last = known->second.offer; offer->writer != last.writer)
      earlier_runs.push_back({last.writer, last.number});
    if (earlier_runs.size() > kEarlierRunsKept) earlier_runs.erase(earlier_runs.begin());
  } else if (entries_.size() == kEntriesMax) {
    entries_.erase(
        std::ranges::min_element(entries_, {}, [](const auto& each) { return each.second.last_heard; }));
  }
  entries_[car] = {*offer, Bytes(datagram.begin(), datagram.end()), arrived, arrived,
                   std::move(earlier_runs)};
  note_heard(entries_[car]);
  return car;
}

// For how long one car's offer goes unchecked after the last that was.
Duration OfferBoard::check_gap(Instant now) {
  if (now - counted_at_ >= kCountedFor) {
    counted_at_ = now;
    check_gap_ = kRefreshGap * std::ranges::count_if(entries_, [&](const auto& each) {
                   return now - each.second.last_heard <= kListedFor;
                 });
  }
  return check_gap_;
}

void OfferBoard::note_heard(const Entry& entry) {
  const wire::Offer& offer = entry.offer;
  const CarId car{offer.credential.id};
  if (repeated_)
    return context_.channel.note_repeated(car, offer.stream, offer.claim, entry.first_heard,
                                          entry.last_heard);
  context_.channel.note_offer(car, offer.stream, offer.claim, entry.first_heard, entry.last_heard);
}

// A fleet that has no records spends no airtime on them.
void OfferBoard::compare_records(const wire::Offer& offer, bool close, Instant now) {
  if (repeated_) return;
  if (offer.revocation_version > 0 || offer.credential.issuer != context_.trust.root().number ||
      context_.fleet_has_records())
    ask(offer.stream, CarId{offer.credential.id}, close, now);
}

void OfferBoard::on_viewer(StreamId stream, CarId viewer, Instant now) {
  if (viewer != context_.id() && std::ranges::count(revoked_streams_, stream) > 0)
    ask(stream, viewer, true, now);
}

void OfferBoard::ask(StreamId stream, CarId peer, bool close, Instant now) {
  const std::optional<Bytes> question = exchange_.begin(stream, peer, close, now);
  if (!question) return;
  std::erase_if(asked_at_, [&](const auto& each) { return now - each.second > kExchangeLasts; });
  asked_at_[stream] = now;
  send(question, now);
}

bool OfferBoard::has_asked(StreamId stream, Instant now) const {
  return asked_at_.contains(stream) && now - asked_at_.at(stream) <= kExchangeLasts;
}

void OfferBoard::send(const std::optional<Bytes>& datagram, Instant now) {
  if (datagram) context_.send_in_gap(*datagram, kRoutineWaitMax, now);
}

const OfferBoard::Entry* OfferBoard::find(CarId car) const {
  const auto found = entries_.find(car);
  return found == entries_.end() ? nullptr : &found->second;
}

std::optional<CarId> OfferBoard::car_of(StreamId stream) const {
  for (const auto& [car, entry] : entries_) {
    if (entry.offer.stream == stream) return car;
  }
  return {};
}

std::vector<HeardOffer> OfferBoard::list(Instant now) const {
  std::vector<HeardOffer> offers;
  for (const auto& [car, entry] : entries_) {
    if (now - entry.last_heard > kListedFor) continue;
    std::optional<Pose> pose = entry.offer.pose;
    if (pose) pose->at += entry.first_heard.time_since_epoch();
    if (pose && pose->expired(now)) pose.reset();
    offers.push_back({car, entry.offer.stream, entry.offer.codec, pose, entry.offer.full});
  }
  return offers;
}

void OfferBoard::drop_invalid() {
  std::erase_if(entries_, [&](const auto& each) {
    return !context_.trust.still_valid(each.second.offer.credential, context_.wall);
  });
}

}  // namespace sidelink::car
