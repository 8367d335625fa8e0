#include "car/path/receiver_path.h"

namespace sidelink::car {
namespace {

// A receiver that has just joined puts off its first attach for up to this long, to save a reserve.
constexpr Duration kSavingMax = kProbeGap + kCallGap;
static_assert(kSavingMax + 2 * kMoveWait < kFailoverMax);

}  // namespace

ReceiverPath::ReceiverPath(Context& context, RelayLink& link, StreamId stream, CarId sender,
                           Allowance& credit, Instant now)
    : Path(context, link, stream, sender, credit),
      named_since_(now),
      named_at_(now),
      probe_at_(now + kProbeGap * (1 + turn()) / kReceiversMax) {}

void ReceiverPath::note_named(SiteId site, Instant now) {
  named_at_ = now;
  try_at_ = std::min(try_at_, now + kAnswerWait);
  if (state() >= PathState::kWaiting) wakeup_ = now;
  if (site == named_) return;
  if (named_ != kNoSite) left_ = named_;
  named_ = site;
  named_since_ = now;
  try_soon(site, now);
}

void ReceiverPath::note_answer(SiteId via, Instant now) {
  if (state() == PathState::kSearching) take(via, now);
  if (!usable()) return;
  const bool moves = via != relay_ && (via == named_ || state() == PathState::kWaiting);
  if (moves) switch_to(via, Counter::kHandoffs);
  if (via != relay_) return;
  unanswered_since_ = kNever;
  // A probe that was sent out of turn stands for the next one.
  if (moves || state() == PathState::kWaiting)
    probe_at_ = std::max(now, contact(via).tried + kProbeGap - turn() * kProbeGap / 4);
}

void ReceiverPath::note_call(SiteId via, Instant now) {
  if (state() == PathState::kSearching) take(via, now);
  const bool working = state() == PathState::kWorking;
  if (!working || (named_ == relay_ && unanswered_since_ == kNever)) visit(working ? relay_ : via, now);
}

void ReceiverPath::on_answer(const RelayLink::Delivery& delivery, Instant now) {
  if (delivery.kind != wire::Kind::kAttached || delivery.stream != stream_ || delivery.site == relay_) return;
  if (delivery.site == named_ || state() == PathState::kWaiting) visit(delivery.site, now);
}

bool ReceiverPath::searching(Instant now) const {
  return state() == PathState::kSearching || (state() == PathState::kWaiting && now - since_ >= trip_wait());
}

Instant ReceiverPath::review(Instant now) {
  if (now >= probe_at_) {
    probe_at_ += kProbeGap * (1 + (now - probe_at_) / kProbeGap);
    if (state() == PathState::kWorking && !awaits_answer()) {
      visit(relay_, now);
      unanswered_since_ = now;
    }
  }
  return state() == PathState::kWorking ? std::min(probe_at_, unanswered_since_ + trip_wait()) : probe_at_;
}

// A sender sends a notice with every frame to a receiver that has no path, or is short of its first credit.
bool ReceiverPath::guided(Instant now) const { return now - named_at_ < kTripWait; }

// Credit that cannot be renewed goes straight on a search. A poor receiver that hears its sender says that
// its probe is overdue, and leaves the asking to it.
PathState ReceiverPath::first_doubt(Instant now) const {
  const bool poor = !holds(kReserveBytes, now);
  if (now - named_at_ > (poor ? kFrameDeadline : kBlindAfter)) return PathState::kSearching;
  return poor ? PathState::kWaiting : PathState::kChecking;
}

// A first try can come before the sender's call, so it is left to chance only for want of credit.
bool ReceiverPath::introduced(SiteId site, Instant now) const {
  if (guided(now) || now - troubled_since_ < kSearchRound || holds(kCreditKept, now)) return false;
  return (contact(site).tried >= troubled_since_ && now - named_at_ > 2 * kSearchRound) ||
         !affords_tries(1, now);
}

bool ReceiverPath::affords_tries(int64_t count, Instant now) const {
  return allowance_.available(now) >= count * exchange_cost(kAttachBytes) + exchange_cost(kProbeBytes);
}

// A relay that the sender has left has probably failed.
int ReceiverPath::rank(SiteId site) const {
  if (site == named_) return 2;
  if (site == left_) return -1;
  return site == link_.home() ? 1 : 0;
}

bool ReceiverPath::settled(Instant /*now*/) const {
  return state() < PathState::kWaiting && (named_ == relay_ || named_ == kNoSite);
}

Instant ReceiverPath::due(SiteId site, Instant now) const {
  if (state() < PathState::kWaiting)
    return site == named_ ? backed_off(site, named_since_, kProbeGap) : kNever;
  return guided(now) ? due_guided(site, now) : due_alone(site);
}

// The search is left to the sender.
Instant ReceiverPath::due_guided(SiteId site, Instant now) const {
  // Nothing can be repaired yet, and the first credit is all that there will be if the direct link fails.
  const bool saving = relay_ == kNoSite && now - since_ < kSavingMax && !holds(kReserveBytes, now);
  if (saving) return kNever;
  const Instant tried = contact(site).tried;
  const Instant from = std::max(troubled_since_, named_since_);
  if (named_ == kNoSite) return site == this->site() ? backed_off(site, from, kProbeGap) : kNever;
  if (site == named_)
    return state() == PathState::kSearching && tried < since_ ? kLongAgo : backed_off(site, from, kProbeGap);
  // It may be unable to reach the named relay. The sender looks for it at the others.
  return covers_a_search(now) ? std::max(from + kProbeGap, tried + 3 * kSearchRound) : kNever;
}

// The sender looks for a blind receiver at every relay, so any that answers will do. The one that has just
// fallen silent is the least likely to.
Instant ReceiverPath::due_alone(SiteId site) const {
  const Instant tried = contact(site).tried;
  const bool searching = state() == PathState::kSearching;
  const Instant first = searching ? since_ : since_ + kTripWait;
  if (site == relay_ && !searching)
    return site == named_ ? backed_off(site, since_, kProbeGap) : tried + kProbeGap;
  if (site == relay_ && tried < since_) return first + 1us;
  return tried < troubled_since_ ? first : std::max(first, tried + kSearchRound);
}

// After one quick round the tries are evenly spaced, since relays that fail together tend to return together.
// Credit that cannot be renewed is spread ever thinner, and the quick round does not take the last of it.
Duration ReceiverPath::try_gap(Instant now) const {
  const std::vector<SiteId> sites = candidates();
  const auto untried = [&](SiteId site) { return contact(site).tried < troubled_since_; };
  if (guided(now) || (affords_tries(2, now) && std::ranges::any_of(sites, untried))) return kAnswerWait;
  const int64_t search_bytes = context_.for_headers(kSearchBytes);
  return std::max(2 * kSearchRound / std::ssize(sites),
                  kCallGap * search_bytes / std::max(allowance_.available(now), search_bytes / 5));
}

// When a probe is overdue, only a reply can tell a dead relay from an absent sender.
bool ReceiverPath::probe(SiteId via, ByteView feedback, Instant now) {
  const bool in_doubt = via == relay_ && state() != PathState::kWorking && contact(via).heard < now;
  const wire::Carried carried{sender_, feedback};
  return (in_doubt && post(via, wire::Kind::kFeedbackUp, {{.reply_wanted = true}, carried}, 0, now)) ||
         post(via, wire::Kind::kFeedbackUp, {{}, carried}, 0, now);
}

bool ReceiverPath::request(ByteView feedback, bool answer_wanted, int64_t kept, Instant now) {
  if (!post(relay_, wire::Kind::kFeedbackUp, {{}, wire::Carried{sender_, feedback}}, kept, now)) return false;
  if (answer_wanted) unanswered_since_ = std::min(unanswered_since_, now);
  wakeup_ = std::min(wakeup_, now + trip_wait());
  return true;
}

}  // namespace sidelink::car
