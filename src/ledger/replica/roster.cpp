#include "ledger/replica/roster.h"

#include <algorithm>
#include <set>

namespace sidelink::ledger {
namespace {

constexpr Duration kHelloInterval = 1s;
constexpr Duration kSilenceMax = 2500ms;
constexpr Duration kRetryMin = 10ms;
constexpr Duration kRetryMax = 500ms;

// The homes of one shard are never most of a sample.
constexpr size_t kSampleMin = 2 * kHomesMax + 1;

}  // namespace

Roster::Roster(Context& context, std::span<const SiteIncarnation> remembered) : context_(context) {
  for (const SiteIncarnation& life : remembered) learn(life);
  note_on_disk(remembered);
  greet_afresh();
}

void Roster::greet_afresh(Instant from) {
  std::set<SiteId> fellows;
  for (size_t shard = 0; shard < kShards; ++shard) {
    const std::span<const SiteId> homes = context_.layout.homes(shard);
    if (context_.layout.is_home(context_.self, shard)) fellows.insert(homes.begin(), homes.end());
  }
  fellows.erase(context_.self);
  fellow_homes_.assign(fellows.begin(), fellows.end());
  for (auto& [site, peer] : peers_) peer.knows_us = false;
  news_ = true;
  silent_until_ = from;
  watches_.clear();
  for (const SiteId site : fellow_homes_) watch(site);
}

void Roster::watch(SiteId site) {
  if (site != context_.self && watches_.try_emplace(site, Watch{silent_until_, kRetryMin}).second)
    next_wake_ = std::min(next_wake_, silent_until_);
}

void Roster::watch_sample() {
  for (const SiteId site : sample()) watch(site);
}

void Roster::watch_all() {
  for (const SiteId site : context_.layout.sites()) watch(site);
}

void Roster::watch_only_fellow_homes() {
  std::erase_if(watches_,
                [&](const auto& watch) { return !std::ranges::binary_search(fellow_homes_, watch.first); });
}

// Evenly spaced, because sites that are added together have numbers that are close together.
std::vector<SiteId> Roster::sample() const {
  const std::vector<SiteId>& sites = context_.layout.sites();
  const size_t step = std::max<size_t>(sites.size() / kSampleMin, 1);
  const size_t own = std::ranges::lower_bound(sites, context_.self) - sites.begin();
  std::vector<SiteId> chosen;
  for (size_t i = own % step; i < sites.size(); i += step) chosen.push_back(sites[i]);
  return chosen;
}

void Roster::learn(const SiteIncarnation& life) {
  if (life.site == context_.self) {
    named_as_ours_ = std::max(named_as_ours_, life.incarnation);
  } else if (Peer& peer = peers_[life.site]; life.incarnation > peer.incarnation) {
    peer = {life.incarnation, peer.on_disk, context_.filled() && peer.incarnation != Incarnation{}};
    news_ = true;
  }
}

bool Roster::on_hello(SiteId from, const Message& message, const Hello& hello) {
  if (!context_.layout.has(from) || from == context_.self) return false;
  learn({context_.self, hello.known});
  learn({from, message.incarnation});
  const bool names_other_life = hello.known != Incarnation{} && hello.known != context_.incarnation;
  if (context_.file_past == FilePast::kBlank &&
      (hello.knew_earlier_life || (hello.filled && names_other_life)))
    context_.file_past = FilePast::kReplacement;
  if (successor() || context_.now < silent_until_) return false;

  Peer& peer = peers_[from];
  const bool was_reachable = reachable(from);
  const bool outdated = message.incarnation != peer.incarnation;
  const bool reply = outdated || hello.known != context_.incarnation || peer.layout != message.layout ||
                     context_.now - peer.heard >= kSilenceMax || (hello.watching && !watches_.contains(from));
  if (!outdated) {
    peer.knows_us = hello.known == context_.incarnation;
    peer.layout = message.layout;
    peer.caught_up = hello.caught_up;
    peer.disk_lost = hello.disk_lost;
    peer.filled = hello.filled;
    peer.heard = context_.now;
  }
  if (reply) greet(from);
  return !was_reachable && reachable(from);
}

void Roster::greet(SiteId site) {
  const Peer& peer = peers_[site];
  const auto watch = watches_.find(site);
  context_.send(site, Hello{peer.incarnation, watch != watches_.end(), context_.caught_up,
                            context_.disk_lost(), context_.filled(), peer.knew_earlier_life});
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

bool Roster::lost_disk(SiteId site, Shard shard) const {
  if (site == context_.self) return context_.disk_lost() && !context_.caught_up[shard];
  const auto found = peers_.find(site);
  return found != peers_.end() && found->second.disk_lost && !found->second.caught_up[shard];
}

bool Roster::filled(SiteId site) const {
  const auto found = peers_.find(site);
  return found != peers_.end() && found->second.filled;
}

bool Roster::others_hold_everything() const {
  const auto sound = [&](SiteId site) { return reachable(site) && !peers_.at(site).disk_lost; };
  for (size_t shard = 0; shard < kShards; ++shard) {
    const std::span<const SiteId> homes = context_.layout.homes(shard);
    if (context_.layout.is_home(context_.self, shard) &&
        std::ranges::count_if(homes, sound) + context_.layout.majority() <= homes.size())
      return false;
  }
  return true;
}

bool Roster::reaches_most_of_city() const {
  const auto most_of = [&](const std::vector<SiteId>& sites) {
    const size_t others = std::ranges::count_if(sites, [&](SiteId site) { return reachable(site); });
    return 2 * (others + 1) > sites.size();
  };
  return most_of(sample()) || most_of(context_.layout.sites());
}

bool Roster::all_ready() const {
  return std::ranges::all_of(context_.layout.sites(), [&](SiteId site) {
    return site == context_.self ||
           (reachable(site) && peers_.at(site).caught_up == context_.layout.shards_of(site));
  });
}

}  // namespace sidelink::ledger
