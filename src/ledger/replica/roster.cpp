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
constexpr Duration kWatchFor = 5s;
constexpr Duration kTellInterval = 50ms;
constexpr size_t kTellersMax = 16;  // of a relay that knows nothing, each of whom tells a part

}  // namespace

Roster::Roster(Context& context, std::span<const SiteIncarnation> remembered) : context_(context) {
  for (const SiteIncarnation& life : remembered) learn(life);
  note_on_disk(remembered);
  greet_afresh();
}

void Roster::greet_afresh(Instant from) {
  for (auto& [site, peer] : peers_) peer.knows_us = false;
  reached_.clear();
  never_seen_open_.set();
  seen_sealed_.reset();
  news_ = true;
  silent_until_ = from;
  watches_.clear();
  follow_layout();
}

void Roster::forget_positions() {
  for (auto& [site, peer] : peers_) peer.last_heard = {};
}

void Roster::follow_layout() {
  planned_ = context_.plan.shards_of(context_.self);
  ShardSet shards = context_.at_home | (context_.unknown & planned_);
  if (shards.none()) shards.set(raw(context_.self) % kShards);
  std::set<SiteId> fellows;
  for (size_t shard = 0; shard < kShards; ++shard) {
    const std::span<const SiteId> homes =
        (context_.unknown[shard] ? context_.plan : context_.layout).homes(shard);
    if (shards[shard]) fellows.insert(homes.begin(), homes.end());
  }
  std::erase_if(fellows, [&](SiteId site) { return site == context_.self || !context_.plan.has(site); });
  fellow_homes_.assign(fellows.begin(), fellows.end());
  for (const SiteId site : fellow_homes_) watch(site);
  for (auto& [site, peer] : peers_) compare_epochs(peer);
}

void Roster::watch(SiteId site) {
  if (site == context_.self || !context_.plan.has(site)) return;
  const auto [watch, is_new] = watches_.try_emplace(site, Watch{silent_until_, kRetryMin});
  watch->second.until = context_.now + kWatchFor;
  if (is_new) next_wake_ = std::min(next_wake_, silent_until_);
}

void Roster::watch_all() {
  for (const auto* sites : {&context_.plan.sites(), &context_.plan.retired()}) {
    for (const SiteId site : yet_to_agree(*sites)) watch(site);
  }
}

void Roster::watch_another() {
  const std::vector<SiteId>& sites = context_.plan.sites();
  const size_t index = (raw(context_.self) + ++turn_) % (sites.size() + context_.plan.retired().size());
  watch(index < sites.size() ? sites[index] : context_.plan.retired()[index - sites.size()]);
}

// They are nobody's fellows, so nobody else would tell one that was put back that its shards have left.
void Roster::watch_those_without_shards() {
  std::set<SiteId> idle(context_.plan.sites().begin(), context_.plan.sites().end());
  idle.insert(context_.plan.retired().begin(), context_.plan.retired().end());
  for (size_t shard = 0; shard < kShards && !idle.empty(); ++shard) {
    for (const SiteId home : context_.layout.homes(shard)) idle.erase(home);
  }
  for (const SiteId site : idle) {
    if (context_.at_home[raw(site) % kShards]) watch(site);
  }
}

// Tellers begin at different shards, so that together they tell more.
void Roster::tell(SiteId site, const ShardSet& shards) {
  if (shards.none() || context_.now - peers_[site].told < kTellInterval) return;
  peers_[site].told = context_.now;
  News news;
  size_t left =
      std::min(shards.count(), 4 * kShards / std::clamp<size_t>(fellow_homes_.size(), 1, kTellersMax));
  for (auto shard = static_cast<Shard>(context_.entropy.next()); left > 0; ++shard) {
    if (!shards[shard]) continue;
    news.epochs.emplace_back(shard, context_.layout.epoch(shard));
    if (--left == 0 || news.epochs.size() == News::kEpochsMax) context_.send(site, std::exchange(news, {}));
  }
}

void Roster::compare_epochs(Peer& peer) const {
  peer.ahead = peer.behind = {};
  if (peer.epochs == context_.numbers) return;
  std::array<EpochNumber, kShards> theirs{};
  theirs.fill(kFirstEpoch);
  for (const auto& [shard, number] : peer.epochs) theirs[shard] = number;
  for (size_t shard = 0; shard < kShards; ++shard) {
    const EpochNumber ours = context_.layout.epoch(shard).number;
    if (theirs[shard] != ours) (theirs[shard] > ours ? peer.ahead : peer.behind).set(shard);
  }
}

ShardSet Roster::agreed(const Peer& peer) const {
  return peer.layout == context_.layout.fingerprint() ? ~(peer.ahead | peer.behind) : ShardSet();
}

void Roster::greet_fellow_homes_soon() {
  const Instant soon = std::max(context_.now + kNewsDelay, silent_until_);
  for (const SiteId site : fellow_homes_)
    watches_.at(site).hello_due = std::min(watches_.at(site).hello_due, soon);
  next_wake_ = std::min(next_wake_, soon);
}

void Roster::greet_watched_soon() {
  const Instant soon = std::max(context_.now + kNewsDelay, silent_until_);
  for (auto& [site, watch] : watches_) watch.hello_due = std::min(watch.hello_due, soon);
  next_wake_ = std::min(next_wake_, soon);
}

void Roster::learn(const SiteIncarnation& life) {
  if (life.site == context_.self) {
    named_as_ours_ = std::max(named_as_ours_, life.incarnation);
  } else if (Peer& peer = peers_[life.site]; life.incarnation > peer.incarnation) {
    peer = {.incarnation = life.incarnation,
            .on_disk = peer.on_disk,
            .ended = peer.caught_up.any() ? peer.heard : peer.ended};
    news_ = true;
  }
}

bool Roster::on_hello(SiteId from, const Message& message, const Hello& hello) {
  if (from == context_.self) return false;
  learn({context_.self, hello.known});
  learn({from, message.incarnation});
  if (successor() || context_.now < silent_until_) return false;

  Peer& peer = peers_[from];
  const bool was_reachable = reachable(from);
  const bool had_met_all = context_.all_met;
  const ShardSet was_agreed = agreed(peer);
  const bool outdated = message.incarnation != peer.incarnation;
  const bool has_heard_us = hello.known == context_.incarnation && !hello.deaf && hello.ledger;
  const bool knows_us = has_heard_us && hello.more;
  // Two relays whose files cannot be used have no more to say, however often they answer each other.
  const bool is_all = knows_us || (has_heard_us && context_.disk_failing());
  const bool reply = outdated || !is_all || peer.layout != message.layout ||
                     context_.now - peer.heard >= kSilenceMax || (hello.watching && !watches_.contains(from));
  peer.has_spoken = true;
  if (!outdated) {
    peer.knows_us = knows_us;
    peer.layout = message.layout;
    peer.caught_up = hello.caught_up;
    peer.heard = context_.now;
    if (const DiskPosition& heard = context_.sightings_of(from).heard; heard.life < peer.incarnation)
      peer.last_heard = heard;
    if (hello.more) {
      note_ledger(from, peer, message, hello);
      note_disk(from, peer, *hello.more, hello.told);
    }
  }
  const bool newly_told = reachable(from) && reached_.insert(from).second;
  if (!context_.all_met && reachable(from) && peer.ahead.none()) check_all_met(hello);
  if (reply || newly_told) greet(from);
  return reachable(from) &&
         (!was_reachable || context_.all_met != had_met_all || (agreed(peer) & ~was_agreed).any());
}

// A relay says so only once it has the epochs of the one that told it, or others would begin the first again.
// Whoever was sought is then told so, and left alone.
void Roster::check_all_met(const Hello& hello) {
  const Plan& plan = context_.plan;
  context_.all_met = (hello.ledger && hello.ledger->all_met) ||
                     (reached_.size() + 1 >= plan.sites().size() && yet_to_agree(plan.sites()).empty() &&
                      yet_to_agree(plan.retired()).empty());
  if (!context_.all_met) return;
  for (auto& [site, watch] : watches_)
    watch = {context_.now + kNewsDelay, kRetryMin, context_.now + kRetryMax};
  next_wake_ = std::min(next_wake_, context_.now + kNewsDelay);
}

void Roster::note_ledger(SiteId site, Peer& peer, const Message& message, const Hello& hello) {
  peer.epochs = message.epochs;
  const Hello::Ledger& ledger = hello.ledger.value();
  peer.sealed = ledger.sealed;
  peer.revived = ledger.revived;
  peer.split = ledger.split;
  peer.disk_failing = ledger.disk_failing;
  peer.has_handed_in = ledger.has_handed_in;
  greeted_ = true;
  compare_epochs(peer);
  if (peer.layout != context_.layout.fingerprint()) return;
  seen_sealed_ |= peer.sealed;
  const bool forked = agreed(peer).all() && ledger.digest != context_.digest;
  tell(site, forked ? ~context_.unknown : peer.behind);
}

void Roster::note_disk(SiteId site, Peer& peer, const Hello::More& more, bool told) {
  peer.claim = more.claim;
  times_[site] = more.time;
  if (peer.layout != context_.layout.fingerprint()) return;  // it is no witness of this ledger
  begun_ |= more.begun & agreed(peer);
  if (more.put_back_from) context_.sight(context_.self, *more.put_back_from);
  context_.check_starts(more.last_heard);
  if (more.commits == 0 || peer.caught_up.none()) return;
  const DiskPosition position{peer.incarnation, more.commits};
  context_.sight(site, {position, peer.caught_up & agreed(peer)});
  // Until this life has been told what came before it, the next one may have to be.
  if (DiskPosition& heard = context_.record.seen[site].heard; peer.knows_us && told)
    heard = std::max(heard, position);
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
    begun[shard] = seen >= context_.layout.majority(shard);
  }
  return begun;
}

// The position is the whole disk's, so this tells of shards that have no home here too.
std::optional<Sighting> Roster::put_back_from(SiteId site, const Peer& peer) const {
  const Sighting earlier = context_.sightings_of(site).before(peer.incarnation);
  const DiskPosition& began = peer.claim.at_start;
  return began.life != Incarnation{} && began < earlier.position ? std::optional(earlier) : std::nullopt;
}

void Roster::greet(SiteId site) {
  const Peer& peer = peers_[site];
  const auto watch = watches_.find(site);
  Hello hello{.known = peer.incarnation,
              .watching = watch != watches_.end(),
              .caught_up = context_.caught_up,
              .deaf = context_.now - peer.heard >= kSilenceMax,
              .told = reached_.contains(site) && context_.verdicts_on_disk()};
  if (peer.has_spoken && context_.may_agree())
    hello.more = {context_.claim(),
                  context_.commits(),
                  seen_begun(site, peer.incarnation),
                  context_.wall(context_.now),
                  put_back_from(site, peer),
                  peer.last_heard};
  if (peer.has_spoken)
    hello.ledger = {context_.founded(),      context_.all_met,
                    context_.digest,         (context_.caught_up & ~context_.serving()) | context_.revived,
                    context_.revived.any(),  split_,
                    context_.disk_failing(), context_.has_handed_in()};
  context_.send(site, hello, hello.ledger ? context_.numbers : EpochNumbers{});
  if (watch == watches_.end()) return;
  watch->second.hello_due = context_.now + (peer.knows_us ? kHelloInterval : watch->second.retry);
  next_wake_ = std::min(next_wake_, watch->second.hello_due);
}

ShardSet Roster::revived_elsewhere() const {
  ShardSet shards;
  for (const auto& [site, peer] : peers_) {
    if (peer.revived && reachable(site)) shards |= peer.sealed;
  }
  return shards;
}

bool Roster::has_revived(SiteId site, Shard shard) const {
  return reachable(site) && peers_.at(site).revived && peers_.at(site).sealed[shard];
}

bool Roster::has_handed_in(SiteId site, Shard shard) const {
  return reachable(site, shard) && peers_.at(site).has_handed_in;
}

bool Roster::knows_of_a_split(SiteId site) const {
  return site == context_.self ? split_ : met(site) && peers_.at(site).split;
}

// A majority are silent now, or they all fell silent together, however soon some have started again.
bool Roster::most_fell_silent(Shard shard) const {
  const size_t majority = context_.layout.majority(shard);
  size_t silent = 0;
  std::vector<Instant> since;
  for (const SiteId home : context_.layout.homes(shard)) {
    if (home == context_.self || caught_up(home, shard)) continue;
    silent += reachable(home) ? 0 : 1;
    if (const auto peer = peers_.find(home); peer != peers_.end())
      since.push_back(peer->second.caught_up[shard] ? peer->second.heard : peer->second.ended);
  }
  std::erase(since, kLongAgo);
  std::ranges::sort(since);
  for (size_t last = majority - 1; last < since.size(); ++last) {
    if (since[last] - since[last + 1 - majority] < kSilenceMax) return true;
  }
  return silent >= majority;
}

// It was left out, or it was one of a bare majority of which another is missing now.
bool Roster::last_served_apart(Shard shard) const {
  size_t together = 0;
  bool one_is_missing = false;
  for (const SiteId home : context_.layout.homes(shard)) {
    if (context_.sightings_of(home).missed) continue;
    ++together;
    one_is_missing |= home != context_.self && !reachable(home);
  }
  const size_t majority = context_.layout.majority(shard);
  return together < majority ||
         (together == majority && together < context_.layout.homes(shard).size() && one_is_missing);
}

void Roster::record_missed_homes() {
  std::set<SiteId> missed;
  for (const SiteId home : fellow_homes_) {
    if (!reachable(home)) missed.insert(home);
  }
  for (size_t shard = 0; shard < kShards && left_out_.any(); ++shard) {
    for (const SiteId home : context_.layout.homes(shard)) {
      if (left_out_[shard] && home != context_.self && !caught_up(home, shard)) missed.insert(home);
    }
  }
  for (auto& [site, seen] : context_.record.seen)
    context_.record_news |= std::exchange(seen.missed, missed.contains(site)) != missed.contains(site);
}

void Roster::note_silences() {
  const bool one_is_silent =
      !std::ranges::all_of(fellow_homes_, [&](SiteId home) { return reachable(home); });
  left_out_ &= context_.at_home;
  split_ = false;
  for (size_t shard = 0; shard < kShards && (one_is_silent || left_out_.any()); ++shard) {
    if (!context_.caught_up[shard]) {
      split_ |= context_.at_home[shard] && context_.record.held[shard] && last_served_apart(shard);
    } else if (!left_out_[shard]) {
      left_out_[shard] = most_fell_silent(shard);
    } else {
      const auto serves = [&](SiteId home) { return home == context_.self || caught_up(home, shard); };
      left_out_[shard] = std::cmp_less(std::ranges::count_if(context_.layout.homes(shard), serves),
                                       context_.layout.majority(shard));
    }
  }
  split_ |= left_out_.any();
  if (context_.ready()) record_missed_homes();
}

ShardSet Roster::may_count_on_an_earlier_life() const {
  return never_seen_open_ & (context_.at_home | context_.unknown | planned_ | seen_sealed_);
}

// A home has copied any seal that a majority had, so it need ask nobody.
void Roster::note_open_shards(bool peers_have_spoken) {
  if (never_seen_open_.none()) return;
  never_seen_open_ &= ~context_.serving();
  const ShardSet coming = may_count_on_an_earlier_life() & ~context_.at_home;
  for (size_t shard = 0; shard < kShards && peers_have_spoken; ++shard) {
    if (!coming[shard]) continue;
    size_t open = 0;
    for (const SiteId home : context_.layout.homes(shard)) {
      watch(home);
      open += caught_up(home, shard) && !peers_.at(home).sealed[shard] ? 1 : 0;
    }
    never_seen_open_[shard] = open < context_.layout.majority(shard);
  }
  // The hello that tells of the ledger may only end this life, and then none has told of a seal yet.
  const bool has_heard = !reached_.empty() || fellow_homes_.empty();
  if (context_.founded() && has_heard && may_count_on_an_earlier_life().none()) never_seen_open_.reset();
}

void Roster::tick() {
  note_open_shards(std::exchange(greeted_, false) || context_.now >= next_wake_);
  if (context_.now < next_wake_) return;
  next_wake_ = kNever;
  std::erase_if(watches_, [&](const auto& watch) {
    return context_.now >= std::max(watch.second.hello_due, watch.second.until) &&
           !std::ranges::binary_search(fellow_homes_, watch.first);
  });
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

bool Roster::is_newest(const SiteIncarnation& life) const {
  return life.incarnation == (life.site == context_.self ? successor().value_or(context_.incarnation)
                                                         : incarnation_of(life.site));
}

std::vector<SiteIncarnation> Roster::lives_of_homes(Shard shard) const {
  std::vector<SiteIncarnation> lives;
  for (const SiteId home : context_.layout.homes(shard)) {
    if (const auto life = home == context_.self ? context_.incarnation : incarnation_of(home))
      lives.push_back({home, *life});
  }
  return lives;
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

bool Roster::reachable(SiteId site, Shard shard) const {
  return reachable(site) && agreed(peers_.at(site)).test(shard);
}

bool Roster::caught_up(SiteId site, Shard shard) const {
  return reachable(site, shard) && peers_.at(site).caught_up[shard];
}

bool Roster::said_behind(SiteId site, Shard shard) const {
  return met(site) && !peers_.at(site).caught_up[shard];
}

std::vector<SiteId> Roster::ahead_in(Shard shard) const {
  std::vector<SiteId> sites;
  for (const auto& [site, peer] : peers_) {
    if (peer.ahead[shard] && peer.layout == context_.layout.fingerprint()) sites.push_back(site);
  }
  return sites;
}

Claim Roster::claim_of(SiteId site) const {
  if (site == context_.self) return context_.claim();
  const auto found = peers_.find(site);
  if (found == peers_.end()) return {};
  Claim claim = found->second.claim;
  claim.held &= agreed(found->second);
  claim.outdated &= agreed(found->second);
  claim.regained &= claim.held;
  return claim;
}

bool Roster::has_failing_disk(SiteId site) const {
  return site == context_.self ? context_.disk_failing() : reachable(site) && peers_.at(site).disk_failing;
}

std::vector<SiteId> Roster::yet_to_agree(std::span<const SiteId> sites, const ShardSet& on) const {
  std::vector<SiteId> wanted;
  std::ranges::copy_if(sites, std::back_inserter(wanted), [&](SiteId site) {
    return site != context_.self && (!reached_.contains(site) || (peers_.at(site).ahead & on).any());
  });
  return wanted;
}

bool Roster::prevails(uint64_t ledger) {
  const uint64_t own = context_.layout.fingerprint();
  if (ledger == own) return false;
  const ShardSet held = context_.claim().held;
  const ShardSet shards = context_.at_home | context_.plan.shards_of(context_.self);
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (shards.any() ? !shards[shard] : shard != raw(context_.self) % kShards) continue;
    std::set<SiteId> homes(context_.plan.homes(shard).begin(), context_.plan.homes(shard).end());
    homes.insert(context_.layout.homes(shard).begin(), context_.layout.homes(shard).end());
    std::map<uint64_t, std::pair<size_t, size_t>> strength{{own, {0, held[shard]}}};  // serving, and holding
    bool all_heard = true;
    for (const SiteId site : homes) {
      if (site == context_.self || !context_.plan.has(site)) continue;
      watch(site);
      const Peer& peer = peers_[site];
      if (peer.knows_us && context_.now - peer.heard < kSilenceMax) {
        strength[peer.layout].first += peer.caught_up[shard] ? 1 : 0;
        strength[peer.layout].second += peer.claim.held[shard] ? 1 : 0;
      } else {
        all_heard = false;
      }
    }
    if (strength[ledger].second >= context_.plan.majority(shard) && strength[ledger] > strength[own])
      return true;
    if (all_heard && strength[ledger].second > 0 &&
        std::pair(strength[ledger], ledger) > std::pair(strength[own], own))
      return true;
  }
  return false;
}

bool Roster::reached_all_fellow_homes() const { return std::ranges::includes(reached_, fellow_homes_); }

size_t Roster::shards_without_majority() const {
  const ShardSet& own = context_.at_home;
  const auto in_reach = [&](SiteId home) { return home == context_.self || reachable(home); };
  size_t count = 0;
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (own[shard] && std::cmp_less(std::ranges::count_if(context_.layout.homes(shard), in_reach),
                                    context_.layout.majority(shard)))
      ++count;
  }
  return count;
}

}  // namespace sidelink::ledger
