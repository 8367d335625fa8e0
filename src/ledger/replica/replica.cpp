#include "ledger/replica/replica.h"

#include <algorithm>

namespace sidelink::ledger {
namespace {

constexpr int kOutcomesPerTickMax = 16;
constexpr Duration kMembershipCheckInterval = 500ms;

Result<Membership> admit(SiteId self, const Membership& known, const Layout& layout) {
  if (!layout.has(self)) return fail("site {} is not in the city; to retire it, stop its relay", raw(self));
  return change_membership(known, layout);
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
      roster_(context_),
      acceptor_(context_),
      recovery_(context_, roster_),
      membership_(std::move(membership)),
      remembered_(store.membership()) {
  restart_recovery();
}

Result<> Replica::set_layout(const Layout& layout) {
  Result<Membership> membership = admit(context_.self, membership_, layout);
  if (!membership) return fail(membership.error());
  if (layout.sites() == context_.layout.sites()) return {};
  membership_ = std::move(*membership);
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (!std::ranges::equal(layout.homes(shard), context_.layout.homes(shard)))
      context_.caught_up.reset(shard);
  }
  context_.layout = layout;
  acceptor_.abandon_rounds();
  roster_.greet_all();
  restart_recovery();
  return {};
}

void Replica::restart_recovery() {
  recovery_.restart(membership_.previous.empty() ? std::nullopt
                                                 : std::optional(Layout(membership_.previous)));
  next_membership_check_ = kLongAgo;
  publish();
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
    if (roster_.on_hello(from, message, *hello)) recovery_.on_peer_reachable();
  } else if (message.layout != context_.layout.fingerprint()) {
    ++context_.counters.messages_foreign;
  } else if (auto* write = std::get_if<Write>(&body)) {
    on_write(from, std::move(*write));
  } else if (auto* ballot = std::get_if<Vote>(&body)) {
    acceptor_.on_vote(from, message.incarnation, std::move(*ballot));
  } else if (auto* reply = std::get_if<ListReply>(&body)) {
    recovery_.on_reply(from, message.incarnation, std::move(*reply));
  } else if (roster_.incarnation_of(from) == message.incarnation) {
    // Only a known incarnation is helped, so that every later vote from here names it.
    on_list_request(from, std::get<ListRequest>(body));
  }
}

// A home that is still catching up stores the write too, and only keeps its vote back.
void Replica::on_write(SiteId from, Write write) {
  if (context_.disk_behind()) {
    ++context_.counters.writes_shed;
    return;
  }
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
  for (size_t shard = 0; shard < kShards && ballot.witnesses.size() < others; ++shard) {
    if (!shards[shard]) continue;
    for (const SiteId home : context_.layout.homes(shard)) {
      if (std::ranges::count(ballot.witnesses, home, &Witness::site) > 0 ||
          ballot.witnesses.size() == kWitnessesMax)
        continue;
      if (const auto incarnation = roster_.incarnation_of(home))
        ballot.witnesses.push_back({home, *incarnation});
    }
  }
  context_.send(to, std::move(ballot));
}

void Replica::on_list_request(SiteId from, const ListRequest& request) {
  if (context_.disk_behind()) return;
  const Shard shard = request.range.first.shard();
  ListReply reply{request.id, request.level, context_.caught_up[shard], recovery_.former_home(shard)};
  context_.submit(
      {.kind = StoreJob::Kind::kList, .listing = {request.range, request.level, page_limit(request.level)}},
      [this, from, reply, layout = context_.layout.fingerprint()](StoreOutcome& outcome) mutable {
        if (!outcome.ok || layout != context_.layout.fingerprint()) return;
        reply.page = std::move(outcome.page);
        trim_to_fit(reply.page);
        context_.send(from, std::move(reply));
      });
}

void Replica::tick(Instant now) {
  context_.now = now;
  if (context_.renew_if_file_lost()) {
    remembered_ = {};
    roster_.greet_all();
    restart_recovery();
  }
  int outcomes = 0;
  while (outcomes < kOutcomesPerTickMax && context_.collect()) ++outcomes;
  outcomes_left_ = outcomes == kOutcomesPerTickMax;
  acceptor_.tick();
  for (; !context_.loopback.empty(); context_.loopback.pop_front())
    handle(context_.self, std::move(context_.loopback.front()));
  recovery_.tick();
  roster_.tick();
  if (now >= next_membership_check_) keep_membership();
  publish();
}

Instant Replica::next_wake() const {
  if (outcomes_left_) return context_.now;
  return std::min({context_.store_wake(), acceptor_.next_wake(), recovery_.next_wake(), roster_.next_wake(),
                   next_membership_check_});
}

void Replica::keep_membership() {
  next_membership_check_ = context_.now + kMembershipCheckInterval;
  if (!membership_.previous.empty() && context_.ready() && roster_.all_ready()) {
    membership_.previous.clear();
    recovery_.forget_previous_layout();
  }
  if (membership_ == remembered_) return;
  context_.submit({.kind = StoreJob::Kind::kRemember, .membership = membership_},
                  [this, written = membership_](const StoreOutcome& outcome) {
                    if (outcome.ok) remembered_ = written;
                  });
}

void Replica::publish() {
  const Standing standing{context_.layout.fingerprint(), context_.generation(), context_.caught_up};
  if (standing == standing_) return;  // this thread alone writes it
  const std::scoped_lock lock(standing_mutex_);
  standing_ = standing;
}

Result<Answer> Replica::answer(const Question& question) const {
  std::unique_lock lock(standing_mutex_);
  const Standing standing = standing_;
  lock.unlock();
  if (question.layout != standing.layout) return fail("its city file lists other sites than this one");
  if (!standing.caught_up[question.shard]) return fail("still catching up");
  Result<Answer> answer = question.want == Question::Want::kWrite
                              ? store_.save(question.rows).map([] { return Answer{}; })
                              : answer_from(store_, question);
  if (store_.generation() != standing.generation) return fail("its file was damaged, and is being rebuilt");
  return answer;
}

LedgerStatus Replica::status() const {
  return {.shards = context_.layout.shards_of(context_.self).count(),
          .shards_caught_up = context_.caught_up.count(),
          .peers = context_.layout.sites().size() - 1,
          .peers_reachable = roster_.reachable_count(),
          .entries_waiting = acceptor_.entries_waiting(),
          .moving = !membership_.previous.empty(),
          .counters = context_.counters};
}

}  // namespace sidelink::ledger
