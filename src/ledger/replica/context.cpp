#include "ledger/replica/context.h"

namespace sidelink::ledger {

Context::Context(SiteId site, Plan initial, Store& store, Entropy& source)
    : self(site),
      entropy(source),
      plan(std::move(initial)),
      layout(plan),
      store_(store),
      generation_(store.generation()) {
  read_record();
  const std::vector<SiteIncarnation> lives = store.membership().incarnations;
  const auto own = std::ranges::find(lives, self, &SiteIncarnation::site);
  renew(own == lives.end() ? Incarnation{} : own->incarnation);
}

// The file's record is about the file's epochs. Those that were known here before then come as news.
void Context::read_record() {
  Membership found = store_.membership();
  convert_old_record(found, self);
  const Layout known = layout;
  const bool was_founded = founded();
  const std::map<SiteId, Sightings> seen = std::move(record.seen);
  record = record_on_disk = found.record;
  record.site = self;
  founded_ = !found.sites.empty() && (record.held.any() || record.caught_up_in != Incarnation{} ||
                                      !record.seen.empty() || !found.epochs.empty());
  layout = founded_ ? Layout(found.sites, found.homes) : static_cast<const Layout&>(plan);
  has_moved_ = found.epochs.size() == kShards;
  for (size_t shard = 0; has_moved_ && shard < kShards; ++shard) layout.set(shard, found.epochs[shard]);
  index_layout();
  revived = record.unproven & (record.outdated | ~at_home);
  revived_with.clear();
  if (was_founded && !founded_) join(known.fingerprint());
  all_met &= known.fingerprint() == layout.fingerprint();
  for (size_t shard = 0; was_founded && shard < kShards; ++shard)
    adopt(std::array{std::pair<Shard, Epoch>(shard, known.epoch(shard))});
  for (const auto& [site, sightings] : seen) {
    record.seen[site].add(sightings.earlier);
    record.seen[site].add(sightings.newest);
    record.seen[site].heard = std::max(record.seen[site].heard, sightings.heard);
  }
}

void Context::index_layout() {
  at_home = layout.shards_of(self);
  numbers.clear();
  digest = 0;
  for (size_t shard = 0; shard < kShards; ++shard) {
    const Epoch& epoch = layout.epoch(shard);
    unknown[shard] = epoch.number == kUnknownEpoch;
    if (epoch.number == kFirstEpoch) continue;
    numbers.emplace_back(shard, epoch.number);
    for (const SiteId home : epoch.homes)
      digest +=
          mix(raw(epoch.founder(home)) + (uint64_t{epoch.city_version} << 24 | shard << 16 | raw(home)));
  }
  ++layout_changes;
}

void Context::guess_layout() {
  layout = static_cast<const Layout&>(plan);
  index_layout();
}

// Whatever rows the disk has, from a backup or another ledger, are handed in. It vouches for none of them.
void Context::join(uint64_t ledger) {
  founded_ = true;
  if (ledger == layout.fingerprint()) return;
  has_moved_ = true;
  all_met = false;
  std::erase_if(record.lives, [&](Incarnation life) { return life != incarnation; });
  record = {.site = self, .lives = record.lives, .owed = record.owed | at_home};
  record_on_disk.held.reset();
  revived.reset();
  first_catch_ups.clear();
  at_start_ = {};
  start_rows.clear();
  for (size_t shard = 0; shard < kShards; ++shard) layout.set(shard, {ledger});
  index_layout();
}

ShardSet Context::adopt(std::span<const std::pair<Shard, Epoch>> epochs) {
  ShardSet adopted;
  for (const auto& [shard, epoch] : epochs) {
    if (epoch.ledger != layout.fingerprint() || epoch <= layout.epoch(shard)) continue;
    adopt(shard, epoch);
    adopted.set(shard);
  }
  if (adopted.any()) index_layout();
  return adopted;
}

std::vector<SiteIncarnation> Context::lives_seen_with(Shard shard) const {
  std::vector<SiteIncarnation> lives;
  for (const SiteId home : layout.homes(shard)) {
    const Sighting& newest = sightings_of(home).newest;
    const Incarnation seen = newest.shards[shard] ? newest.position.life : Incarnation{};
    lives.push_back({home, home == self ? record.caught_up_in : seen});
  }
  return lives;
}

// What was seen of the new homes was of earlier epochs. Of this one, the founders are known to hold it.
void Context::adopt(Shard shard, const Epoch& next) {
  const EpochNumber step = next.number - layout.epoch(shard).number;
  record.outdated[shard] =
      !record.filled[shard] || next.founder(self) == Incarnation{} || (step != 1 && step != kForcedStep);
  record.owed[shard] = !next.has(self) && (record.owed[shard] || layout.is_home(self, shard));
  const bool was_sealed = step == 1 && record.promises.contains(shard);
  // An ended epoch is served again only by lives that its mover never saw. A lower count proves nothing,
  // since a disk that was put back counts again.
  const bool only_missed_it = next.missed == MissedEnd{layout.epoch(shard).number, lives_seen_with(shard)};
  if (!revived[shard] && (was_sealed || only_missed_it)) record.unproven.reset(shard);
  if (record.unproven[shard] && !revived[shard]) revived_with[shard] = layout.epoch(shard).homes;
  revived[shard] = record.unproven[shard];
  record_on_disk.outdated.set(shard);
  for (DiskRecord* each : {&record, &record_on_disk}) {
    each->filled.reset(shard);
    each->promises.erase(shard);
  }
  caught_up.reset(shard);
  std::erase_if(start_rows, [&](const auto& row) { return row.first.shard() == shard; });
  layout.set(shard, next);
  founded_ = has_moved_ = record_news = true;
  for (const SiteId home : next.homes) {
    const auto seen = record.seen.find(home);
    if (seen == record.seen.end()) continue;
    seen->second.newest.shards.reset(shard);
    seen->second.earlier.shards.reset(shard);
  }
  for (const auto& [site, life] : next.founders) sight(site, {{life}, ShardSet().set(shard)});
}

Membership Context::membership() const {
  Membership known{.sites = layout.sites(), .record = record};
  if (!has_moved_) known.homes = layout.moved_homes();
  for (size_t shard = 0; has_moved_ && shard < kShards; ++shard) known.epochs.push_back(layout.epoch(shard));
  return known;
}

// It says nothing of an epoch that was adopted while it was being written.
void Context::note_on_disk(const Membership& written) {
  record_on_disk = written.record;
  has_written_ = true;
  for (size_t shard = 0; has_moved_ && shard < kShards; ++shard) {
    if (!written.epochs.empty() && written.epochs[shard] == layout.epoch(shard)) continue;
    record_on_disk.outdated.set(shard);
    record_on_disk.filled.reset(shard);
    record_on_disk.promises.erase(shard);
  }
}

bool Context::has_handed_in() const {
  for (size_t shard = 0; has_moved_ && shard < kShards; ++shard) {
    const Incarnation life = layout.epoch(shard).founder(self);
    if (life != Incarnation{} && std::ranges::count(record.lives, life) == 0) return false;
  }
  return record.owed.none();
}

ShardSet Context::serving() const { return unsealed(caught_up & ~held_back); }

ShardSet Context::unsealed(ShardSet shards) const {
  for (const auto& [shard, promise] : record.promises) shards.reset(shard);
  return shards;
}

std::vector<SiteId> Context::in_turn(std::vector<SiteId> sites, uint64_t turn) const {
  if (!sites.empty()) std::ranges::rotate(sites, sites.begin() + static_cast<ptrdiff_t>(turn % sites.size()));
  std::ranges::stable_partition(sites,
                                [&](SiteId site) { return std::ranges::binary_search(plan.sites(), site); });
  return sites;
}

void Context::promise(Shard shard, const Promise& more) {
  Promise& own = record.promises[shard];
  record_news |= more.ballot > own.ballot || more.accepted_in > own.accepted_in;
  own.merge(more);
}

void Context::renew(Incarnation last) {
  incarnation = incarnation_after(last, entropy.next());
  // The others know this disk by the last life in which it caught up.
  if (record.lives.size() >= kLivesKept)
    record.lives.erase(record.lives.begin() + (record.lives.front() == record.caught_up_in ? 1 : 0));
  record.lives.push_back(incarnation);
  caught_up.reset();
  first_catch_ups.clear();
  counted_.reset();
  if (record.found_at.life != record_on_disk.caught_up_in)
    record.found_at = {record_on_disk.caught_up_in, store_.commits()};
  at_start_ = record.found_at;
  record_failed = false;
  regained_.reset();
  witnessed_ = {};
  sight(self, {});
  note_start();
}

void Context::note_start() {
  if (at_start_.life == Incarnation{} || put_back()) return;
  std::vector<Start>& starts = record.unwitnessed;
  if (!starts.empty() && starts.back().found_at == at_start_) {
    starts.back().life = incarnation;
  } else {
    starts.push_back({at_start_, incarnation, record.held});
  }
}

void Context::note_counted(Shard shard) {
  counted_.set(shard);
  for (Start& start : record.unwitnessed) {
    if (!start.as_found[shard] || start.counted[shard]) continue;
    start.counted.set(shard);
    record_news = true;
  }
}

// A disk that was put back counts its lives again, so the position may lie between two later ones than the
// first.
void Context::check_starts(const DiskPosition& seen) {
  if (seen.life < incarnation) witnessed_ = std::max(witnessed_, seen.life);
  std::vector<Start>& starts = record.unwitnessed;
  const auto gap = std::ranges::find_if(
      starts, [&](const Start& start) { return start.found_at < seen && seen.life < start.life; });
  if (gap == starts.end()) return;
  for (const Start& start : std::ranges::subrange(starts.begin(), gap + 1)) {
    give_up(start.as_found);
    note_put_back(start.counted);
  }
  refuted_ = gap->found_at;
  starts.erase(starts.begin(), gap + 1);
}

bool Context::verdicts_on_disk() const {
  return std::ranges::count(record_on_disk.unwitnessed, refuted_, &Start::found_at) == 0;
}

void Context::settle_starts(bool all_witnesses_heard) {
  std::vector<Start>& starts = record.unwitnessed;
  const auto waits = std::ranges::find_if(starts, [&](const Start& start) {
    return !all_witnesses_heard && ((start.as_found | start.counted) & (at_home | record.owed)).any();
  });
  record_news |= waits != starts.begin();
  starts.erase(starts.begin(), waits);
}

void Context::note_put_back(const ShardSet& counted) {
  put_back_news_ = put_back_news_.value_or(ShardSet()) | counted;
}

bool Context::put_back() const {
  return at_start_.life != Incarnation{} && at_start_ < sightings_of(self).before(incarnation).position;
}

void Context::sight(SiteId site, const Sighting& sighting) {
  const bool known = put_back();
  if (sighting.shards.any()) record_news |= record.seen[site].add(sighting);
  if (site != self) return;
  if (!known && put_back()) note_put_back(counted_);
  check_starts(sighting.position);
  give_up(sightings_of(self).lost_by(incarnation, {record.held, at_start_, regained_}));
}

void Context::give_up(const ShardSet& shards) {
  if ((record.held & shards).none()) return;
  record.held &= ~shards;
  record.lives = {incarnation};
  record_news = true;
}

const Sightings& Context::sightings_of(SiteId site) const {
  static const Sightings kNone;
  const auto found = record.seen.find(site);
  return found == record.seen.end() ? kNone : found->second;
}

// A full disk can still answer for what it holds, but not before it has the row of a cold start.
bool Context::hold(Shard shard) {
  record_news |= !record.held[shard] || record.outdated[shard] || record.caught_up_in != incarnation;
  record.held.set(shard);
  record.outdated.reset(shard);
  regained_.set(shard);
  for (Start& start : record.unwitnessed) start.as_found.reset(shard);
  record.caught_up_in = incarnation;
  const auto start = start_rows.lower_bound(shard_range(shard).first);
  const bool started = start == start_rows.end() || start->first.shard() != shard;
  record_news |= !started && !record_failed;
  return record_on_disk.held[shard] && !record_on_disk.outdated[shard] && started &&
         (record_on_disk.caught_up_in == incarnation || record_failed);
}

std::vector<Incarnation> Context::lives_witnessed() const {
  std::vector<Incarnation> lives = record.lives;
  std::erase_if(lives, [&](Incarnation life) { return life > witnessed_ && life != incarnation; });
  return lives;
}

void Context::send(SiteId to, Shard shard, Body body) {
  const EpochNumber number = layout.epoch(shard).number;
  send(to, std::move(body), number == kFirstEpoch ? EpochNumbers{} : EpochNumbers{{shard, number}});
}

void Context::send(SiteId to, Body body, EpochNumbers epochs) {
  Message message{layout.fingerprint(), incarnation, std::move(body), std::move(epochs)};
  if (to == self) {
    loopback.push_back(std::move(message));
  } else {
    outbox.push_back({to, encode(message)});
  }
}

void Context::submit(StoreJob job, Continuation next) {
  constexpr size_t kJobWeight = 8;  // a job's own memory, in rows
  waiting_.push_back({job.rows.size() + kJobWeight, std::move(next), now + kJobLateAfter});
  rows_waiting_ += waiting_.back().weight;
  job.generation = generation_;
  store_.submit(std::move(job), now);
}

void Context::note_cut(Cut heard) {
  constexpr size_t kCutsKept = 64;
  if (heard == Cut{} || heard == cuts_.back() || std::ranges::count(cuts_, heard) > 0) return;
  if (cuts_.size() == kCutsKept) cuts_.pop_front();
  cuts_.push_back(heard);
  cut_began_ = now;
}

void Context::send_errand(Errand errand, std::function<void()> next) {
  errand.id = ++errands_sent_;
  errands_[errand.id] = std::move(next);
  errand_driver(errand);
}

void Context::end_errand(uint64_t id) {
  if (const auto errand = errands_.extract(id)) errand.mapped()();
}

bool Context::disk_failing() const {
  return record_failed || now < failing_until_ || (!waiting_.empty() && now >= waiting_.front().late_from);
}

bool Context::collect() {
  std::optional<StoreOutcome> outcome = store_.poll(now);
  if (!outcome) return false;
  SIDELINK_ASSERT(!waiting_.empty());
  const Waiting waiting = std::move(waiting_.front());
  waiting_.pop_front();
  rows_waiting_ -= waiting.weight;
  const bool failed = !outcome->ok && !outcome->lacks_file;
  if (failed) ++counters.store_failures;
  if (failed || now >= waiting.late_from) failing_until_ = now + kFailureLasts;
  // Read after the poll: an outcome from the empty file that replaced a damaged one must not be believed.
  if (waiting.next && store_.generation() == generation_) waiting.next(*outcome);
  return true;
}

bool Context::renew_if_file_lost() {
  const uint64_t generation = store_.generation();
  if (generation == generation_) return false;
  generation_ = generation;
  if (const ShardSet held = record_on_disk.held & ~record.outdated; held.any())
    record.seen[self].add({{record_on_disk.caught_up_in}, held});
  read_record();
  renew(incarnation);
  for (Waiting& waiting : waiting_) waiting.next = nullptr;
  ++counters.files_lost;
  return true;
}

}  // namespace sidelink::ledger
