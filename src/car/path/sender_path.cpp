// The path's life, and the choice of a relay for each receiver's repairs.
#include "car/path/sender_path.h"

#include <ranges>

namespace sidelink::car {

using std::views::values;

bool SenderPath::affordable() const {
  constexpr double kPathFloorShare = 1.0 / 6;  // under this, upkeep leaves a window nothing for a repair
  return std::min(nominal_, floor_ / kPathFloorShare) + 1 >
         path_paying_bytes_per_s(context_.prices(budget_), context_.policy());
}

void SenderPath::begin(Instant now) {
  if (lends()) return;
  rest_state_ = !context_.policy().repair ? PathState::kOff
                : affordable()            ? PathState::kWorking
                                          : PathState::kThin;
  if (repairs()) link_.enter(stream_);
  counted_home_ = link_.home();
  news_.begin(now);
  wakeup_ = now;
  follow_pause(now);
}

bool SenderPath::follow_pause(Instant now) {
  const std::optional<PathState> pause = link_.pause();
  const bool changes = lends() && paused_ != pause.has_value();
  if (changes) {
    end(now);
    paused_ = pause.has_value();
    if (!paused_) begin(now);
  }
  if (paused_) rest_state_ = *pause;
  return changes;
}

// The last report closes a session, so a path that begins again must attach.
void SenderPath::end(Instant now) {
  if (repairs()) link_.leave({link_.sessions().answered_last(place(kNoSite)), budget_}, now);
  rest_state_ = PathState::kIdle;
  paused_ = false;
  ways_.clear();
  peers_.clear();
}

void SenderPath::set_receivers(std::span<const ReceiverNews> receivers, Instant now) {
  std::erase_if(peers_, [&](const auto& peer) {
    const auto news = std::ranges::find(receivers, peer.first, &ReceiverNews::car);
    return news == receivers.end() || news->writer != peer.second.news.writer;
  });
  for (const ReceiverNews& news : receivers) {
    const bool known = peers_.contains(news.car);
    Peer& peer = peers_[news.car];
    if (peer.echoes.note_searching(news.searching_at, round_trip().wait(), now)) miss(peer, now);
    // One that is back in touch has only now had its chance to come.
    const bool back = !news.offline && !news.blind && (peer.news.offline || peer.news.blind);
    if (!known || (back && peer.next.site == kNoSite)) peer.fell_at = now;
    if (news.late && peer.route != kNoSite) {
      peer.echoes.note_failed(peer.route, now - kRepeatGap / 2, Grade::kDoubtful, now);
      if (news.of_size) peer.echoes.doubt_size(peer.route, now);
    }
    const SiteId home = news.home == kNoSite ? peer.news.home : news.home;
    if (news.offline || home != peer.news.home) peer.echoes.excuse_handoff();
    (peer.news = news).home = home;
  }
  wakeup_ = now;
}

std::optional<SiteId> SenderPath::route(CarId car) const {
  const SiteId site = peers_.contains(car) && link_.online() ? peers_.at(car).route : kNoSite;
  if (session(site) == nullptr) return {};
  const auto& seats = peers_.at(car).seats;
  return seats.contains(site) && seats.at(site).has_keys() ? std::optional(site) : std::nullopt;
}

SiteId SenderPath::named(CarId car) const { return peers_.contains(car) ? peers_.at(car).route : kNoSite; }

bool SenderPath::take_news(CarId car) {
  return peers_.contains(car) && std::exchange(peers_.at(car).has_news, false);
}

wire::CellRoom SenderPath::room() const {
  wire::CellRoom room = wire::kRoomFull;
  for (const Peer& peer : values(peers_)) {
    if (const RelaySession* serving = session(peer.route)) room = std::min(room, serving->room);
  }
  return room;
}

PathStatus SenderPath::status(Instant now) const {
  using enum PathState;
  if (!repairs()) return {rest_state_};
  if (!link_.online()) return {kOffline};
  const auto open = std::ranges::find_if(ways_, [&](const auto& way) { return is_open(way.first, now); });
  if (open == ways_.end()) return {kSearching};
  PathStatus worst{kIdle};
  for (const Peer& peer : values(peers_)) {
    const PathState state = peer.route == kNoSite                         ? kWaiting
                            : peer.best == Grade::kSlow || peer.news.late ? kSlow
                            : peer.missed()                               ? kChecking
                                                                          : kWorking;
    if (state > worst.state) worst = {state, state == kWaiting ? open->first : peer.route};
  }
  return peers_.empty() ? PathStatus{kWorking, open->first} : worst;
}

void SenderPath::note_granted(CarId car, SiteId site, FrameNumber frame, Instant now) {
  note_risked(peers_.at(car), site, now);
  peers_.at(car).echoes.note_granted(site, frame, now);
}

void SenderPath::note_repaired(CarId car, uint16_t newest_frame, Instant as_of, Instant now) {
  if (!peers_.contains(car)) return;
  const Instant due = as_of - round_trip().trip_max() / 2 - 10ms;
  const std::optional<SiteId> site = peers_.at(car).echoes.note_repaired(newest_frame, due, now);
  if (!site) return;
  // A missing repair is the first sign of a dead relay, or of one that lacks the receiver's new address.
  ways_[*site].call_at = wakeup_ = now;
  if (!peers_.at(car).missed()) summon(peers_.at(car), *site, now);
}

std::optional<Instant> SenderPath::note_arrival(CarId car, uint16_t number, Instant arrived, Instant now) {
  if (!peers_.contains(car)) return {};
  Peer& peer = peers_.at(car);
  const std::optional<Echoes::Echo> echo = peer.echoes.note_arrival(number, arrived, peer.news.allowed, now);
  if (!echo) return {};
  Seat& seat = peer.seats[echo->site];
  seat.echoed = std::max(seat.echoed, echo->sent);
  // Only a relay that has the receiver's seat can bring it a sounding.
  if (echo->padded) seat.heard = std::max(seat.heard, echo->sent);
  if (echo->padded && !peer.echoes.fails_repairs(echo->site)) ways_[echo->site].carried = now;
  wakeup_ = now;
  if (ways_[echo->site].unfit) peer.echoes.lower(echo->site, Grade::kDoubtful, now);
  // A receiver follows the answer to its newest probe.
  if (echo->next.site != kNoSite && echo->next.due > now) appoint(peer, echo->next);
  if (session(echo->site) != nullptr && timed_ == std::pair(car, number))
    link_.sessions().clock_at(place(echo->site)).note_arrival(car, number, arrived);
  rank(now);
  if (peer.echoes.grade(echo->site) == Grade::kGood || peer.echoes.grade(counted_) == Grade::kNone)
    count_move(echo->site);
  return echo->padded && peer.route == echo->site ? std::optional(echo->sent) : std::nullopt;
}

void SenderPath::count_move(SiteId site) {
  const auto served = [&](const Peer& peer) { return peer.route == site || !peer.sought(); };
  if (!std::ranges::all_of(values(peers_), served)) return;
  // A handoff counts even if a failover has brought the stream to the new site's relay.
  const bool arrived = site == link_.home() && std::exchange(counted_home_, site) != site;
  const bool failed = std::ranges::any_of(values(peers_), [&](const Peer& peer) {
    return std::ranges::count(peer.ranking, counted_) > 0 &&
           peer.echoes.grade(counted_) < peer.echoes.grade(site);
  });
  const SiteId before = std::exchange(counted_, site);
  if (before == kNoSite) return;
  if (failed) context_.counters.add(Counter::kFailovers);
  if (arrived || (site != before && !failed)) context_.counters.add(Counter::kHandoffs);
}

bool SenderPath::is_due(Instant at, Instant now) {
  if (at > now) wakeup_ = std::min(wakeup_, at);
  return at <= now;
}

// A relay that ignores calls for longer than a spike may have restarted, and so needs another attach.
bool SenderPath::is_open(SiteId site, Instant now) const {
  const auto way = ways_.find(site);
  if (way == ways_.end()) return false;
  const Duration patience =
      way->second.called > way->second.asked ? kRepeatGap : kRoundGap;  // one may be lost
  return now < way->second.open_until && now - reply_wait(way->second) - patience < way->second.asked &&
         session(site) != nullptr && session(site)->channel.counter() < wire::kCounterWorn;
}

Instant SenderPath::next_wakeup() const {
  if (!repairs()) return paused_ ? wakeup_ : kNever;
  return address_changes_ == link_.address_changes() ? wakeup_ : kLongAgo;
}

void SenderPath::tick(Instant now) {
  if (now < next_wakeup()) return;
  // Only a tick shows the car its new settings, or a new month.
  if (paused_) {
    wakeup_ = now + kRepeatGap;
    return;
  }
  const bool moved = std::exchange(address_changes_, link_.address_changes()) != link_.address_changes();
  wakeup_ = now + kRoundGap;
  if (!link_.online()) return;
  if (moved) {
    moved_ = now;
    for (Peer& peer : values(peers_)) peer.echoes.excuse_handoff();
  }
  bool paid = !owes_answers();
  const bool needless = std::ranges::none_of(
      values(peers_), [](const Peer& peer) { return peer.sought() && !peer.ranking.empty(); });
  for (auto& [site, way] : ways_) {
    const bool serves = std::ranges::count(values(peers_), site, &Peer::route) > 0;
    // A relay must hear from the car's new address before it can send anything more.
    if (moved && is_open(site, now) && (std::exchange(way.asked, kNever) != kNever || serves))
      way.call_at = now;
    if (way.fresh && (needless || site == asked_for_news_)) way.call_at = now;
    paid = collect(site, now) && paid;
    paid = fetch_news(site, serves, now) && paid;
  }
  rank(now);
  // What has been begun is paid for first.
  if (paid) try_next(now);
  if (paid && news_.is_due(now)) ask_for_news(now);
  for (Peer& peer : values(peers_)) nudge(peer, now);
}

// A question gives way to a failover, but no longer than one takes. The search for a revoked receiver never
// ends, and would take every byte.
bool SenderPath::fetch_news(SiteId site, bool serves, Instant now) {
  if (now - short_at_ > kFailoverMax) short_since_ = now;
  const bool overdue = now - short_since_ >= kFailoverMax;
  const RelayLink::Route route{place(site), budget_,
                               overdue ? 0 : failover_bytes(context_.prices(budget_), peers_.size())};
  if (serves ? link_.fetch_revocations(route, now) : link_.fetch_if_answering(route, now)) return true;
  short_at_ = now;
  return !overdue;
}

// Rounds and tries are only for receivers that have cellular, and a stolen car need not.
void SenderPath::ask_for_news(Instant now) {
  const SiteId site = news_.next(link_.candidates(stream_), now);
  if (site == kNoSite || news_.heard_lately(site, now)) return;
  if (is_open(site, now)) {
    if (call(site, now)) news_.note_asked(site, now);
  } else if (attach(
                 site,
                 news_.heard_lately(now) == 0 ? 0 : failover_bytes(context_.prices(budget_), peers_.size()),
                 now)) {
    asked_for_news_ = site;
  }
}

// One failed echo moves no repairs until another could have come. Receivers share their uploads if they share
// a relay, so of two that are alike, the one that is good for more of them comes first.
void SenderPath::rank(Instant now) {
  const std::vector<SiteId> order = link_.candidates(stream_);
  for (Peer& peer : values(peers_)) {
    peer.ranking.clear();
    std::ranges::copy_if(order, std::back_inserter(peer.ranking), [&](SiteId site) {
      return peer.news.blind || link_.in_reach(peer.news.home, site);
    });
    peer.echoes.keep_only(peer.ranking, now);
  }
  for (Peer& peer : values(peers_)) {
    absl::InlinedVector<std::tuple<Grade, bool, ptrdiff_t, int, SiteId>, kSweptMax> merits;
    for (const SiteId site : peer.ranking) {
      const auto good = [&](const Peer& each) {
        return each.echoes.grade(site) >= (site == each.route && !is_due(each.fell_at + kRoundGap / 2, now)
                                               ? Grade::kShaken
                                               : Grade::kGood);
      };
      merits.emplace_back(good(peer) ? Grade::kGood : peer.echoes.grade(site),
                          !ways_[site].unfit && !peer.echoes.fails_repairs(site),
                          std::ranges::count_if(values(peers_), good), -std::ssize(merits), site);
      peer.seats.try_emplace(site);
    }
    std::ranges::sort(merits, std::greater{});
    std::ranges::copy(std::views::elements<4>(merits), peer.ranking.begin());
    choose_route(peer, now);
  }
}

// A relay is passed over while its reply is overdue. With no echo to go by, a relay that has lately brought a
// probe is better than none.
void SenderPath::choose_route(Peer& peer, Instant now) {
  Grade best = Grade::kNone;
  for (const SiteId site : peer.ranking) best = std::max(best, peer.echoes.grade(site));
  const bool fell = best < std::exchange(peer.best, best) || peer.echoes.doubted_at() == now;
  if (fell) peer.note_trouble(now);
  peer.well = best == Grade::kGood && !peer.missed() && std::ranges::none_of(peer.ranking, [&](SiteId site) {
                return peer.echoes.grade(site) == Grade::kShaken;
              });
  SiteId route = kNoSite;
  for (const SiteId site : peer.ranking) {
    if (now - peer.seats[site].heard >= kFailoverMax || !is_open(site, now)) continue;
    const bool replies = !is_due(ways_[site].asked + reply_wait(ways_[site]), now);
    if (replies || route == kNoSite) route = site;
    if (replies) break;
  }
  if (std::exchange(peer.route, route) != route) {
    peer.has_news = true;
    // A notice names one relay, so a summons would hide this news.
    if (best == Grade::kGood && !peer.missed()) summoned_ = peer.summons.until = now;
  }
  if (std::ranges::count(peer.ranking, peer.next.site) == 0) miss(peer, now);
}

void SenderPath::send(SiteId site, wire::Kind kind, ByteView body, Instant now, Instant send_by) {
  Bytes datagram = *link_.sessions().begin(place(site), kind);
  ByteWriter(datagram).put_bytes(body);
  link_.sessions().send(place(site), std::move(datagram), now, send_by);
}

}  // namespace sidelink::car
