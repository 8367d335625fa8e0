#include "car/path/receiver_path.h"

namespace sidelink::car {

using enum PathState;

void ReceiverPath::begin(bool sender_repairs, Instant now) {
  if (!context_.policy().repair) return;
  rest_state_ = sender_repairs ? kWorking : kOff;
  if (!sender_repairs) return;
  link_.enter(stream_, now);
  address_changes_ = link_.address_changes();
  unanswered_since_ = now - trip_wait();
  last_notice_ = wakeup_ = now;
}

void ReceiverPath::end(Instant now) {
  if (std::exchange(rest_state_, kIdle) == kWorking) link_.leave({place(relay_), credit_}, now);
}

bool ReceiverPath::usable(Instant now) const {
  return rest_state_ == kWorking && link_.online() && now - unanswered_since_ < 2 * trip_wait() &&
         link_.sessions().find(place(relay_)) != nullptr;
}

bool ReceiverPath::searching(Instant now) const {
  return rest_state_ == kWorking && link_.online() && (!usable(now) || now - search_begins() >= trip_wait());
}

PathStatus ReceiverPath::status(Instant now) const {
  if (rest_state_ != kWorking) return {rest_state_};
  if (!link_.online()) return {kOffline};
  if (!usable(now)) return {now < relay_silent_from_ ? kWaiting : kSearching};
  if (round_trip().too_slow()) return {kSlow, relay_};
  return {now - unanswered_since_ < trip_wait() ? kWorking : kChecking, relay_};
}

void ReceiverPath::follow(SiteId site, Instant now) {
  named_ = site;
  named_since_ = wakeup_ = now;
  called_since_ = kNever;
}

void ReceiverPath::note_reply(Instant now) {
  relay_silent_from_ = kNever;
  wakeup_ = now;
}

void ReceiverPath::on_direct_notice(const wire::Notice& notice, Instant now) {
  last_notice_ = now;
  if (told_to_wait_ && !notice.called) quiet_until_ = now + trip_wait();  // its answer may be on the way
  const bool found = std::exchange(told_to_wait_, notice.site == kNoSite) && notice.called;
  if (notice.site != kNoSite && (notice.site != named_ || found)) follow(notice.site, now);
  if (awaits_answer()) wakeup_ = now;
  called_since_ = notice.called ? std::min(called_since_, now) : kNever;
  if (!notice.called || awaits_answer()) return;
  // The call may have crossed our last probe.
  probe_at_ = std::min(probe_at_, std::max(now, tried(relay_) + kRepeatGap));
  wakeup_ = std::min(wakeup_, probe_at_);
}

void ReceiverPath::on_answer(SiteId via, const wire::Answer& answer, Instant now) {
  if (answer.elsewhere != kNoSite && answer.elsewhere != named_) follow(answer.elsewhere, now);
  if (answer.elsewhere != kNoSite || !answer.echo) return;
  if (relay_ != kNoSite && via != relay_)
    context_.counters.add(awaits_answer() ? Counter::kFailovers : Counter::kHandoffs);
  relay_ = named_ = via;
  pays_next_ = !answer.prepaid;
  unanswered_since_ = called_since_ = relay_silent_from_ = kNever;
  // An answer that was long in coming proves only that there was a path when its probe left.
  const Instant sent = sent_at_[*answer.echo % sent_at_.size()];
  probe_at_ = std::min(now + answer.probe_gap, sent + kProbeGapMax + kAnswerWait);
  wakeup_ = now;
}

Instant ReceiverPath::tried(SiteId site) const {
  const auto found = tried_.find(site);
  return found == tried_.end() ? kLongAgo : found->second;
}

// A receiver that has just lost the direct link does not wait out a long gap, since it must now search alone.
Instant ReceiverPath::probe_due() const {
  const Instant last = tried(relay_);
  if (awaits_answer() || last_notice_ + kProbeGap < last) return probe_at_;
  return std::min(probe_at_, std::max(last, last_notice_) + kProbeGap);
}

Instant ReceiverPath::search_begins() const {
  return std::min(unanswered_since_ + trip_wait(), named_ == relay_ ? kNever : named_since_);
}

Instant ReceiverPath::next_wakeup() const {
  if (rest_state_ != kWorking) return kNever;
  return address_changes_ == link_.address_changes() ? wakeup_ : kLongAgo;
}

void ReceiverPath::tick(const std::function<Bytes()>& feedback, Instant now) {
  if (now < next_wakeup()) return;
  const bool new_address =
      std::exchange(address_changes_, link_.address_changes()) != link_.address_changes();
  wakeup_ = kNever;
  if (!link_.online()) return;
  if (new_address) {
    // Whatever was tried from the old address can no longer be answered.
    tried_.clear();
    if (awaits_answer() || !link_.in_reach(link_.home(), relay_)) probe_at_ = now;
    if (now < probe_at_ && usable(now)) post(relay_, {}, 0, now);
  }
  if (now < search_begins() && now >= probe_due()) {
    const Bytes carried = feedback();
    // Feedback must leave something for a search. A bare probe need not, or it could never afford a report.
    const int64_t kept = carried.empty() ? 0 : context_.for_headers(kCreditKept) / 4;
    const bool paid = post(relay_, {.answer_wanted = true, .feedback = carried}, kept, now) ||
                      post(relay_, {.answer_wanted = true}, 0, now);
    if (!paid) unanswered_since_ = std::min(unanswered_since_, now);
    probe_at_ = kNever;
  }
  wakeup_ = now >= search_begins() ? search(now) : std::min(probe_due(), search_begins());
  link_.fetch_revocations({place(relay_), credit_, credit_.available(now) / 2}, now);
}

// A receiver that hears its sender leaves the search to it, unless it cannot get through to the named relay.
Instant ReceiverPath::due(SiteId site, Instant now) const {
  const Instant last = tried(site);
  // While video still comes, a notice is likely to, once the sender has heard of the trouble.
  const bool expects_notice = !has_spare_credit(now) && now - last_video_ < kBlindAfter;
  const Instant unheard_from =
      std::max(last_notice_ + kMoveWait, expects_notice ? search_begins() + kRepeatGap : kLongAgo);
  const Instant alone_from = std::min(unheard_from, called_since_ + kProbeGap);
  if (site != named_) return std::max({repeat_at(last, search_begins(), kProbeGap), alone_from, try_at_});
  const bool sparing = now < alone_from && !has_spare_credit(now);
  if (last < named_since_ && !(sparing && told_to_wait_)) return named_since_;
  const Instant since = std::max(search_begins(), named_since_);
  const bool called = called_since_ != kNever && last_notice_ > last;
  if (called) return std::min(repeat_at(last, since), last + kMoveWait);
  // A sender that is heard will call when a try can help. Until then, only spare credit goes on one.
  if (sparing) return alone_from;
  if (now < alone_from && told_to_wait_) return std::min(last + kProbeGap, alone_from);
  if (now < alone_from) return std::max(repeat_at(last, since), quiet_until_);
  // A relay that has just ignored a probe is the least likely to answer, so it takes the last turn.
  return std::max({repeat_at(last, since, kProbeGap), alone_from, try_at_}) + 1us;
}

bool ReceiverPath::has_spare_credit(Instant now) const {
  return credit_.available(now) > context_.for_headers(kCreditKept) / 2;
}

// Gives when it is next due.
Instant ReceiverPath::search(Instant now) {
  std::vector<SiteId> sites = link_.candidates(stream_);
  std::erase(sites, named_);
  if (link_.sessions().trusts(named_)) sites.insert(sites.begin(), named_);
  if (sites.empty()) return now + kProbeGap;
  const auto first_due = [&] {
    return *std::ranges::min_element(sites, {}, [&](SiteId each) { return due(each, now); });
  };
  const SiteId site = first_due();
  if (now < due(site, now)) return due(site, now);
  const wire::Probe::Try trying{static_cast<uint32_t>(std::min<int64_t>(credit_.spent(), kCreditSpentMax)),
                                link_.home(), context_.trust.revocation_version()};
  if (!post(site, {.answer_wanted = true, .trying = trying}, 0, now)) return now + kTryGap / 2;
  try_at_ = now + kTryGap;
  return due(first_due(), now);
}

bool ReceiverPath::post(SiteId site, wire::Probe probe, int64_t kept, Instant now) {
  const uint32_t counter = link_.sessions().probe_counter();
  // When the relay in use has not answered, the sender's payment may have been lost. Or the sender has been
  // revoked, which only the relay's own reply can tell. A try that can afford it pays for both.
  const bool asks_relay = probe.trying && site == relay_ && has_spare_credit(now);
  // The direct link brings credit for nothing.
  probe.credit_wanted = now - last_notice_ > kMoveWait &&
                        credit_.available(now) < context_.for_headers(kCreditKept) / (probe.trying ? 8 : 6);
  probe.paid = asks_relay || !probe.feedback.empty() || (probe.answer_wanted && !probe.trying && pays_next_);
  if (!link_.post({place(site), credit_, kept}, {.heartbeat = {.reply_wanted = asks_relay}, .probe = probe},
                  now))
    return false;
  if (!probe.answer_wanted) return true;
  if (site == relay_ && probe.trying) relay_silent_from_ = std::min(relay_silent_from_, now + trip_wait());
  tried_[site] = sent_at_[counter % sent_at_.size()] = now;
  if (site == relay_) unanswered_since_ = std::min(unanswered_since_, now);
  return true;
}

bool ReceiverPath::request(ByteView feedback, bool answer_wanted, int64_t kept, Instant now) {
  // While it searches, the credit is better kept for finding the sender.
  if (!usable(now) || now - unanswered_since_ >= trip_wait()) return false;
  wakeup_ = std::min(wakeup_, now + trip_wait());
  return post(relay_, {.answer_wanted = answer_wanted, .feedback = feedback}, kept, now);
}

}  // namespace sidelink::car
