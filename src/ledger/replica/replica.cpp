#include "ledger/replica/replica.h"

#include <algorithm>

namespace sidelink::ledger {
namespace {

constexpr int kOutcomesPerTickMax = 16;
constexpr Duration kMembershipCheckInterval = 500ms;
// Twins supersede each other for as long as both run. This spaces their turns.
constexpr Duration kStepDownInterval = 500ms;
constexpr Duration kPutBackSilence = 2s;  // in which every witness has greeted every home
constexpr Duration kRecordInterval = 5s;  // for the other disks' counts of commits, while entries come
constexpr Duration kDamageNotice = 3s;    // longer than a hello counts for

Result<Membership> admit(SiteId self, const Membership& known, const Layout& layout) {
  if (!layout.has(self)) return fail("site {} is not in the city; to retire it, stop its relay", raw(self));
  if (known.record.site.value_or(self) != self)
    return fail(
        "this is site {0}, but its data folder was written or restored for site {1}; give it its own folder, "
        "or empty this one and restore with --site {0}",
        raw(self), raw(*known.record.site));
  return change_membership(known, layout);
}

std::vector<SiteIncarnation> lives_of(std::span<const SiteId> homes, std::span<const SiteIncarnation> lives) {
  std::vector<SiteIncarnation> chosen;
  chosen.reserve(homes.size());
  for (const SiteId home : homes) {
    const auto life = std::ranges::lower_bound(lives, home, {}, &SiteIncarnation::site);
    if (life != lives.end() && life->site == home) chosen.push_back(*life);
  }
  return chosen;
}

}  // namespace

Result<std::unique_ptr<Replica>> Replica::start(SiteId self, const Layout& layout, Store& store,
                                                Entropy& entropy) {
  return admit(self, store.membership(), layout).map([&](const Membership& membership) {
    return std::unique_ptr<Replica>(new Replica(self, layout, membership, store, entropy));
  });
}

Replica::Replica(SiteId self, const Layout& layout, Membership membership, Store& store, Entropy& entropy)
    : store_(store),
      context_(self, layout, store, entropy),
      roster_(context_, store.membership().incarnations),
      acceptor_(context_),
      recovery_(context_, roster_),
      membership_(std::move(membership)),
      remembered_(store.membership()),
      standing_{.layout = layout, .lives = roster_.lives()} {
  restart_recovery();
}

Result<> Replica::set_layout(const Layout& layout) {
  Result<Membership> membership = admit(context_.self, membership_, layout);
  if (!membership) return fail(membership.error());
  if (layout.fingerprint() == context_.layout.fingerprint()) return {};
  if (status().ready()) note_as_whole();
  membership_ = std::move(*membership);
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (!std::ranges::equal(layout.homes(shard), context_.layout.homes(shard)))
      context_.caught_up.reset(shard);
  }
  context_.layout = layout;
  context_.record.moved.reset();
  acceptor_.abandon_rounds();
  roster_.greet_afresh();
  restart_recovery();
  return {};
}

Result<> Replica::write_off(std::span<const SiteId> sites, std::optional<WallTime> loss_accepted) {
  for (const SiteId site : sites) {
    if (site == context_.self) return fail("site {} is running", raw(site));
    if (!context_.layout.has(site)) return fail("its city file has no site {}", raw(site));
  }
  for (const SiteId site : sites) recovery_.write_off(site, loss_accepted);
  return {};
}

void Replica::restart_recovery() {
  std::optional<Layout> previous = membership_.previous_layout();
  context_.changing_from = previous ? std::optional(previous->fingerprint()) : std::nullopt;
  recovery_.restart(std::move(previous));
  next_membership_check_ = kLongAgo;
  publish();
}

// Another process has run as this site. Whatever was acknowledged in its time may be missing from this disk.
void Replica::step_down(Incarnation successor) {
  if (context_.caught_up.any()) ++context_.counters.superseded;
  stepped_down_ = std::max(context_.now, std::min(stepped_down_, context_.now) + kStepDownInterval);
  begin_life(successor, stepped_down_);
}

// A witness that is no home of a shard, or that comes late, tells each disk that was put back by itself.
// Until then those count each other as sound, and may have caught up on that. Any other shard was regained
// from a majority, and must stay sound, or it would count as lost beside later losses.
void Replica::start_over_if_others_may_not_know(const ShardSet& counted) {
  const bool others_may_be_counting = context_.layout.sites().size() > kHomesMax && !context_.ready();
  if (!others_may_be_counting && counted.none()) return;
  context_.give_up(counted);
  begin_life(context_.incarnation, context_.now + kPutBackSilence);
}

void Replica::begin_life(Incarnation after, Instant silent_until) {
  context_.renew(after);
  roster_.greet_afresh(silent_until);
  restart_recovery();
}

void Replica::receive(SiteId from, ByteView bytes, Instant now) {
  context_.now = now;
  if (std::optional<Message> message = decode(bytes)) {
    handle(from, std::move(*message));
  } else {
    ++context_.counters.messages_malformed;
  }
}

void Replica::handle(SiteId from, Message message) {
  Body& body = message.body;
  if (const auto* hello = std::get_if<Hello>(&body)) {
    if (roster_.on_hello(from, message, *hello)) recovery_.plan_again();
    if (hello->changing_from && message.layout == context_.layout.fingerprint())
      join_change(*hello->changing_from);
  } else if (roster_.too_old().contains(from)) {
    ++context_.counters.messages_malformed;
  } else if (message.layout != context_.layout.fingerprint()) {
    ++context_.counters.messages_foreign;
  } else if (auto* write = std::get_if<Write>(&body)) {
    on_write(from, std::move(*write));
  } else if (auto* ballot = std::get_if<Vote>(&body)) {
    acceptor_.on_vote(from, message.incarnation, std::move(*ballot));
  } else if (auto* reply = std::get_if<ListReply>(&body)) {
    for (const SiteIncarnation& life : reply->lives) roster_.learn(life);
    recovery_.on_reply(from, message.incarnation, std::move(*reply));
  } else if (roster_.incarnation_of(from) == message.incarnation) {
    // Rows are listed only for a peer whose incarnation we know, so that every later vote of ours names that
    // incarnation.
    on_list_request(from, std::get<ListRequest>(body));
  }
}

// A new or emptied disk must refuse the next change for as long as the others do.
void Replica::join_change(uint64_t from) {
  if (membership_.changing() || has_finished_a_change_ || context_.record.whole_since != Incarnation{})
    return;
  membership_.joined_from = from;
  context_.record_news = true;
}

// A home that is still catching up stores the write too, and only keeps its vote back.
void Replica::on_write(SiteId from, Write write) {
  if (context_.disk_behind()) {
    ++context_.counters.writes_shed;
    return;
  }
  saved_since_record_ = true;
  ShardSet shards;
  for (const Row& row : write.rows) shards.set(row.key.shard());
  context_.submit({.kind = StoreJob::Kind::kSave, .rows = std::move(write.rows)},
                  [this, from, id = write.id, shards,
                   layout = context_.layout.fingerprint()](const StoreOutcome& outcome) {
                    if (outcome.ok && layout == context_.layout.fingerprint())
                      vote(from, id, shards & context_.caught_up);
                  });
}

void Replica::vote(SiteId to, WriteId id, ShardSet shards) {
  if (shards.none()) return;
  Vote ballot{id, shards};
  const size_t others = context_.layout.sites().size() - 1;
  for (size_t shard = 0; shard < kShards && ballot.lives.size() < others; ++shard) {
    if (!shards[shard]) continue;
    for (const SiteId home : context_.layout.homes(shard)) {
      if (std::ranges::count(ballot.lives, home, &SiteIncarnation::site) > 0 ||
          ballot.lives.size() == kLivesMax)
        continue;
      if (const auto incarnation = roster_.incarnation_of(home)) ballot.lives.push_back({home, *incarnation});
    }
  }
  context_.send(to, std::move(ballot));
}

void Replica::on_list_request(SiteId from, const ListRequest& request) {
  if (context_.disk_behind()) return;
  note_lives();
  const Shard shard = request.range.first.shard();
  if (!context_.caught_up[shard] && roster_.said_behind(from, shard)) context_.note_counted(shard);
  ListReply reply{request.id, request.level, context_.caught_up[shard], recovery_.former_home(shard)};
  reply.moving = !membership_.previous.empty();
  if (request.level == Level::kDay) {
    reply.lives = lives_of(context_.layout.homes(shard), membership_.incarnations);
    reply.testimony = recovery_.testimony(shard);
  }
  context_.submit(
      {.kind = StoreJob::Kind::kList, .listing = {request.range, request.level, page_limit(request.level)}},
      [this, from, reply, layout = context_.layout.fingerprint()](StoreOutcome& outcome) mutable {
        if (!outcome.ok || layout != context_.layout.fingerprint()) return;
        reply.forgetful = !roster_.on_disk(from);
        reply.page = std::move(outcome.page);
        trim_to_fit(reply.page);
        context_.send(from, std::move(reply));
      });
}

// The file may be one that could not be read when this replica started.
void Replica::take_new_file() {
  remembered_ = store_.membership();
  if (const Result<Membership> known = admit(context_.self, remembered_, context_.layout); !known) {
    context_.record.held = context_.record_on_disk.held = {};
  } else if (membership_.previous.empty()) {
    membership_.previous = known->previous;
    membership_.previous_homes = known->previous_homes;
    if (known->joined_from) membership_.joined_from = known->joined_from;
  }
  for (const SiteIncarnation& life : remembered_.incarnations) roster_.learn(life);
  remembering_ = 0;
  roster_.note_on_disk({});
  roster_.greet_afresh();
  restart_recovery();
}

void Replica::tick(Instant now) {
  context_.now = now;
  if (context_.renew_if_file_lost()) take_new_file();
  if (const std::optional<Incarnation> successor = roster_.successor()) step_down(*successor);
  if (const std::optional<ShardSet> counted = context_.take_put_back())
    start_over_if_others_may_not_know(*counted);
  if (!context_.record.unwitnessed.empty()) context_.settle_starts(roster_.reached_all_fellow_homes());
  note_lives();
  int outcomes = 0;
  while (outcomes < kOutcomesPerTickMax && context_.collect()) ++outcomes;
  outcomes_left_ = outcomes == kOutcomesPerTickMax;
  acceptor_.tick();
  for (; !context_.loopback.empty(); context_.loopback.pop_front())
    handle(context_.self, std::move(context_.loopback.front()));
  recovery_.tick();
  roster_.tick();
  if (now >= next_membership_check_) {
    keep_membership();
    replace_file_if_safe();
  }
  if (context_.record_news && remembering_ == 0) remember();
  publish();
}

Instant Replica::next_wakeup() const {
  if (outcomes_left_) return context_.now;
  return std::min({context_.store_wake(), acceptor_.next_wakeup(), recovery_.next_wakeup(),
                   roster_.next_wakeup(), next_membership_check_});
}

// A disk that was emptied has forgotten the change.
bool Replica::in_a_change() const { return !membership_.previous.empty() || recovery_.heard_of_change(); }

void Replica::keep_membership() {
  next_membership_check_ = context_.now + kMembershipCheckInterval;
  const auto changing = [&] { return in_a_change() || membership_.changing(); };
  if (changing() && context_.ready() && roster_.all_ready()) {
    membership_.finish_change();
    recovery_.forget_previous_layout();
    context_.changing_from.reset();
    has_finished_a_change_ = true;
  }
  if (changing()) {
    roster_.watch_all();
  } else if (context_.ready()) {
    roster_.watch_only_fellow_homes();
  }
  if (!in_a_change() && context_.ready()) {
    forget_former_homes();
    note_as_whole();
  }
  const bool counts_due = saved_since_record_ && context_.now - record_written_ >= kRecordInterval;
  if (remembering_ == 0 && (counts_due || membership_ != remembered_)) remember();
}

void Replica::note_as_whole() {
  DiskRecord& record = context_.record;
  context_.record_news |= std::exchange(record.whole_since, record.held_since) != record.held_since;
}

// A site that gets a shard again starts as a newcomer.
void Replica::forget_former_homes() {
  DiskRecord& record = context_.record;
  const auto keep = [&](ShardSet& shards, SiteId site) {
    const ShardSet kept = shards & context_.layout.shards_of(site);
    context_.record_news |= std::exchange(shards, kept) != kept;
  };
  keep(record.held, context_.self);
  for (auto& [site, sightings] : record.seen) {
    keep(sightings.newest.shards, site);
    keep(sightings.earlier.shards, site);
  }
  std::erase_if(record.seen, [](const auto& site) { return site.second.shards().none(); });
}

// A faulty release can find every home's file damaged at once. So each home first says so for a while, and
// then goes by what the others have said since.
void Replica::replace_file_if_safe() {
  if (!store_.damaged()) {
    damaged_since_ = kNever;
    return;
  }
  damaged_since_ = std::min(damaged_since_, context_.now);
  if (context_.now - damaged_since_ >= kDamageNotice && recovery_.others_hold_everything())
    store_.replace_damaged_file();
}

// Queries must name an incarnation before it is helped.
void Replica::note_lives() {
  if (!roster_.take_news()) return;
  membership_.incarnations = roster_.lives();
  remember();
  publish();
  const std::scoped_lock lock(standing_mutex_);
  standing_.lives = membership_.incarnations;
}

void Replica::remember() {
  membership_.record = context_.record;
  context_.record_news = saved_since_record_ = false;
  record_written_ = context_.now;
  ++remembering_;
  std::vector<Row> rows;
  rows.reserve(context_.start_rows.size());
  for (const auto& [key, row] : context_.start_rows) rows.push_back(row);
  context_.submit({.kind = StoreJob::Kind::kRemember, .rows = rows, .membership = membership_},
                  [this, rows, written = membership_](const StoreOutcome& outcome) {
                    --remembering_;
                    context_.record_failed = !outcome.ok;
                    // A start that came after its home's next stamp would seem to have lacked that.
                    for (const Row& row : rows) {
                      if (outcome.ok || context_.record_on_disk.held[row.key.shard()])
                        context_.start_rows.erase(row.key);
                    }
                    if (!outcome.ok) return;
                    remembered_ = written;
                    context_.record_on_disk = written.record;
                    roster_.note_on_disk(written.incarnations);
                    recovery_.plan_again();
                  });
}

// This thread alone writes the standing, so it may read it without the lock.
void Replica::publish() {
  const bool same_layout = standing_.layout.fingerprint() == context_.layout.fingerprint();
  if (same_layout && standing_.generation == context_.generation() &&
      standing_.caught_up == context_.caught_up)
    return;
  const std::scoped_lock lock(standing_mutex_);
  if (!same_layout) standing_.layout = context_.layout;
  standing_.generation = context_.generation();
  standing_.caught_up = context_.caught_up;
}

// The lives of the shard's homes, or why this home's word cannot be taken.
Result<std::vector<SiteIncarnation>> Replica::vouch(const Question& question) const {
  const std::scoped_lock lock(standing_mutex_);
  if (question.layout != standing_.layout.fingerprint())
    return fail("its city file lists other sites than this one, or other failure domains");
  if (store_.generation() != standing_.generation || store_.damaged())
    return fail("its file is damaged, or has changed behind its back");
  if (!standing_.caught_up[question.shard]) return fail("still catching up");
  return lives_of(standing_.layout.homes(question.shard), standing_.lives);
}

Result<Answer> Replica::answer(const Question& question) const {
  const Result<std::vector<SiteIncarnation>> before = vouch(question);
  if (!before) return fail(before.error());
  Result<Answer> answer = question.want == Question::Want::kWrite
                              ? store_.save(question.rows).map([] { return Answer{}; })
                              : answer_from(store_, question);
  Result<std::vector<SiteIncarnation>> after = vouch(question);
  if (!after) return fail(after.error());
  if (names_a_later_life(*after, *std::ranges::find(*before, context_.self, &SiteIncarnation::site)))
    return fail("it had to catch up again meanwhile");
  if (answer) answer->lives = std::move(*after);
  return answer;
}

LedgerStatus Replica::status() const {
  const std::vector<SiteId>& peers = roster_.fellow_homes();
  Recovery::Missing missing = recovery_.missing();
  return {.shards = context_.layout.shards_of(context_.self).count(),
          .shards_caught_up = context_.caught_up.count(),
          .peers = peers.size(),
          .peers_reachable = static_cast<size_t>(
              std::ranges::count_if(peers, [&](SiteId site) { return roster_.reachable(site); })),
          .entries_waiting = acceptor_.entries_waiting(),
          .moving = membership_.changing(),
          .lost_in_change = in_a_change() && context_.record.held_since != context_.record.whole_since &&
                            !roster_.all_ready(),
          .missing = std::move(missing.sites),
          .past_cover = missing.past_cover,
          .shards_without_majority = roster_.shards_without_majority(),
          .too_old = {roster_.too_old().begin(), roster_.too_old().end()},
          .counters = context_.counters};
}

}  // namespace sidelink::ledger
