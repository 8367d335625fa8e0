#include "car/path/path.h"

namespace sidelink::car {

using enum PathState;

void Path::begin(Instant now) {
  if (state_ != kIdle || !context_.policy().repair) return;
  link_.enter(stream_);
  enter(kSearching, now);
  wakeup_ = now;
}

void Path::end(Instant now) {
  if (std::exchange(state_, kIdle) != kIdle) link_.leave({relay_, stream_, allowance_}, now);
}

bool Path::usable() const {
  return state_ != kIdle && state_ < kSearching && link_.online() && link_.sessions().find(relay_) != nullptr;
}

// A relay that is known to be slow is not taken for a dead one.
Duration Path::answer_wait() const {
  return std::clamp(std::max(5 * round_trip().mean() / 2, 5 * last_round_trip_ / 4), kAnswerWait, kMoveWait);
}

PathState Path::judge(Instant now) const {
  if (!link_.online()) return kOffline;
  const RelaySession* session = link_.sessions().find(relay_);
  if (state_ == kSearching || session == nullptr || session->channel.worn() ||
      now - asked_at_ >= answer_wait())
    return kSearching;
  if (trips_in_time(now)) return kWorking;
  if (state_ == kWorking && frugal(now)) return kSearching;  // an attach is the cheaper question
  return state_ == kWorking || (state_ == kChecking && asked_at_ != kNever) ? kChecking : kWaiting;
}

void Path::enter(PathState state, Instant now) {
  // A question that was open when the modem went down says nothing against the relay.
  if (state == kOffline && state_ != kSearching) asked_at_ = kNever;
  if (state == kSearching && move_ && move_->answered != kNever) {
    shun(relay_, now);
    switch_to(move_->to, Counter::kFailovers);
    state = kWaiting;
  }
  if (state == kSearching) asked_at_ = std::min(asked_at_, now);
  if (state >= kSearching) move_.reset();
  if (state == kChecking) visit(relay_);
  state_ = state;
  since_ = now;
  troubled_since_ = state == kWorking ? kNever : std::min(troubled_since_, now);
  ask_gap_ = frugal(now) ? call_gap_max() : trip_wait();
  ask_at_ = now + ask_gap_;
  tries_ = 0;
  tried_ = kNoSite;
  try_at_ = state == kSearching ? now : troubled_since_ + try_gap(0, 1, now);
}

void Path::on_delivery(const RelayLink::Delivery& delivery, Instant now) {
  if (state_ == kIdle || delivery.kind == wire::Kind::kRepair) return;
  const SiteId site = delivery.site;
  wakeup_ = now;
  const bool answers = delivery.asked >= asked_at_;
  if (state_ == kSearching) {
    if (!answers) return;
    // One silence may have been a spike of the car's own. A second so soon is the relay's fault.
    if (site != relay_ || now - std::exchange(silent_at_, now) < kSessionQuietMax) shun(relay_, now);
    switch_to(site, Counter::kFailovers);
    on_relay_found();
    enter(kWaiting, now);
    visit(site);
  }
  // A relay that was starved a moment ago is still better than one that is too slow now.
  if (delivery.reply.unfit && (site == relay_ || !too_slow(now))) shun(site, now);
  if (site == relay_ && answers) asked_at_ = kNever;
  if (delivery.round_trip && site == relay_) last_round_trip_ = *delivery.round_trip;
  if (delivery.round_trip) on_round_trip(site, *delivery.round_trip, now);
  const bool moving_there = move_ && move_->to == site;
  if (delivery.kind == wire::Kind::kAttached && (moving_there || site == tried_)) visit(site, !moving_there);
}

void Path::switch_to(SiteId site, Counter reason) {
  if (relay_ != kNoSite && relay_ != site) context_.counters.add(reason);
  if (std::exchange(relay_, site) != site) {
    shunned_.erase(site);
    troubled_since_ = kNever;
    silent_at_ = kLongAgo;
  }
  last_round_trip_ = {};
  asked_at_ = kNever;
  move_.reset();
  wakeup_ = kLongAgo;
}

Instant Path::next_wakeup() const {
  if (state_ == kIdle) return kNever;
  return address_changes_ == link_.address_changes() ? wakeup_ : kLongAgo;
}

std::vector<Path::Visit> Path::tick(Instant now) {
  if (now < next_wakeup()) return {};
  const bool new_address =
      std::exchange(address_changes_, link_.address_changes()) != link_.address_changes();
  // A try that the car's own handoff cut short says nothing against that relay.
  if (new_address && move_ && move_->answered == kNever) move_.reset();
  const PathState state = judge(now);
  if (state != state_ || (new_address && state == kSearching)) enter(state, now);
  wakeup_ = kNever;
  if (state_ >= kSearching) {
    if (state_ == kSearching) wakeup_ = try_next(now);
    visits_.clear();
    return {};
  }

  Instant next = std::min(review(now), move(now));
  if (state_ == kWaiting) next = std::min({next, ask_again(now), try_next(now)});
  if (state_ == kChecking) next = std::min(next, now + answer_wait());
  // The relay must hear from the car's new address before it sends anything more to the old one. Whether it
  // can still be reached only needs asking if it is not a neighbour.
  if (new_address && std::ranges::count(visits_, relay_, &Visit::site) == 0)
    post(relay_, wire::Kind::kHeartbeat, {{.reply_wanted = !in_reach(link_.home(), relay_)}}, 0, now);
  link_.fetch_revocations({relay_, stream_, allowance_, search_bytes()}, now);
  wakeup_ = std::min({wakeup_, next, asked_at_ + answer_wait()});
  return std::exchange(visits_, {});
}

Instant Path::ask_again(Instant now) {
  if (now < ask_at_) return ask_at_;
  visit(relay_, true);
  ask_gap_ = std::min(2 * ask_gap_, call_gap_max());
  return ask_at_ = now + ask_gap_;
}

// A search begins with the relay in use, which may only have restarted, or been hidden by a spike.
Instant Path::try_next(Instant now) {
  if (now < try_at_) return try_at_;
  std::vector<SiteId> sites = candidates();
  if (state_ == kWaiting) std::erase(sites, relay_);
  std::ranges::stable_partition(sites, [&](SiteId site) { return (site == relay_) != shunned(relay_, now); });
  const auto count = static_cast<int>(sites.size());
  if (count == 0 || (state_ == kWaiting && !covers_a_search(now))) return try_at_ = now + kCallGap;
  if (defers(now)) return try_at_ = now + kUnpaidWait;
  tried_ = sites[tries_ % count];
  if (!reach(tried_, true, now)) return try_at_ = now + kUnpaidWait;
  tried_at_ = now;
  return try_at_ = now + try_gap(++tries_, count, now);
}

void Path::try_first(SiteId site, Instant now) {
  tries_ = 0;
  try_at_ = now + (reach(site, false, now) ? answer_wait() : kUnpaidWait);
  wakeup_ = now;
}

Instant Path::move(Instant now) {
  const auto ends = [&] {
    if (move_->answered != kNever) return move_->answered + kMoveWait;
    if (too_slow(now) && sender_ == context_.id()) return move_->began + kAnswerWait;
    return move_->began + (shunned(relay_, now) ? kCallGap : kMoveWait);
  };
  if (move_ && (now >= ends() || shunned(move_->to, now))) {
    if (move_->answered != kNever && shunned(relay_, now) && !shunned(move_->to, now)) {
      switch_to(move_->to, Counter::kFailovers);
    } else {
      // A single try may just have been lost, so that relay's next turn comes sooner.
      const bool silent = too_slow(now) && !shunned(move_->to, now);
      shun(move_->to, silent ? now - (kSearchRound - kCallGap) : now);
    }
    move_.reset();
  }
  if (!move_) {
    const SiteId site = preferred(now);
    if (site == kNoSite) return kNever;
    shunned_.erase(site);
    move_ = {site, now, now};
  }
  if (now >= move_->try_at)
    move_->try_at = now + (reach(move_->to, now > move_->began, now) ? kCallGap : kUnpaidWait);
  return std::min(move_->try_at, ends());
}

bool Path::reach(SiteId site, bool insistent, Instant now) {
  const RelaySession* session = link_.sessions().find(site);
  // A relay that has restarted knows neither the session nor the car, and can only stay silent.
  const bool ignored = insistent && session != nullptr && session->ignored(now - trip_wait());
  if (state_ != kSearching && !ignored && session != nullptr &&
      now - session->last_heard < kSessionQuietMax) {
    visit(site, insistent);
    return true;
  }
  const bool all_well =
      state_ == kWorking && !ignored && !shunned(relay_, now) && last_round_trip_ < kFrameDeadline;
  const bool known = all_well && link_.sessions().known_at(site);
  return link_.attach({site, stream_, allowance_}, !known && affords_credential(site, now), now);
}

// Most of an attach is the credential. A receiver whose credit must last leaves it out, except at the
// likeliest relays: its sender gives it to each relay that it calls through.
bool Path::affords_credential(SiteId site, Instant now) const {
  if (sender_ == context_.id() || site == preferred(now)) return true;
  if (frugal(now)) return false;
  // While bytes are short, a sender does not call a receiver that the direct link reaches.
  if (allowance_.renewable(now)) return true;
  if (!covers_a_search(now)) return relay_ == kNoSite || allowance_.available(now) >= search_bytes() / 2;
  return tries_ == 1 || allowance_.available(now) >= context_.for_headers(kCreditKept);
}

void Path::visit(SiteId site, bool insistent) {
  if (std::ranges::count(visits_, site, &Visit::site) == 0) visits_.push_back({site, insistent});
}

bool Path::post(SiteId site, wire::Kind kind, wire::UpMessage message, int64_t kept, Instant now) {
  message.heartbeat.sending = sender_ == context_.id();
  const bool asks = message.heartbeat.reply_wanted && site == relay_;
  if (state_ == kIdle || !link_.post({site, stream_, allowance_, kept}, kind, std::move(message), now))
    return false;
  if (asks) {
    asked_at_ = std::min(asked_at_, now);
    wakeup_ = std::min(wakeup_, now + answer_wait());
  }
  return true;
}

// Hashing spreads a dead relay's streams over all its neighbours, and has a stream's cars try them in one
// order.
std::vector<SiteId> Path::candidates() const {
  std::vector<SiteId> sites;
  if (const wire::Site* home = context_.config.city->find(link_.home())) {
    sites = home->neighbours;
    sites.push_back(home->id);
  }
  std::erase_if(sites, [&](SiteId site) { return !link_.sessions().trusts(site); });
  std::ranges::sort(sites, std::greater{}, [&](SiteId site) {
    return std::pair(rank(site), mix(uint64_t{raw(sender_)} << 16 | raw(site)));
  });
  return sites;
}

bool Path::in_reach(SiteId cell, SiteId relay) const {
  const wire::Site* site = context_.config.city->find(cell);
  return site == nullptr || cell == relay || std::ranges::count(site->neighbours, relay) != 0;
}

void Path::shun(SiteId site, Instant now, Duration span) {
  Shunning& shunning = shunned_[site];
  shunning = {now, std::max(shunning.until, now + span)};
}

bool Path::shunned(SiteId site, Instant now) const {
  const auto found = shunned_.find(site);
  return found != shunned_.end() && now < found->second.until;
}

}  // namespace sidelink::car
