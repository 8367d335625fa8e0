#include "ledger/replica/replica.h"

#include <algorithm>

namespace sidelink::ledger {
namespace {

constexpr int kOutcomesPerTickMax = 256;
constexpr size_t kRepliesPerTickMax = 32;
constexpr Duration kReviewInterval = 500ms;
constexpr Duration kNewsGathering = 20ms;
// Twins supersede each other for as long as both run. This spaces their turns.
constexpr Duration kStepDownInterval = 500ms;
constexpr Duration kPutBackSilence = 2s;  // in which every witness has greeted every home
constexpr Duration kRecordInterval = 5s;  // for the other disks' counts of commits, while entries come
constexpr Duration kDamageNotice = 3s;    // longer than a hello counts for

Result<> admit(SiteId self, const Membership& known, const Plan& plan) {
  if (!plan.has(self)) return fail("site {} is not in the city; to retire it, stop its relay", raw(self));
  if (known.record.site.value_or(self) != self)
    return fail(
        "this is site {0}, but its data folder was written or restored for site {1}; give it its own folder, "
        "or empty this one and restore with --site {0}",
        raw(self), raw(*known.record.site));
  return check_domains(plan.city());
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

Result<std::unique_ptr<Replica>> Replica::start(SiteId self, const Plan& plan, Store& store,
                                                Entropy& entropy) {
  return admit(self, store.membership(), plan).map([&] {
    return std::unique_ptr<Replica>(new Replica(self, plan, store, entropy));
  });
}

Replica::Replica(SiteId self, const Plan& plan, Store& store, Entropy& entropy)
    : store_(store),
      context_(self, plan, store, entropy),
      roster_(context_, store.membership().incarnations),
      acceptor_(context_),
      recovery_(context_, roster_),
      mover_(context_, roster_, recovery_),
      carrier_(context_, roster_),
      standing_{.layout = context_.layout, .lives = roster_.lives()} {
  restart_recovery();
}

Result<> Replica::set_plan(const Plan& plan) {
  if (Result<> admitted = admit(context_.self, {}, plan); !admitted) return admitted;
  const bool moves_homes = plan.fingerprint() != context_.plan.fingerprint();
  const Plan before = std::exchange(context_.plan, plan);
  if (moves_homes && !context_.founded()) {
    context_.guess_layout();
    acceptor_.abandon_rounds();
    roster_.greet_afresh();
    restart_recovery();
  }
  roster_.follow_layout();
  recovery_.follow_plan(before);
  mover_.follow_plan();
  publish();
  return {};
}

Result<> Replica::write_off(std::span<const SiteId> sites, std::optional<WallTime> loss_accepted) {
  for (const SiteId site : sites) {
    if (site == context_.self) return fail("site {} is running", raw(site));
    if (site != kNonePutBack && context_.plan.city().find_relay(site) == nullptr && !roster_.met(site) &&
        context_.layout.shards_of(site).none())
      return fail("its city file has no site {}", raw(site));
  }
  if (sites.empty()) recovery_.take_back_write_offs();
  for (const SiteId site : sites)
    site == kNonePutBack ? recovery_.trust_disks() : recovery_.write_off(site, loss_accepted);
  publish();
  return {};
}

void Replica::restart_recovery() {
  recovery_.restart();
  mover_.restart(~ShardSet());
  carrier_.restart(~ShardSet());
  next_review_ = kLongAgo;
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
  const bool others_may_be_counting = context_.plan.sites().size() > kHomesMax && !context_.ready();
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
    on_hello(from, message, *hello);
  } else if (message.layout != context_.layout.fingerprint()) {
    ++context_.counters.messages_foreign;
  } else if (auto* write = std::get_if<Write>(&body)) {
    on_write({from, message.incarnation}, *write, std::move(message.epochs));
  } else if (const auto* unread = std::get_if<Unread>(&body)) {
    acceptor_.on_unread(from, unread->id);
  } else if (auto* ballot = std::get_if<Vote>(&body)) {
    acceptor_.on_vote(from, message.incarnation, std::move(*ballot));
  } else if (auto* reply = std::get_if<ListReply>(&body)) {
    for (const SiteIncarnation& life : reply->lives) roster_.learn(life);
    if (!recovery_.on_reply(from, message.incarnation, *reply))
      carrier_.on_reply(from, message.incarnation, *reply);
  } else if (const auto* news = std::get_if<News>(&body)) {
    on_news(*news);
  } else if (const auto* order = std::get_if<Order>(&body)) {
    if (!in_our_epoch(from, message, order->shard)) return;
    if (order->promise.ballot != 0 && context_.at_home[order->shard]) mover_.give_way(order->shard);
    carrier_.on_order(from, *order);
  } else if (const auto* report = std::get_if<Report>(&body)) {
    for (const SiteIncarnation& life : report->lives) roster_.learn(life);
    roster_.learn({from, message.incarnation});
    if (!in_our_epoch(from, message, report->order.shard)) return;
    if (report->order.step == Order::Step::kTakeIn) carrier_.on_taken_in(from, report->order.shard);
    mover_.on_report({from, message.incarnation}, report->order);
  } else if (const auto& request = std::get<ListRequest>(body);
             roster_.incarnation_of(from) == message.incarnation) {
    // Rows are listed only for a peer whose incarnation we know, so that every later vote of ours names that
    // incarnation.
    if (in_our_epoch(from, message, request.range.first.shard())) on_list_request(from, request);
  }
}

// A relay that knows of no ledger joins the first that it hears of. A disk that returns to find that the city
// has begun again without it joins too.
void Replica::on_hello(SiteId from, const Message& message, const Hello& hello) {
  const bool guessed_right = message.layout == context_.layout.fingerprint();
  const bool founded = hello.ledger && hello.ledger->founded;
  if (!context_.plan.has(from) && !guessed_right && !founded) return;
  const auto join = [&] {
    context_.join(message.layout);
    if (guessed_right) return;
    acceptor_.abandon_rounds();
    roster_.forget_positions();
    roster_.greet_afresh();
    roster_.watch(from);
    restart_recovery();
  };
  if (founded && !context_.founded()) join();
  if (roster_.on_hello(from, message, hello)) recovery_.plan_again();
  if (founded && context_.caught_up.none() && roster_.prevails(message.layout)) join();
  if (revived_elsewhere_.any() || (hello.ledger && hello.ledger->revived))
    revived_elsewhere_ = roster_.revived_elsewhere();
}

// No earlier life of a founder counts from now on, since the founder will not learn what that one stores.
void Replica::on_news(const News& news) {
  const ShardSet shards = context_.adopt(news.epochs);
  if (shards.none()) return;
  for (const auto& [shard, epoch] : news.epochs) {
    for (const SiteIncarnation& life : epoch.founders) roster_.learn(life);
  }
  roster_.follow_layout();
  acceptor_.send_again(shards);
  std::erase_if(turned_away_, [&](const auto& writer) {
    const auto [shard, site] = writer;
    if (shards[shard]) context_.send(site, News{{{shard, context_.layout.epoch(shard)}}});
    return shards[shard];
  });
  recovery_.restart(shards);
  mover_.restart(shards);
  carrier_.restart(shards);
  if ((context_.revived & shards).any()) {
    next_review_ = std::min(next_review_, context_.now + kNewsGathering);
    roster_.greet_watched_soon();
  }
  note_lives();
  // A founder votes once its disk has the epoch, so that must go ahead of the first write.
  if (context_.record_news && (shards & context_.at_home).any()) remember();
  publish();
}

bool Replica::in_our_epoch(SiteId from, const Message& message, Shard shard) {
  const EpochNumber theirs = number_in(message.epochs, shard);
  const EpochNumber ours = context_.layout.epoch(shard).number;
  if (theirs < ours && from != context_.self) roster_.tell(from, ShardSet().set(shard));
  return theirs == ours && ours != kUnknownEpoch;
}

ShardSet Replica::voting() const { return context_.serving() | context_.unsealed(recovery_.voting_early()); }

// A home that is still catching up stores the write too, and only keeps its vote back.
void Replica::on_write(SiteIncarnation sender, const Write& packed, EpochNumbers epochs) {
  const SiteId from = sender.site;
  std::optional<UnpackedWrite> write =
      unpackers_[from].unpack(packed.packed, sender.incarnation, context_.now);
  if (!write) return void(++context_.counters.messages_malformed);
  context_.note_cut(write->cut);
  if (!write->whole) context_.send(from, Unread{packed.id});
  if (context_.disk_behind()) {
    ++context_.counters.writes_shed;
    return;
  }
  saved_since_record_ = true;
  ShardSet shards;
  for (const Row& row : write->rows) shards[row.key.shard()] = write->whole;
  auto when_saved = [this, from, id = packed.id, shards, epochs = std::move(epochs),
                     layout = context_.layout.fingerprint()](const StoreOutcome& outcome) {
    if (!outcome.ok || layout != context_.layout.fingerprint()) return;
    ShardSet ahead;
    ShardSet behind;
    for (size_t shard = 0; shard < kShards && !(epochs.empty() && context_.numbers.empty()); ++shard) {
      if (!shards[shard]) continue;
      ahead[shard] = number_in(epochs, shard) > context_.layout.epoch(shard).number;
      behind[shard] = number_in(epochs, shard) < context_.layout.epoch(shard).number;
    }
    const ShardSet taken = shards & ~ahead & ~behind & voting();
    taken.any() && taken == shards ? gather_vote(from, id, shards) : send_vote(from, {{id}, taken});
    if (from == context_.self) return;
    roster_.tell(from, behind);
    for (const auto& [shard, promise] : context_.record.promises) {
      if (shards[shard]) turned_away_.emplace(shard, from);
    }
  };
  const Cut after = write->cut == context_.cut() ? write->cut : Cut{};
  context_.submit({.kind = StoreJob::Kind::kSave, .rows = std::move(write->rows), .after = after},
                  std::move(when_saved));
}

// A vote's lives take as much room as a dozen entries, so the writes of one sync share them.
void Replica::gather_vote(SiteId to, WriteId id, const ShardSet& shards) {
  Vote& vote = votes_[to];
  vote.ids.push_back(id);
  vote.shards |= shards;
  const size_t sites =
      std::max(context_.layout.sites().size(), context_.plan.sites().size() + context_.plan.retired().size());
  if (vote.ids.size() + sites > kLivesMax / 2) send_vote(to, std::exchange(vote, {}));
}

void Replica::send_vote(SiteId to, Vote vote) {
  if (vote.shards.none()) return;
  const size_t lives_max = kLivesMax + 1 - vote.ids.size();
  const size_t others = context_.numbers.empty() ? context_.layout.sites().size() - 1 : lives_max;
  for (size_t shard = 0; shard < kShards && vote.lives.size() < others; ++shard) {
    if (!vote.shards[shard]) continue;
    for (const SiteId home : context_.layout.homes(shard)) {
      if (std::ranges::count(vote.lives, home, &SiteIncarnation::site) > 0 || vote.lives.size() == lives_max)
        continue;
      if (const auto incarnation = roster_.incarnation_of(home)) vote.lives.push_back({home, *incarnation});
    }
  }
  context_.send(to, std::move(vote));
}

void Replica::collect_outcomes() {
  const size_t replies_end = context_.outbox.size() + kRepliesPerTickMax;
  outcomes_left_ = true;
  for (int outcomes = 0;
       outcomes_left_ && outcomes < kOutcomesPerTickMax && context_.outbox.size() < replies_end; ++outcomes)
    outcomes_left_ = context_.collect();
  for (auto& [to, vote] : std::exchange(votes_, {})) send_vote(to, std::move(vote));
}

void Replica::on_list_request(SiteId from, const ListRequest& request) {
  if (context_.disk_behind()) return;
  note_lives();
  const Shard shard = request.range.first.shard();
  if (!context_.caught_up[shard] && roster_.said_behind(from, shard)) context_.note_counted(shard);
  ListReply reply{request.id, request.level, context_.caught_up[shard]};
  if (request.level == Level::kDay) {
    reply.lives = roster_.lives_of_homes(shard);
    reply.testimony = recovery_.testimony(shard);
    if (const auto& promises = context_.record_on_disk.promises; promises.contains(shard))
      reply.promise = promises.at(shard);
  }
  context_.submit({.kind = StoreJob::Kind::kList, .listing = listing_for(request)},
                  [this, from, request, reply, came = context_.now,
                   layout = context_.layout.fingerprint()](StoreOutcome& outcome) mutable {
                    if (!outcome.ok || layout != context_.layout.fingerprint()) return;
                    reply.forgetful = !roster_.on_disk(from);
                    reply.held = context_.now - came;
                    for (ListReply& piece : cut_into_pieces(request, reply, std::move(outcome.page)))
                      context_.send(from, std::move(piece));
                  });
}

// The file may be one that could not be read when this replica started.
void Replica::take_new_file() {
  const Membership found = store_.membership();
  if (!admit(context_.self, found, context_.plan)) context_.record.held = context_.record_on_disk.held = {};
  for (const SiteIncarnation& life : found.incarnations) roster_.learn(life);
  if (standing_.layout.fingerprint() != context_.layout.fingerprint()) acceptor_.abandon_rounds();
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
  publish();  // queries must obey a seal before the disk has it
  collect_outcomes();
  if (const Cut asked = cut_asked_.exchange({}); asked != Cut{}) {
    context_.note_cut(asked);
    context_.cut_asked = now;
  }
  acceptor_.tick();
  for (; !context_.loopback.empty(); context_.loopback.pop_front())
    handle(context_.self, std::move(context_.loopback.front()));
  recovery_.tick();
  if (now >= next_review_) review();
  mover_.tick();
  carrier_.tick();
  roster_.tick();
  note_lives();
  if (context_.record_news && remembering_ == 0) remember();
  publish();
}

Instant Replica::next_wakeup() const {
  if (outcomes_left_ || !context_.loopback.empty()) return context_.now;
  return std::min({context_.store_wake(), acceptor_.next_wakeup(), recovery_.next_wakeup(),
                   mover_.next_wakeup(), carrier_.next_wakeup(), roster_.next_wakeup(), next_review_});
}

// A relay whose fellows or whose cars' homes are silent may have missed their moves, so it asks around.
void Replica::review() {
  next_review_ = context_.now + kReviewInterval;
  mover_.review();
  carrier_.review();
  replace_file_if_safe();
  mender_.review(store_.lacking_files());
  for (auto& [site, unpacker] : unpackers_) unpacker.forget_old(context_.now);
  roster_.note_silences();
  recovery_.pace().note_missed(roster_.left_out());
  roster_.watch_those_without_shards();
  revived_elsewhere_ = roster_.revived_elsewhere();
  context_.copied &= !context_.ready();
  const bool unheard = entries_expired_ != context_.counters.entries_expired;
  entries_expired_ = context_.counters.entries_expired;
  if (unheard || context_.unknown.any() || roster_.shards_without_majority() > 0 ||
      std::ranges::none_of(roster_.fellow_homes(), [&](SiteId site) { return roster_.reachable(site); }))
    roster_.watch_another();
  const bool counts_due = saved_since_record_ && context_.now - record_written_ >= kRecordInterval;
  if (remembering_ == 0 && (counts_due || remember_failed_)) remember();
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
  remember();
  publish();
  const std::scoped_lock lock(standing_mutex_);
  standing_.lives = roster_.lives();
}

void Replica::remember() {
  Membership membership = context_.membership();
  membership.incarnations = roster_.lives();
  context_.record_news = saved_since_record_ = false;
  record_written_ = context_.now;
  ++remembering_;
  std::vector<Row> rows;
  rows.reserve(context_.start_rows.size());
  for (const auto& [key, row] : context_.start_rows) rows.push_back(row);
  StoreJob job{.kind = StoreJob::Kind::kRemember, .rows = rows, .membership = membership};
  context_.submit(std::move(job), [this, rows, written = std::move(membership)](const StoreOutcome& outcome) {
    --remembering_;
    context_.record_failed = remember_failed_ = !outcome.ok;
    if (!outcome.ok) return;
    for (const Row& row : rows) context_.start_rows.erase(row.key);
    context_.note_on_disk(written);
    roster_.note_on_disk(written.incarnations);
    recovery_.on_record_written();
  });
}

// This thread alone writes the standing, so it may read it without the lock.
void Replica::publish() {
  const auto now =
      std::tuple(context_.layout_changes, context_.founded(), context_.generation(), context_.caught_up,
                 context_.serving() & ~revived_elsewhere_, context_.held_back, recovery_.pace().lagging());
  auto published = std::tie(standing_.layout_changes, standing_.founded, standing_.generation,
                            standing_.caught_up, standing_.serving, standing_.held_back, standing_.lagging);
  if (published == now) return;
  const std::scoped_lock lock(standing_mutex_);
  if (standing_.layout_changes != context_.layout_changes) standing_.layout = context_.layout;
  published = now;
}

// An answer with only the lives of the shard's homes, or a referral, or why this home's word cannot be taken.
Result<Answer> Replica::vouch(const Question& question) const {
  const std::scoped_lock lock(standing_mutex_);
  const Epoch& epoch = standing_.layout.epoch(question.shard);
  if (question.layout != epoch.ledger || question.epoch != epoch.number || !epoch.has(context_.self)) {
    if (!standing_.founded || epoch.number == kUnknownEpoch)
      return fail("it has yet to learn the shard's homes");
    return Answer{.referral = epoch};
  }
  if (store_.generation() != standing_.generation || store_.damaged())
    return fail("its file is damaged, or has changed behind its back");
  if (!standing_.caught_up[question.shard]) {
    const SiteIncarnation founder{context_.self, epoch.founder(context_.self)};
    return fail("{}", std::ranges::binary_search(standing_.lives, founder) ? kMoving : "still catching up");
  }
  if (standing_.held_back[question.shard])
    return fail("it has yet to hear whether the new sites have the shard already");
  if (!standing_.serving[question.shard]) return fail("{}", kMoving);
  // Its answer would be true, but every car's day would differ from the other homes'.
  if (standing_.lagging[question.shard] && question.live_apart && !question.last_resort)
    return fail("{}", kPassedOver);
  return Answer{.lives = lives_of(epoch.homes, standing_.lives)};
}

Result<Answer> Replica::answer(const Question& question) const {
  if (question.cut != Cut{}) cut_asked_ = question.cut;
  if (question.is_for_any_site())
    return store_.timely().and_then([&] { return answer_from(store_, question); });
  Result<Answer> before = vouch(question);
  if (!before || before->referral) return before;
  Result<Answer> answer = answer_or_save(store_, question);
  Result<Answer> after = vouch(question);
  if (!after || after->referral) return after;
  if (names_a_later_life(after->lives,
                         *std::ranges::find(before->lives, context_.self, &SiteIncarnation::site)))
    return fail("it had to catch up again meanwhile");
  if (answer) answer->lives = std::move(after->lives);
  return answer;
}

LedgerStatus Replica::status() const {
  const std::vector<SiteId>& peers = roster_.fellow_homes();
  std::vector<SiteId> heard = peers;
  std::erase_if(heard, [&](SiteId site) { return !roster_.reachable(site); });
  Recovery::Missing missing = recovery_.missing();
  const ShardSet undecided = roster_.may_count_on_an_earlier_life();
  return {.shards = (context_.at_home | context_.unknown | undecided).count(),
          .shards_caught_up = (context_.caught_up & ~undecided & ~context_.held_back).count(),
          .shards_voting_early = recovery_.voting_early().count(),
          .peers = peers.size(),
          .peers_reachable = heard.size(),
          .peers_heard = std::move(heard),
          .entries_waiting = acceptor_.entries_waiting(),
          .founded = context_.founded(),
          .moving = mover_.unsettled() || (context_.revived | revived_elsewhere_).any() ||
                    (context_.plan.shards_of(context_.self) & ~context_.at_home).any(),
          .missing = std::move(missing.sites),
          .past_cover = missing.past_cover,
          .shards_without_majority = roster_.shards_without_majority(),
          .shards_stranded = recovery_.stranded().count(),
          .counters = context_.counters};
}

}  // namespace sidelink::ledger
