#include "car/path/receiver_path.h"

namespace sidelink::car {

// A stream's receivers probe out of step, so that their sender soon notices when its relay falls silent.
ReceiverPath::ReceiverPath(Context& context, RelayLink& link, StreamId stream, CarId sender,
                           Allowance& credit, Instant now)
    : Path(context, link, stream, sender, credit),
      probe_at_(now + kProbeGap * (1 + raw(context.id()) % kReceiversMax) / kReceiversMax),
      last_word_(now) {}

void ReceiverPath::note_named(SiteId site, Instant now) {
  last_word_ = now;
  const bool was_shunned = site != relay_ && shunned_.erase(site) != 0;
  const bool changed = std::exchange(named_, site) != site;
  if (changed || was_shunned) wakeup_ = now;
  if (!changed) return;
  move_.reset();
  if (site == relay_ && state() == PathState::kWaiting) visit(site);
  if (site != kNoSite && state() == PathState::kSearching) try_first(site, now);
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

// It hurries only at first, and not while it hears that its sender is searching too. Credit that may not be
// renewed is spread ever thinner, since relays that fail together tend to return together.
Duration ReceiverPath::try_gap(int tries, int relays, Instant now) const {
  const bool in_touch = allowance_.renewable(now);
  if (state() == PathState::kWaiting || (in_touch && named_ == kNoSite)) return kProbeGap;
  if (tries < relays) return kAnswerWait;
  const Duration thinned = kCallGap * kSearchBytes / std::max(allowance_.available(now), kSearchBytes / 5);
  return std::max(3 * kSearchRound / 2 / relays, thinned);
}

// When a probe is overdue, only a reply can tell a dead relay from an absent sender.
bool ReceiverPath::probe(SiteId via, ByteView feedback, Instant now) {
  const bool in_doubt = via == relay_ && state() != PathState::kWorking;
  return post(via, wire::Kind::kFeedbackUp, {{.reply_wanted = in_doubt}, wire::Carried{sender_, feedback}}, 0,
              now);
}

bool ReceiverPath::request(ByteView feedback, bool answer_wanted, int64_t kept, Instant now) {
  if (!post(relay_, wire::Kind::kFeedbackUp, {{}, wire::Carried{sender_, feedback}}, kept, now)) return false;
  if (answer_wanted) unanswered_since_ = std::min(unanswered_since_, now);
  wakeup_ = std::min(wakeup_, now + trip_wait());
  return true;
}

}  // namespace sidelink::car
