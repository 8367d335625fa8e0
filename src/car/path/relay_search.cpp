#include "car/path/relay_search.h"

namespace sidelink::car {
namespace {

constexpr Duration kTryGap = 150ms;
constexpr Duration kTryGapQuick = 100ms;  // twice, once two relays are silent

// While no relay answers, each is tried this often, so that one that returns is found well within 2 s.
constexpr Duration kRoundMax = 1350ms;
constexpr Duration kTryGapMax = 400ms;

constexpr Duration kAnswerWait = 260ms;  // for a handshake with a relay that is known to be there

constexpr Duration kPeerGrace = 150ms;  // a peer whose relay died is already moving by itself
constexpr Duration kHopelessGap = 1s;
constexpr Duration kReturnGap = 2500ms;

// Receivers come to a sender whose relay is isolated, and it must not pass them going the other way.
constexpr Duration kSenderGrace = 600ms;
constexpr Duration kHopelessAfter = 1500ms;

Duration grace_in(const Situation& situation) {
  if (situation.trouble != Trouble::kPeerMissing || situation.peer_overdue) return {};
  if (!situation.in_use_isolated) return kPeerGrace;
  return situation.sending ? kSenderGrace : Duration{};
}

}  // namespace

void RelaySearch::update(const Situation& situation, Instant now) {
  const Situation before = std::exchange(situation_, situation);
  const bool peer_moved = situation.trouble != Trouble::kNone && situation.trouble == before.trouble &&
                          situation.peer_site != kNoSite && situation.peer_site != before.peer_site;
  if (situation.home == before.home && situation.in_use == before.in_use &&
      situation.trouble == before.trouble && !peer_moved)
    return;
  peer_moved_ = peer_moved;
  const bool persists = situation.trouble == before.trouble && situation.in_use == before.in_use;
  if (!persists) began_ = now;
  tries_ = 0;
  alive_.reset();
  peer_site_answered_ = false;
  if (situation.trouble != Trouble::kNone) {
    due_ = std::max(now, began_ + grace_in(situation));
  } else if (situation.in_use == situation.home) {
    due_ = kNever;
  } else if (situation.home != before.home) {
    due_ = now;
  } else {
    tries_ = 2;
    due_ = now + kReturnGap;
  }
}

std::vector<SiteId> RelaySearch::candidates() const {
  const wire::City& city = *context_.config.city;
  const wire::Site* home = city.find(situation_.home);
  if (home == nullptr) return {};
  std::vector<SiteId> sites;
  if (situation_.trouble != Trouble::kNone) sites = home->neighbours;
  // Hashing spreads a dead relay's convoys over all its neighbours.
  std::ranges::sort(sites, {},
                    [&](SiteId site) { return mix(uint64_t{raw(situation_.convoy)} << 16 | raw(site)); });
  const auto is_peers = [&](SiteId site) { return site == situation_.peer_site; };
  std::ranges::stable_partition(sites, is_peers);
  sites.insert(sites.begin(), home->id);
  const bool away = situation_.in_use != kNoSite && situation_.in_use != situation_.home;
  if (situation_.trouble == Trouble::kPeerMissing || away || peer_moved_)
    std::ranges::stable_partition(sites, is_peers);
  std::ranges::stable_partition(sites, [&](SiteId site) { return site != situation_.in_use; });
  std::erase_if(sites, [&](SiteId id) {
    const wire::Site* site = city.find(id);
    // A silent relay may have restarted, so it alone is worth a new handshake.
    return (id == situation_.in_use && situation_.trouble != Trouble::kSilent) || site == nullptr ||
           context_.trust.revoked(wire::Role::kRelay, raw(id), site->key_serial);
  });
  return sites;
}

std::optional<SiteId> RelaySearch::choice() const {
  const std::vector<SiteId> sites = candidates();
  if (sites.empty()) return {};
  if (alive_ && std::ranges::count(sites, *alive_) != 0) return alive_;
  const bool peer_first =
      situation_.trouble == Trouble::kPeerMissing && sites.front() == situation_.peer_site;
  if (!peer_first || sites.size() == 1) return sites[tries_ % sites.size()];
  return tries_ % 2 == 0 ? sites.front() : sites[1 + tries_ / 2 % (sites.size() - 1)];
}

void RelaySearch::note_alive(SiteId site, Instant now) {
  note_answered(site);
  if (alive_ || std::ranges::count(candidates(), site) == 0) return;
  alive_ = site;
  due_ = std::max(now, alive_tried_ + kAnswerWait);
}

void RelaySearch::note_tried(Instant now, bool thrifty) {
  if (std::exchange(alive_, std::nullopt)) {
    alive_tried_ = now;
  } else {
    ++tries_;
  }
  const int count = std::max(1, static_cast<int>(candidates().size()));
  // A second quick round, so that one lost handshake does not cost a slow one.
  const size_t quick_rounds = situation_.trouble == Trouble::kSilent && !thrifty ? 2 : 1;
  if (situation_.trouble == Trouble::kNone) {
    due_ = now + (tries_ < 2 ? 2 * kTryGap : kReturnGap);
  } else if (tries_ < quick_rounds * static_cast<size_t>(count)) {
    due_ = now + (tries_ == 2 || tries_ == 3 ? kTryGapQuick : kTryGap);
  } else if (situation_.trouble == Trouble::kSilent) {
    due_ = now + std::clamp(kRoundMax / count, kTryGap, kTryGapMax);
  } else {
    due_ = now + (now - began_ < kHopelessAfter ? 2 * kTryGap : kHopelessGap);
  }
}

// Its relay has been silent for a whole round, in which it had every second try. Who reaches it is no guide.
bool RelaySearch::sender_has_left() const {
  const std::vector<SiteId> sites = candidates();
  return !situation_.sending && !peer_site_answered_ &&
         std::ranges::count(sites, situation_.peer_site) != 0 && tries_ >= 2 * (sites.size() - 1);
}

bool RelaySearch::worth_moving(SiteId site, const wire::RelayStatus& status) const {
  if (status.draining) return false;
  switch (situation_.trouble) {
    case Trouble::kSilent:
    case Trouble::kDraining:
      return true;
    case Trouble::kPeerMissing:
      if (site == situation_.in_use) return false;
      // Where the sender was last known may be out of date, and any relay is likelier to have it than this
      // one.
      if (situation_.peer_overdue && situation_.in_use_isolated) return true;
      if (sender_has_left() && !status.isolated) return true;
      return !status.peer_missing && (!status.isolated || site == situation_.peer_site);
    case Trouble::kNone:
      // A sender that no longer answers where it was last known has probably gone ahead to this site.
      return site == situation_.home && site != situation_.in_use &&
             (!status.peer_missing || situation_.peer_overdue) &&
             (!status.isolated || situation_.in_use_isolated);
  }
  return false;
}

}  // namespace sidelink::car
