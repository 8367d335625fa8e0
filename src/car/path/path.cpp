#include "car/path/path.h"

namespace sidelink::car {

using enum PathState;

void Path::begin(Instant now) {
  if (state_ != kIdle || !context_.policy().repair) return;
  link_.enter(stream_, now);
  enter(kSearching, now);
  wakeup_ = now;
}

void Path::end(Instant now) {
  if (std::exchange(state_, kIdle) != kIdle) link_.leave({relay_, stream_, allowance_}, now);
}

bool Path::usable() const {
  return state_ != kIdle && state_ < kSearching && link_.online() && link_.sessions().find(relay_) != nullptr;
}

const Path::Contact& Path::contact(SiteId site) const {
  static constexpr Contact kUntried;
  const auto found = contacts_.find(site);
  return found == contacts_.end() ? kUntried : found->second;
}

// A relay that is known to be slow is not taken for a dead one.
Duration Path::answer_wait(SiteId site) const {
  const Duration expected = std::max(5 * round_trip().mean() / 2, 5 * contact(site).last.took / 4);
  return std::clamp(expected, kAnswerWait, kMoveWait);
}

PathState Path::judge(Instant now) const {
  if (!link_.online()) return kOffline;
  const RelaySession* session = link_.sessions().find(relay_);
  if (state_ == kSearching || session == nullptr || session->channel.worn() || silent(relay_, now))
    return kSearching;
  if (trips_in_time(now)) return kWorking;
  if (state_ == kWorking) return first_doubt(now);
  return state_ == kChecking && contact(relay_).asked != kNever ? kChecking : kWaiting;
}

void Path::enter(PathState state, Instant now) {
  // A question that was open when the modem went down says nothing against its relay.
  if (state == kOffline) {
    for (auto& [site, each] : contacts_) {
      if (each.asked == kNever || now - each.tried >= answer_wait(site)) continue;
      each.tried = kLongAgo;
      if (state_ != kSearching) each.asked = kNever;
    }
  }
  if (state == kChecking && post(relay_, wire::Kind::kHeartbeat, {{.reply_wanted = true}}, 0, now))
    contacts_[relay_].tried = now;
  if (state == kSearching) {
    // Whatever went unanswered, the session with that relay is no longer to be trusted.
    if (relay_ != kNoSite) contacts_[relay_].asked = std::min(contacts_[relay_].asked, now);
    try_at_ = now;
  }
  state_ = state;
  since_ = now;
  troubled_since_ = state == kWorking ? kNever : std::min(troubled_since_, now);
}

void Path::on_delivery(const RelayLink::Delivery& delivery, Instant now) {
  if (state_ == kIdle || delivery.kind == wire::Kind::kRepair) return;
  wakeup_ = now;
  Contact& from = contacts_[delivery.site];
  if (delivery.kind == wire::Kind::kAttached) from.attached = now;
  from.heard = now;
  if (delivery.round_trip) from.last = {delivery.asked, *delivery.round_trip};
  if (delivery.asked >= from.asked) {
    from.asked = kNever;
    if (state_ == kSearching) {
      take(delivery.site, now);
      if (delivery.kind != wire::Kind::kNoticeDown) visit(delivery.site, now);
    }
  }
  if (state_ != kSearching) on_answer(delivery, now);
}

void Path::take(SiteId site, Instant now) {
  on_relay_found(site, now);
  switch_to(site, Counter::kFailovers);
  enter(kWaiting, now);
}

void Path::switch_to(SiteId site, Counter reason) {
  if (relay_ != kNoSite && relay_ != site) context_.counters.add(reason);
  relay_ = site;
  contacts_[site].asked = kNever;
  wakeup_ = kLongAgo;
}

Instant Path::next_wakeup() const {
  if (state_ == kIdle) return kNever;
  return address_changes_ == link_.address_changes() ? wakeup_ : kLongAgo;
}

std::vector<SiteId> Path::tick(Instant now) {
  if (now < next_wakeup()) return {};
  const bool new_address =
      std::exchange(address_changes_, link_.address_changes()) != link_.address_changes();
  if (const PathState state = judge(now); state != state_) enter(state, now);
  wakeup_ = kNever;
  if (state_ >= kSearching) {
    if (state_ == kSearching) wakeup_ = try_next(now);
    visits_.clear();
    return {};
  }

  const Instant reviewed = review(now);
  const Instant next = std::min(reviewed, settled(now) ? kNever : try_next(now));
  // The relay must hear from the car's new address before it sends anything more to the old one. Whether it
  // can still be reached only needs asking if it is not a neighbour.
  if (new_address && std::ranges::count(visits_, relay_) == 0)
    post(relay_, wire::Kind::kHeartbeat, {{.reply_wanted = !in_reach(link_.home(), relay_)}}, 0, now);
  link_.fetch_revocations({relay_, stream_, allowance_, context_.for_headers(kSearchBytes)}, now);
  wakeup_ = std::min({wakeup_, next, contact(relay_).asked + answer_wait(relay_)});
  return std::exchange(visits_, {});
}

// What is due depends on what there is to spend, so it is looked at again every so often.
Instant Path::try_next(Instant now) {
  if (now < try_at_) return try_at_;
  SiteId first = kNoSite;
  Instant first_due = now + kAnswerWait / 2;
  for (const SiteId site : candidates()) {
    const Instant at = due(site, now);
    if (at < first_due) std::tie(first, first_due) = std::pair(site, at);
  }
  if (now < first_due) return first_due;
  return try_at_ = now + (reach(first, now) ? try_gap(now) : kUnpaidWait);
}

Instant Path::backed_off(SiteId site, Instant from, Duration gap_max) const {
  const Instant tried = contact(site).tried;
  const Duration gap_min = covers_a_search(tried) ? 3 * answer_wait(site) / 2 : kProbeGap / 2;
  return tried + std::min(std::max(tried - from, gap_min), gap_max);
}

// A try that is under way is left to finish.
void Path::try_soon(SiteId site, Instant now) {
  Contact& to = contacts_[site];
  if (to.asked == kNever || now - to.tried >= answer_wait(site)) to.tried = kLongAgo;
  try_at_ = wakeup_ = now;
}

bool Path::reach(SiteId site, Instant now) {
  Contact& to = contacts_[site];
  const RelaySession* session = link_.sessions().find(site);
  // A relay that has restarted knows neither the session nor the car, and can only stay silent.
  const bool ignored = silent(site, now);
  if (state_ != kSearching && session != nullptr &&
      (site == relay_ || (!ignored && now - session->last_heard < kSessionQuietMax))) {
    visit(site, now);
    return true;
  }
  // Half of an attach is the credential, which a car with nothing wrong may leave out.
  const bool known = state_ == kWorking && !ignored && contact(relay_).last.took < kFrameDeadline &&
                     link_.sessions().known_at(site);
  // A session is of no use without a message through it, and only a sender is sure to earn that.
  const int64_t kept = sender_ == context_.id() ? 0 : exchange_cost(kProbeBytes);
  if (!link_.attach({site, stream_, allowance_, kept}, !known && !introduced(site, now), now)) return false;
  to.tried = now;
  to.asked = std::min(to.asked, now);
  to.greeted = false;
  return true;
}

void Path::visit(SiteId site, Instant now) {
  if (std::ranges::count(visits_, site) == 0) visits_.push_back(site);
  contacts_[site].tried = now;
  contacts_[site].greeted = true;
}

// It goes before any further try.
void Path::visit_later(SiteId site, Instant now) {
  visit(site, now);
  wakeup_ = std::min(wakeup_, now + kUnpaidWait);
  try_at_ = std::max(try_at_, now + 2 * kUnpaidWait);
}

bool Path::post(SiteId site, wire::Kind kind, wire::UpMessage message, int64_t kept, Instant now) {
  message.heartbeat.sending = sender_ == context_.id();
  // Feedback through a relay that is not in use draws the sender's answer, or word that it is not there.
  const bool asks = message.heartbeat.reply_wanted || (kind == wire::Kind::kFeedbackUp && site != relay_);
  if (state_ == kIdle || !link_.post({site, stream_, allowance_, kept}, kind, std::move(message), now))
    return false;
  contacts_[site].posted = now;
  if (asks) {
    contacts_[site].asked = std::min(contacts_[site].asked, now);
    wakeup_ = std::min(wakeup_, now + answer_wait(site));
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
  for (const SiteId site : {named(), usable() ? relay_ : kNoSite}) {
    if (std::ranges::count(sites, site) == 0) sites.push_back(site);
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

}  // namespace sidelink::car
