#include "ledger/replica/roster.h"

#include <algorithm>
#include <set>

namespace sidelink::ledger {
namespace {

constexpr Duration kHelloInterval = 1s;
constexpr Duration kSilenceMax = 2500ms;
constexpr Duration kRetryMin = 10ms;
constexpr Duration kRetryMax = 500ms;
constexpr Duration kNewsDelay = 10ms;  // in which more shards catch up

}  // namespace

Roster::Roster(Context& context, std::span<const SiteIncarnation> remembered) : context_(context) {
  for (const SiteIncarnation& life : remembered) learn(life);
  note_on_disk(remembered);
  greet_afresh();
}

void Roster::greet_afresh(Instant from) {
  ShardSet shards = context_.layout.shards_of(context_.self);
  if (shards.none()) shards.set(raw(context_.self) % kShards);
  std::set<SiteId> fellows;
  for (size_t shard = 0; shard < kShards; ++shard) {
    const std::span<const SiteId> homes = context_.layout.homes(shard);
    if (shards[shard]) fellows.insert(homes.begin(), homes.end());
  }
  fellows.erase(context_.self);
  fellow_homes_.assign(fellows.begin(), fellows.end());
  for (auto& [site, peer] : peers_) peer.knows_us = false;
  reached_.clear();
  too_old_.clear();
  news_ = true;
  silent_until_ = from;
  watches_.clear();
  for (const SiteId site : fellow_homes_) watch(site);
}

void Roster::watch(SiteId site) {
  if (site != context_.self && watches_.try_emplace(site, Watch{silent_until_, kRetryMin}).second)
    next_wake_ = std::min(next_wake_, silent_until_);
}

void Roster::watch_all() {
  for (const SiteId site : context_.layout.sites()) watch(site);
}

void Roster::watch_only_fellow_homes() {
  std::erase_if(watches_,
                [&](const auto& watch) { return !std::ranges::binary_search(fellow_homes_, watch.first); });
}

void Roster::greet_fellow_homes_soon() {
  const Instant soon = std::max(context_.now + kNewsDelay, silent_until_);
  for (const SiteId site : fellow_homes_)
    watches_.at(site).hello_due = std::min(watches_.at(site).hello_due, soon);
  next_wake_ = std::min(next_wake_, soon);
}

void Roster::learn(const SiteIncarnation& life) {
  if (life.site == context_.self) {
    named_as_ours_ = std::max(named_as_ours_, life.incarnation);
  } else if (Peer& peer = peers_[life.site]; life.incarnation > peer.incarnation) {
    peer = {life.incarnation, peer.on_disk};
    news_ = true;
  }
}

bool Roster::on_hello(SiteId from, const Message& message, const Hello& hello) {
  if (!context_.layout.has(from) || from == context_.self) return false;
  if (hello.release == Release::kTooOld) {
    too_old_.insert(from);
    return false;
  }
  too_old_.erase(from);
  learn({context_.self, hello.known});
  learn({from, message.incarnation});
  if (successor() || context_.now < silent_until_) return false;

  Peer& peer = peers_[from];
  const bool was_reachable = reachable(from);
  const bool outdated = message.incarnation != peer.incarnation;
  const bool knows_us = hello.known == context_.incarnation && !hello.deaf && hello.more;
  const bool reply = outdated || !knows_us || peer.layout != message.layout ||
                     context_.now - peer.heard >= kSilenceMax || (hello.watching && !watches_.contains(from));
  peer.release = hello.release;
  if (!outdated) {
    peer.knows_us = knows_us;
    peer.layout = message.layout;
    peer.caught_up = hello.caught_up;
    peer.heard = context_.now;
    if (const Stamp& heard = context_.sightings_of(from).heard; heard.life < peer.incarnation)
      peer.last_heard = heard;
    if (hello.more) note_disk(from, peer, *hello.more, hello.told);
  }
  const bool newly_told = reachable(from) && reached_.insert(from).second;
  if (reply || newly_told) greet(from);
  return !was_reachable && reachable(from);
}

void Roster::note_disk(SiteId site, Peer& peer, const Hello::More& more, bool told) {
  peer.claim = more.claim;
  times_[site] = more.time;
  if (peer.layout == context_.layout.fingerprint()) begun_ |= more.begun;
  if (more.put_back_from) context_.sight(context_.self, *more.put_back_from);
  context_.check_starts(more.last_heard);
  if (more.commits == 0 || peer.caught_up.none()) return;
  const Stamp stamp{peer.incarnation, more.commits};
  context_.sight(site, {stamp, peer.caught_up});
  // Until this life has been told what came before it, the next one may have to be.
  if (Stamp& heard = context_.record.seen[site].heard; peer.knows_us && told) heard = std::max(heard, stamp);
}

// Only of shards that the site has lost: a new city's homes are seen with theirs while the last is still
// merging.
ShardSet Roster::seen_begun(SiteId site, Incarnation life) const {
  const ShardSet shards = context_.sightings_of(site).lost_by(life, claim_of(site)) & ~claim_of(site).held;
  ShardSet begun;
  for (size_t shard = 0; shard < kShards && shards.any(); ++shard) {
    if (!shards[shard]) continue;
    const size_t seen = std::ranges::count_if(context_.layout.homes(shard), [&](SiteId home) {
      return context_.sightings_of(home).shards().test(shard);
    });
    begun[shard] = seen >= context_.layout.majority();
  }
  return begun;
}

// The stamp is the whole disk's, so this tells of shards that have no home here too.
std::optional<Sighting> Roster::put_back_from(SiteId site, const Peer& peer) const {
  Sighting earlier = context_.sightings_of(site).before(peer.incarnation);
  earlier.shards &= context_.layout.shards_of(site);
  const Stamp& began = peer.claim.at_start;
  return began.life != Incarnation{} && began < earlier.stamp ? std::optional(earlier) : std::nullopt;
}

void Roster::greet(SiteId site) {
  const Peer& peer = peers_[site];
  const auto watch = watches_.find(site);
  Hello hello{.known = peer.incarnation,
              .watching = watch != watches_.end(),
              .caught_up = context_.caught_up,
              .deaf = context_.now - peer.heard >= kSilenceMax,
              .told = reached_.contains(site) && context_.verdicts_on_disk()};
  if (peer.release)
    hello.more = {context_.claim(),
                  context_.commits(),
                  seen_begun(site, peer.incarnation),
                  context_.wall(context_.now),
                  put_back_from(site, peer),
                  peer.last_heard};
  if (peer.release == Release::kOurs && !hello.deaf) hello.changing_from = context_.changing_from;
  context_.send(site, hello);
  if (watch == watches_.end()) return;
  watch->second.hello_due = context_.now + (peer.knows_us ? kHelloInterval : watch->second.retry);
  next_wake_ = std::min(next_wake_, watch->second.hello_due);
}

void Roster::tick() {
  if (context_.now < next_wake_) return;
  next_wake_ = kNever;
  for (auto& [site, watch] : watches_) {
    if (context_.now >= watch.hello_due) {
      greet(site);
      watch.retry = peers_[site].knows_us ? kRetryMin : std::min(2 * watch.retry, kRetryMax);
    }
    next_wake_ = std::min(next_wake_, watch.hello_due);
  }
}

std::optional<Incarnation> Roster::successor() const {
  return named_as_ours_ > context_.incarnation ? std::optional(named_as_ours_) : std::nullopt;
}

std::optional<Incarnation> Roster::incarnation_of(SiteId site) const {
  const auto found = peers_.find(site);
  if (found == peers_.end() || found->second.incarnation == Incarnation{}) return std::nullopt;
  return found->second.incarnation;
}

std::vector<SiteIncarnation> Roster::lives() const {
  std::vector<SiteIncarnation> lives{{context_.self, context_.incarnation}};
  for (const auto& [site, peer] : peers_) {
    if (peer.incarnation != Incarnation{}) lives.push_back({site, peer.incarnation});
  }
  std::ranges::sort(lives, {}, &SiteIncarnation::site);
  return lives;
}

void Roster::note_on_disk(std::span<const SiteIncarnation> lives) {
  for (auto& [site, peer] : peers_) {
    const auto life = std::ranges::lower_bound(lives, site, {}, &SiteIncarnation::site);
    peer.on_disk = life != lives.end() && life->site == site ? life->incarnation : Incarnation{};
  }
}

bool Roster::on_disk(SiteId site) const {
  const auto found = peers_.find(site);
  return found == peers_.end() || found->second.on_disk == found->second.incarnation;
}

bool Roster::met(SiteId site) const {
  const auto found = peers_.find(site);
  return found != peers_.end() && found->second.heard != kLongAgo;
}

bool Roster::reachable(SiteId site) const {
  const auto found = peers_.find(site);
  if (found == peers_.end()) return false;
  const Peer& peer = found->second;
  return peer.knows_us && peer.layout == context_.layout.fingerprint() &&
         context_.now - peer.heard < kSilenceMax;
}

bool Roster::caught_up(SiteId site, Shard shard) const {
  return reachable(site) && peers_.at(site).caught_up[shard];
}

bool Roster::said_behind(SiteId site, Shard shard) const {
  return met(site) && !peers_.at(site).caught_up[shard];
}

Claim Roster::claim_of(SiteId site) const {
  if (site == context_.self) return context_.claim();
  const auto found = peers_.find(site);
  return found == peers_.end() ? Claim{} : found->second.claim;
}

std::vector<SiteId> Roster::never_reached() const {
  std::vector<SiteId> sites;
  if (reached_.size() + 1 == context_.layout.sites().size()) return sites;
  std::ranges::set_difference(context_.layout.sites(), reached_, std::back_inserter(sites));
  std::erase(sites, context_.self);
  return sites;
}

bool Roster::reached_all_fellow_homes() const { return std::ranges::includes(reached_, fellow_homes_); }

size_t Roster::shards_without_majority() const {
  const ShardSet own = context_.layout.shards_of(context_.self);
  const auto in_reach = [&](SiteId home) { return home == context_.self || reachable(home); };
  size_t count = 0;
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (own[shard] && std::cmp_less(std::ranges::count_if(context_.layout.homes(shard), in_reach),
                                    context_.layout.majority()))
      ++count;
  }
  return count;
}

bool Roster::all_ready() const {
  return std::ranges::all_of(context_.layout.sites(), [&](SiteId site) {
    return site == context_.self ||
           (reachable(site) && peers_.at(site).caught_up == context_.layout.shards_of(site));
  });
}

}  // namespace sidelink::ledger
