#include "ledger/replica/context.h"

namespace sidelink::ledger {
namespace {

FilePast past_of(const Membership& membership) {
  if (membership.unfilled) return membership.replacement ? FilePast::kReplacement : FilePast::kUnfilled;
  return membership.current.empty() ? FilePast::kBlank : FilePast::kFilled;
}

}  // namespace

Context::Context(SiteId site, Layout initial, Store& store, Entropy& source)
    : self(site),
      entropy(source),
      layout(std::move(initial)),
      file_past(past_of(store.membership())),
      store_(store),
      generation_(store.generation()) {
  began_unfilled = store.membership().unfilled || store.membership().current.empty();
  const std::vector<SiteIncarnation> lives = store.membership().incarnations;
  const auto own = std::ranges::find(lives, self, &SiteIncarnation::site);
  renew(own == lives.end() ? Incarnation{} : own->incarnation);
}

void Context::renew(Incarnation last) {
  incarnation = incarnation_after(last, entropy.next());
  caught_up.reset();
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
  renew(incarnation);
  file_past = FilePast::kBlank;
  for (Waiting& waiting : waiting_) waiting.next = nullptr;
  ++counters.files_lost;
  return true;
}

}  // namespace sidelink::ledger
