#include "ledger/replica/context.h"

namespace sidelink::ledger {

Context::Context(SiteId site, Layout initial, Store& store, Entropy& source)
    : self(site),
      entropy(source),
      layout(std::move(initial)),
      store_(store),
      generation_(store.generation()) {
  read_record();
  const std::vector<SiteIncarnation> lives = store.membership().incarnations;
  const auto own = std::ranges::find(lives, self, &SiteIncarnation::site);
  renew(own == lives.end() ? Incarnation{} : own->incarnation);
}

void Context::read_record() {
  Membership membership = store_.membership();
  convert_old_record(membership, self);
  const std::map<SiteId, Sightings> seen = std::move(record.seen);
  record = record_on_disk = membership.record;
  record.site = self;
  if (membership.current != layout.sites() || membership.current_homes != layout.moved_homes())
    record.moved.reset();
  for (const auto& [site, sightings] : seen) {
    record.seen[site].add(sightings.earlier);
    record.seen[site].add(sightings.newest);
    record.seen[site].heard = std::max(record.seen[site].heard, sightings.heard);
  }
}

void Context::renew(Incarnation last) {
  incarnation = incarnation_after(last, entropy.next());
  // The others know this disk by the last life in which it caught up.
  if (record.lives.size() >= kLivesKept)
    record.lives.erase(record.lives.begin() + (record.lives.front() == record.caught_up_in ? 1 : 0));
  record.lives.push_back(incarnation);
  caught_up.reset();
  counted_.reset();
  if (record.found_at.life != record_on_disk.caught_up_in)
    record.found_at = {record_on_disk.caught_up_in, store_.commits()};
  at_start_ = record.found_at;
  record_failed = false;
  regained_.reset();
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

// A disk that was put back counts its lives again, so the stamp may lie between two later ones than the
// first.
void Context::check_starts(const Stamp& seen) {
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
    return !all_witnesses_heard && ((start.as_found | start.counted) & layout.shards_of(self)).any();
  });
  record_news |= waits != starts.begin();
  starts.erase(starts.begin(), waits);
}

void Context::note_put_back(const ShardSet& counted) {
  put_back_news_ = put_back_news_.value_or(ShardSet()) | counted;
}

bool Context::put_back() const {
  return at_start_.life != Incarnation{} && at_start_ < sightings_of(self).before(incarnation).stamp;
}

void Context::sight(SiteId site, const Sighting& sighting) {
  const bool known = put_back();
  if (sighting.shards.any()) record_news |= record.seen[site].add(sighting);
  if (site != self) return;
  if (!known && put_back()) note_put_back(counted_);
  check_starts(sighting.stamp);
  give_up(sightings_of(self).lost_by(incarnation, {record.held, at_start_, regained_}));
}

void Context::give_up(const ShardSet& shards) {
  if ((record.held & shards).none()) return;
  record.held &= ~shards;
  record.held_since = incarnation;
  record.lives = {incarnation};
  record_news = true;
}

const Sightings& Context::sightings_of(SiteId site) const {
  static const Sightings kNone;
  const auto found = record.seen.find(site);
  return found == record.seen.end() ? kNone : found->second;
}

// A full disk can still answer for what it holds.
bool Context::hold(Shard shard, bool moved) {
  if (record.held.none()) record.held_since = incarnation;
  record_news |= !record.held[shard] || record.caught_up_in != incarnation;
  record_news |= moved && !record.moved[shard];
  record.held.set(shard);
  if (moved) record.moved.set(shard);
  regained_.set(shard);
  for (Start& start : record.unwitnessed) start.as_found.reset(shard);
  record.caught_up_in = incarnation;
  const auto start = start_rows.lower_bound(shard_range(shard).first);
  const bool started = start == start_rows.end() || start->first.shard() != shard;
  record_news |= !started;
  return record_on_disk.held[shard] &&
         ((started && record_on_disk.caught_up_in == incarnation) || record_failed);
}

void Context::send(SiteId to, Body body) {
  Message message{layout.fingerprint(), incarnation, std::move(body)};
  if (to == self) {
    loopback.push_back(std::move(message));
  } else {
    outbox.push_back({to, encode(message)});
  }
}

void Context::submit(StoreJob job, Continuation next) {
  constexpr size_t kJobWeight = 8;  // a job's own memory, in rows
  waiting_.push_back({job.rows.size() + kJobWeight, std::move(next)});
  rows_waiting_ += waiting_.back().weight;
  job.generation = generation_;
  store_.submit(std::move(job), now);
}

bool Context::collect() {
  std::optional<StoreOutcome> outcome = store_.poll(now);
  if (!outcome) return false;
  SIDELINK_ASSERT(!waiting_.empty());
  const Waiting waiting = std::move(waiting_.front());
  waiting_.pop_front();
  rows_waiting_ -= waiting.weight;
  if (!outcome->ok) ++counters.store_failures;
  // Read after the poll: an outcome from the empty file that replaced a damaged one must not be believed.
  if (waiting.next && store_.generation() == generation_) waiting.next(*outcome);
  return true;
}

bool Context::renew_if_file_lost() {
  const uint64_t generation = store_.generation();
  if (generation == generation_) return false;
  generation_ = generation;
  if (record_on_disk.held.any()) record.seen[self].add({{record_on_disk.caught_up_in}, record_on_disk.held});
  read_record();
  renew(incarnation);
  for (Waiting& waiting : waiting_) waiting.next = nullptr;
  ++counters.files_lost;
  return true;
}

}  // namespace sidelink::ledger
