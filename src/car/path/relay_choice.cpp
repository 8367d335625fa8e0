#include "car/path/relay_choice.h"

namespace sidelink::car {
namespace {

constexpr Duration kClearlySooner = kFrameDeadline / 2;

}  // namespace

const RelayChoice::Contact& RelayChoice::contact(SiteId site) const {
  static constexpr Contact kUntried;
  const auto found = contacts_.find(site);
  return found == contacts_.end() ? kUntried : found->second;
}

void RelayChoice::note_asked(SiteId site, Instant now) {
  contacts_[site].asked = std::min(contacts_[site].asked, now);
}

void RelayChoice::note_reply(const RelayLink::Delivery& delivery, Instant now) {
  Contact& from = contacts_[delivery.place.site];
  from.heard = now;
  if (delivery.asked >= from.asked) from.asked = kNever;
  if (delivery.message.reply.unfit) shun(delivery.place.site, now + kShunTime);
  if (!delivery.round_trip || delivery.asked < from.last.sent) return;
  from.last = {delivery.asked, *delivery.round_trip};
  // A reply may have been held for long. A spike is taken to be new, but a lesser delay may be as old as the
  // question, if it is far from the usual.
  const Duration took = from.last.took;
  const bool lag = took < 2 * kFrameDeadline && took > link_.sessions().round_trip().mean() + kClearlySooner;
  from.slow_since =
      took < kFrameDeadline ? kNever : std::min(from.slow_since, lag ? delivery.asked : now - took);
}

void RelayChoice::forget_questions() {
  for (auto& [site, each] : contacts_) {
    if (std::exchange(each.asked, kNever) != kNever) each.tried = kLongAgo;
  }
}

void RelayChoice::shun(SiteId site, Instant until) {
  contacts_[site].shunned_until = std::max(contact(site).shunned_until, until);
}

// A relay that is known to be slow is not taken for a dead one.
Instant RelayChoice::silent_from(SiteId site) const {
  const Duration known = std::min(5 * contact(site).last.took / 4, kMoveWait);
  return contact(site).asked + std::max(link_.sessions().round_trip().wait(), known);
}

bool RelayChoice::slow(SiteId site) const {
  const Contact& relay = contact(site);
  return relay.last.sent + relay.last.took - relay.slow_since >= kRepeatGap;
}

bool RelayChoice::delay_is_ours(SiteId in_use) const {
  const Contact& ours = contact(in_use);
  const auto others = [&](bool slow) {
    return std::ranges::count_if(contacts_, [&](const auto& other) {
      return other.first != in_use && other.second.last.sent >= ours.slow_since &&
             (other.second.last.took >= kFrameDeadline) == slow;
    });
  };
  return ours.last.took < 2 * kFrameDeadline && others(true) > 0 && others(false) == 0;
}

int64_t RelayChoice::reach(SiteId site) const {
  return std::ranges::count_if(homes_, [&](SiteId home) { return link_.in_reach(home, site); });
}

std::vector<SiteId> RelayChoice::candidates(Instant now) const {
  std::vector<SiteId> sites = link_.candidates(stream_);
  std::ranges::stable_sort(sites, {}, [&](SiteId site) {
    const Instant ignored_until = silent(site, now) ? contact(site).tried + kShunTime : kLongAgo;
    return std::pair(-reach(site), std::max({contact(site).shunned_until, ignored_until, now}));
  });
  return sites;
}

bool RelayChoice::must_leave(SiteId in_use, Instant now) const {
  return now < contact(in_use).shunned_until || !link_.in_reach(link_.home(), in_use);
}

bool RelayChoice::is_best(SiteId in_use, Instant now) const {
  return !must_leave(in_use, now) && !leaves_someone_out(in_use) && in_use == link_.home();
}

// Of two relays that have failed, the one that failed earlier is likelier to have mended.
bool RelayChoice::prefers(SiteId site, SiteId in_use, Instant now) const {
  if (!link_.in_reach(link_.home(), in_use)) return true;
  if (reach(site) != reach(in_use)) return reach(site) > reach(in_use);
  const Instant shunned_until = contact(site).shunned_until;
  if (now < shunned_until) return shunned_until + kRoundGap < contact(in_use).shunned_until;
  return must_leave(in_use, now) || site == link_.home();
}

Instant RelayChoice::try_due(SiteId site, SiteId in_use, Trouble trouble, bool has_savings,
                             Instant now) const {
  const Contact& relay = contact(site);
  if (trouble.kind == Trouble::kNone) {
    if (!prefers(site, in_use, now)) return kNever;
    return relay.tried + (must_leave(in_use, now) || leaves_someone_out(in_use) ? kRoundGap : kRoundGapMax);
  }
  if (relay.tried < trouble.since) return kLongAgo;
  if (trouble.kind == Trouble::kSilent) {
    const bool again_soon = has_savings && relay.asked <= relay.tried;  // the try may only have been lost
    return std::min(relay.tried + kRoundGap, again_soon ? repeat_at(relay.tried, relay.asked) : kNever);
  }
  // A try that was lost must not keep the stream on a slow relay for a whole round.
  const bool lost = trouble.kind == Trouble::kSlow && relay.asked != kNever;
  return repeat_at(relay.tried, trouble.since, lost ? kRepeatGap : kRoundGap);
}

std::pair<SiteId, Instant> RelayChoice::next_try(SiteId in_use, Trouble trouble, bool has_savings,
                                                 Instant now) const {
  std::pair first{kNoSite, kNever};
  if (trouble.kind == Trouble::kNone && is_best(in_use, now)) return first;
  std::vector<SiteId> sites = candidates(now);
  // A silent relay may only have restarted, so it takes the second turn. It is the least likely to answer,
  // though, so it takes the last if each try must wait for earnings.
  if (std::erase(sites, in_use) > 0 && trouble.kind == Trouble::kSilent)
    sites.insert(has_savings && !sites.empty() ? sites.begin() + 1 : sites.end(), in_use);
  for (const SiteId site : sites) {
    if (const Instant due = try_due(site, in_use, trouble, has_savings, now); due < first.second)
      first = {site, due};
  }
  return first;
}

SiteId RelayChoice::winner(SiteId in_use, bool seated, Instant now, Instant& verdict_due) const {
  const Contact& ours = contact(in_use);
  if (ours.asked == kNever && ours.slow_since == kNever && in_use != kNoSite && is_best(in_use, now))
    return kNoSite;
  for (const SiteId site : candidates(now)) {
    const Contact& rival = contact(site);
    if (site == in_use || rival.asked != kNever || now - (rival.last.sent + rival.last.took) > kMoveWait ||
        rival.last.sent < rival.tried)
      continue;
    if (in_use == kNoSite) return site;
    const Duration to_beat = rival.last.took + kClearlySooner;
    const bool quick = rival.last.took < kFrameDeadline ||
                       (must_leave(in_use, now) && rival.last.took < ours.last.took + kClearlySooner);
    if (quick && prefers(site, in_use, now)) return site;
    if (reach(site) < reach(in_use) && ours.asked == kNever && !slow(in_use)) continue;
    // Only round trips that began together can be compared.
    if (ours.asked <= rival.last.sent) {
      const Instant due = rival.last.sent + to_beat;
      if (now >= due) return site;
      verdict_due = std::min(verdict_due, due);
    } else if (ours.last.took > std::max<Duration>(to_beat, kFrameDeadline) && (slow(in_use) || !seated)) {
      return site;
    }
  }
  return kNoSite;
}

}  // namespace sidelink::car
