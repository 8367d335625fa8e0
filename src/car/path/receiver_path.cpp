#include "car/path/receiver_path.h"

namespace sidelink::car {

// A stream's receivers probe out of step, so that their sender soon notices when its relay falls silent.
ReceiverPath::ReceiverPath(Context& context, RelayLink& link, StreamId stream, CarId sender,
                           Allowance& credit, Instant now)
    : Path(context, link, stream, sender, credit),
      named_at_(now),
      probe_at_(now + kProbeGap * (1 + raw(context.id()) % kReceiversMax) / kReceiversMax),
      last_word_(now) {}

void ReceiverPath::note_named(SiteId site, Instant now) {
  last_word_ = named_at_ = now;
  const bool was_shunned = site != relay_ && shunned_.erase(site) != 0;
  const bool changed = std::exchange(named_, site) != site;
  if (changed || was_shunned) wakeup_ = now;
  // However thinly a search is spread, the relay that the sender still names is worth another try.
  const bool try_due =
      state() == PathState::kSearching && now - std::max(since_, named_tried_at_) >= kCallGap;
  if (!changed && site != kNoSite && try_due && reach(site, false, now)) named_tried_at_ = now;
  if (!changed) return;
  move_.reset();
  if (site == relay_ && state() == PathState::kWaiting) visit(site);
  if (site == kNoSite || state() != PathState::kSearching) return;
  try_first(site, now);
  named_tried_at_ = now;
}

void ReceiverPath::note_answer(SiteId via, Instant now) {
  if (!usable()) return;
  const bool stranded = state() == PathState::kWaiting && now - since_ >= kCallGap;
  if (via != relay_ && (via == named_ || stranded)) switch_to(via, Counter::kHandoffs);
  if (via == relay_) unanswered_since_ = kNever;
}

void ReceiverPath::note_call(SiteId via, Instant now) {
  if (state() == PathState::kSearching) return try_first(via, now);
  const bool working = state() == PathState::kWorking;
  if (!working || (named_ == relay_ && unanswered_since_ == kNever)) visit(working ? relay_ : via);
}

bool ReceiverPath::searching(Instant now) const {
  return state() == PathState::kSearching || (state() == PathState::kWaiting && now - since_ >= trip_wait());
}

// Without notices on the direct link, credit and news have no other way, so it probes twice as often.
Instant ReceiverPath::review(Instant now) {
  const bool due = now >= std::min(probe_at_, last_word_ + kProbeGap / 2);
  if (now >= probe_at_) probe_at_ += kProbeGap * (1 + (now - probe_at_) / kProbeGap);
  if (state() != PathState::kWorking) return probe_at_;
  if (due) {
    visit(relay_);
    unanswered_since_ = std::min(unanswered_since_, now);
    last_word_ = now;
  }
  return std::min({probe_at_, last_word_ + kProbeGap / 2, unanswered_since_ + trip_wait()});
}

SiteId ReceiverPath::preferred(Instant now) const {
  return named_ == relay_ || shunned(named_, now) ? kNoSite : named_;
}

// A sender tells a receiver with every frame while that is short of its first credit, or has no path.
bool ReceiverPath::frugal(Instant now) const {
  return !covers_a_search(now) && now - named_at_ > kFrameDeadline;
}

// Credit that may not be renewed is spread ever thinner, since relays that fail together tend to return
// together.
Duration ReceiverPath::thinned_gap(Instant now) const {
  return kCallGap * search_bytes() / std::max(allowance_.available(now), search_bytes() / 5);
}

// The last few tries are kept until the sender has had time to find a relay and introduce us there. While it
// says that it is searching too, the search is left to it.
bool ReceiverPath::defers(Instant now) const {
  if (frugal(now)) return now - std::max(since_, tried_at_) < std::min(thinned_gap(now), 3 * kCallGap);
  return named_ == kNoSite && now - named_at_ < trip_wait() && now - tried_at_ < kProbeGap;
}

// It hurries only at first. That round may come before the sender's introduction, so the second is still
// brisk.
Duration ReceiverPath::try_gap(int tries, int relays, Instant now) const {
  if (state() == PathState::kWaiting) return kProbeGap;
  if (tries < relays) return kAnswerWait;
  const Duration gap = 3 * kSearchRound / 2 / relays;
  return std::max(tries < 2 * relays ? std::min(gap, kCallGap) : gap, thinned_gap(now));
}

// When a probe is overdue, only a reply can tell a dead relay from an absent sender.
bool ReceiverPath::probe(SiteId via, ByteView feedback, Instant now) {
  const bool in_doubt = via == relay_ && state() != PathState::kWorking;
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
