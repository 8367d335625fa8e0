#include "car/path/receiver_path.h"

#include "car/path/upkeep.h"

namespace sidelink::car {
namespace {

using enum PathState;

// A search soon comes back to its own relays, in case a try was lost. Otherwise it tries each only as often
// as a relay that has healed must be found, since the credit cannot be renewed meanwhile.
constexpr Duration kSearchGapMin = 400ms;
constexpr Duration kSearchGapMax = 1250ms;

// Fifteen tries take about two thirds of a full credit.
constexpr Duration kSparingAfter = 15 * kTryGap;

constexpr int64_t kTwoTriesBytes = 160;

// The ledger leaves aside only a car's last second. Within that, the later that another relay is told of a
// try, the likelier it is that an outage is over.
constexpr Duration kToldAfter = 900ms;

// Carriers let a modem sleep after 100 ms without a packet, or more, and a repair takes up to 30 to come.
constexpr Duration kModemAwake = 70ms;

constexpr size_t kUnwokenMax = 16;

}  // namespace

void ReceiverPath::begin(const wire::Welcome& welcome, Instant now) {
  rest_state_ = !context_.policy().repair ? kOff : welcome.repairs ? kWorking : welcome.thin ? kThin : kOff;
  if (rest_state_ != kWorking) return;
  link_.enter(stream_);
  address_changes_ = link_.address_changes();
  overdue_at_ = last_notice_ = wakeup_ = now;
  follow_pause(now);
}

void ReceiverPath::follow_pause(Instant now) {
  if (rest_state_ != kWorking && !paused_) return;
  const std::optional<PathState> pause = link_.pause();
  if (pause || sender_paused_) {
    end(now);
    paused_ = true;
    rest_state_ = pause.value_or(kOff);
  } else if (std::exchange(paused_, false)) {
    relay_ = via_ = next_ = untold_ = kNoSite;
    probe_at_ = kNever;
    begin({.repairs = true}, now);
  }
}

void ReceiverPath::end(Instant now) {
  paused_ = false;
  if (std::exchange(rest_state_, kIdle) != kWorking) return;
  // With no seat, there is no last report.
  if (untold_ != kNoSite && via_ == kNoSite && now - kRepeatGap > overdue_at_) {
    if (const std::vector<SiteId> sites = link_.candidates(stream_); sites.size() > 1)
      tell_another(sites, true, 0, now);
  }
  link_.leave({place(via_), credit_}, now);
}

bool ReceiverPath::usable(Instant now) const {
  return rest_state_ == kWorking && link_.online() && now - kRepeatGap < overdue_at_ &&
         link_.sessions().find(place(relay_)) != nullptr;
}

bool ReceiverPath::searching(Instant now) const {
  return rest_state_ == kWorking && link_.online() && (now >= overdue_at_ || !usable(now));
}

PathStatus ReceiverPath::status(Instant now) const {
  if (rest_state_ != kWorking) return {rest_state_};
  if (!link_.online()) return {kOffline};
  if (!usable(now)) return {now < relay_silent_from_ ? kWaiting : kSearching};
  if (round_trip().too_slow()) return {kSlow, relay_};
  return {now < overdue_at_ ? kWorking : kChecking, relay_};
}

void ReceiverPath::on_notice(const wire::Notice& notice, bool direct, Instant now) {
  sender_paused_ = notice.refusal == MissCause::kRepairsOff;
  if (!notice.summons && via_ != kNoSite && link_.sessions().find(place(notice.site)) != nullptr)
    move_to(notice.site, now);
  if (!direct) return;
  last_notice_ = now;
  held_at_notice_ = credit_.available(now);
  if (notice.site != kNoSite) named_ = notice.site;
  if (!notice.summons) summoned_ = false;
  if (!notice.summons || std::exchange(summons_, notice.summons) == notice.summons) return;
  summoned_ = true;
  wakeup_ = now;
}

void ReceiverPath::move_to(SiteId site, Instant now) {
  if (relay_ != kNoSite && site != relay_)
    context_.counters.add(now < overdue_at_ && site == link_.home() ? Counter::kHandoffs
                                                                    : Counter::kFailovers);
  relay_ = site;
  if (!told_.contains(site)) wakeup_ = now;
}

void ReceiverPath::on_answer(const RelayLink::Delivery& delivery, Instant now) {
  const SiteId via = delivery.place.site;
  const wire::Answer& answer = *delivery.message.answer;
  if (delivery.idle_trip) context_.modem_sleep.note_idle_downlink(is_held_up(*delivery.idle_trip));
  wakeup_ = now;
  if (answer.is_sounding()) return;
  if (!answer.echo) {
    // A notice that reaches a searching receiver shows where its sender is.
    if (answer.elsewhere == kNoSite && (answer.notice.empty() || !searching(now))) return;
    named_ = answer.elsewhere == kNoSite ? via : answer.elsewhere;
    summoned_ = true;
    return;
  }
  // A relay that was held up may bring an old answer after a newer one.
  if (via != via_ && via_ != kNoSite && static_cast<uint16_t>(echo_ - *answer.echo) < UINT8_MAX) return;
  if (via_ != kNoSite && answer.greeted)
    link_.report_if_overdue({place(via), credit_, context_.prices(credit_).for_headers(kCreditKept) / 2},
                            now);
  if (answer.greeted || answer.elsewhere == kNoSite) move_to(via, now);
  echo_ = *answer.echo;
  via_ = via;
  next_ = answer.elsewhere == kNoSite ? via : answer.elsewhere;
  overdue_at_ = relay_silent_from_ = kNever;
  untold_ = kNoSite;
  // The answer has come down, and the probe must go up, before the sender calls.

  probe_at_ = now + answer.probe_gap - round_trip().lead();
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
    tried_.clear();
    told_.clear();
    if (!link_.in_reach(link_.home(), relay_)) overdue_at_ = std::min(overdue_at_, now);
  }
  if (summoned_) summoned_ = !send_try(named_, true, now) && link_.sessions().trusts(named_);
  // The relay must hear from a new address before anything can come down.
  if (!told_.contains(relay_) && now < probe_at_ && usable(now)) post(relay_, {}, 0, now);
  // During a search the sender would take a routine probe to mean that its answers arrive.
  if (now >= probe_at_ && now >= overdue_at_) probe_at_ = kNever;
  if (now >= probe_at_) {
    probe_at_ = kNever;
    const Bytes carried = feedback();
    // Feedback must leave something for a search. A bare probe need not, or it could never afford a report.
    // Nor need feedback after that, since the sender renews only the credit that it knows to be spent.
    const int64_t kept =
        carried.empty() || withheld_feedback_ ? 0 : context_.prices(credit_).for_headers(kCreditKept) / 4;
    withheld_feedback_ = !post(next_, {.probe = {{.answer_wanted = true, .feedback = carried}}}, kept, now);
    if (withheld_feedback_ && !post(next_, {.probe = {{.answer_wanted = true}}}, 0, now))
      overdue_at_ = std::min(overdue_at_, now);
  }
  wakeup_ = std::min(
      {probe_at_, now >= overdue_at_ ? search(now) : overdue_at_, summoned_ ? now + kTryGap / 2 : kNever});
  // While the path works, what a record costs is lent again, so only the next probe must be left.
  const auto probe_bytes = static_cast<int64_t>(message_bytes(context_.prices(credit_)));
  // A relay that answers tries while the sender is silent may know that the sender is revoked.
  const RelaySession* tried = link_.sessions().find(place(via_));
  const bool knows = searching(now) && tried != nullptr && (tried->answered_try || tried->more_revocations);
  link_.fetch_revocations(
      {place(knows ? via_ : relay_), credit_, searching(now) ? credit_.available(now) / 2 : probe_bytes},
      now);
  if (via_ != relay_ && !searching(now))
    link_.fetch_if_answering({place(via_), credit_, context_.prices(credit_).for_headers(kCreditKept) / 2},
                             now);
}

Instant ReceiverPath::due(SiteId site) const {
  const Instant tried = tried_.contains(site) ? tried_.at(site) : kLongAgo;
  if (tried < overdue_at_ - kAnswerWait) return overdue_at_;
  if (!is_own(site)) return tried + kSweepGap;
  return tried + (tried < overdue_at_ + 2 * kSearchGapMin ? kSearchGapMin : kSearchGapMax);
}

// The relay's own reply is asked for only while most of a search's credit is left.
bool ReceiverPath::affords_reply(int64_t credit) const {
  return credit > context_.prices(credit_).for_headers(kCreditKept) * 3 / 4;
}

// The relay that had most of the tries may be dead, and then only this car has counted them. So the last try
// that the credit or its lease allows goes to another.
bool ReceiverPath::can_only_report(SiteId own, Instant now) const {
  const RelaySession* session = link_.sessions().find(place(own));
  return (untold_ != kNoSite || now > overdue_at_ + kFailoverMax) &&
         (session == nullptr || !session->answered_try) &&
         credit_.available(now + kSweepGap) < context_.prices(credit_).for_headers(kTwoTriesBytes);
}

// A try at another relay than its own, and than the last, with a report if it is `final`.
bool ReceiverPath::tell_another(std::span<const SiteId> sites, bool final, int64_t kept, Instant now) {
  wire::Probe probe = new_try();
  probe.credit_wanted = true;
  const RelayLink::Route route{place(sites[sites[1] == untold_ && sites.size() > 2 ? 2 : 1]), credit_, kept};
  return final ? link_.post_last_try(route, {.probe = probe}, now) : link_.post(route, {.probe = probe}, now);
}

// Gives when it is next due.
Instant ReceiverPath::search(Instant now) {
  if (now < try_at_) return try_at_;
  // While the sender is heard, the search is its job, and tries are repeated only for the relay's own reply.
  const Instant alone_from = last_notice_ + kBlindAfter;
  std::vector<SiteId> sites = link_.candidates(stream_);
  const auto own = [&](SiteId site) {
    return site == via_ ? 0 : is_own(site) || (site == named_ && now >= alone_from) ? 1 : 2;
  };
  std::ranges::stable_sort(sites, {}, own);
  sites.resize(std::min(sites.size(), kSweptMax));
  if (now < alone_from) {
    std::erase_if(sites, [&](SiteId site) { return own(site) == 2; });
    if (sites.empty() || !affords_reply(credit_.available(now))) return alone_from;
  }
  if (sites.empty()) return now + kSearchGapMax;
  const bool tell_due = untold_ != kNoSite && now >= try_at_ - kTryGap + kToldAfter;
  if (sites.size() > 1 && can_only_report(sites.front(), now)) {
    if (tell_due) {
      tell_another(sites, true, 0, now);
      untold_ = kNoSite;
    }
    return now + kTryGap;
  }
  // The last of the credit is for where the sender is likeliest to be, and must last until it lapses.
  const bool sparing = now > overdue_at_ + kSparingAfter && sites.size() > 2 &&
                       credit_.available(now) < context_.prices(credit_).for_headers(kCreditKept) / 3;
  if (sparing) {
    const int64_t tries_left = 1 + (credit_.lapses_at() - now) / kSearchGapMax;
    const int64_t kept = tries_left * context_.prices(credit_).for_headers(kTwoTriesBytes) / 2;
    if (tell_due && untold_ == sites.front() && tell_another(sites, false, kept, now)) untold_ = kNoSite;
    sites = {sites.front()};
  }
  const SiteId site = *std::ranges::min_element(sites, {}, [&](SiteId each) { return due(each); });
  if (now < due(site))
    return std::min(due(site), now < alone_from ? alone_from : sparing ? now + kTryGap : kNever);
  return send_try(site, false, now) ? try_at_ : now + kTryGap / 2;
}

wire::Probe ReceiverPath::new_try() const {
  const auto spent = static_cast<uint32_t>(std::min<int64_t>(credit_.spent(), kCreditSpentMax));
  return {.answer_wanted = true, .trying = {{spent, link_.home(), context_.trust.revocation_version()}}};
}

// A try at the relay that last answered does more. The first has the relay pass it on at once, in case only
// an answer was lost; later ones are safer if the relay keeps them. If the credit allows, it asks for the
// relay's own reply, which shows that the relay is up though the sender is silent, and brings any news of a
// revocation.
bool ReceiverPath::send_try(SiteId site, bool summoned, Instant now) {
  const int64_t credit = site == via_ && !summoned ? credit_.available(now) : 0;
  const bool asks_relay = affords_reply(credit);
  wire::Probe probe = new_try();
  probe.urgent = credit > 0 && now < overdue_at_ + kSearchGapMin;
  if (!post(site, {.heartbeat = {.reply_wanted = asks_relay}, .probe = probe}, 0, now)) return false;
  tried_[site] = now;
  untold_ = site;
  try_at_ = now + kTryGap;
  if (asks_relay) relay_silent_from_ = std::min(relay_silent_from_, now + round_trip().wait());
  return true;
}

bool ReceiverPath::post(SiteId site, wire::UpMessage message, int64_t kept, Instant now) {
  wire::Probe& probe = message.probe ? *message.probe : message.probe.emplace();
  // The direct link brings credit for nothing, but the last of it must not wait for that.
  const int64_t low =
      context_.prices(credit_).for_headers(kCreditKept) / (now - last_notice_ > kBlindAfter ? 2 : 6);
  probe.credit_wanted = credit_.available(now) < low;
  if (!link_.post({place(site), credit_, kept}, message, now)) return false;

  told_.insert(site);
  // The probe waits at the relay for the sender's call, and then three more legs follow.
  if (probe.answer_wanted && !probe.trying)
    overdue_at_ = std::min(overdue_at_, now + 5 * round_trip().wait() / 2);
  return true;
}

// A modem that has slept hears nothing for up to a third of a second, but sending wakes it at once.
void ReceiverPath::wake_modem(FrameNumber frame, Instant now) {
  if (!usable(now) || round_trip().too_slow()) return;
  const Instant busy_at = link_.sessions().busy_at();
  if (now - busy_at < kModemAwake) return;
  if (context_.modem_sleep.may_sleep())
    post(relay_, {}, context_.prices(credit_).for_headers(kCreditKept), now);
  else if (now - busy_at >= kModemAsleep)
    unwoken_.try_emplace(frame, now);
  if (unwoken_.size() > kUnwokenMax) unwoken_.erase(unwoken_.begin());
}

bool ReceiverPath::is_held_up(Duration took) const {
  return took > std::min(round_trip().mean() + 2 * round_trip().deviation() + 2ms, kFrameDeadline);
}

// The sender may have waited for a later request, so a repair is held up only if it is late too.
void ReceiverPath::note_repair(FrameNumber frame, bool late, Instant arrived) {
  if (unwoken_.contains(frame))
    context_.modem_sleep.note_idle_downlink(late && is_held_up(arrived - unwoken_.at(frame)));
  unwoken_.clear();
}

// A sender that can afford it lends enough to try every relay in reach for a whole lease, besides requests.
int64_t ReceiverPath::credit_kept() const {
  const Prices prices = context_.prices(credit_);
  return std::clamp(held_at_notice_ - prices.for_headers(kCreditForRequests), sweeps_credit(prices, 0),
                    sweeps_credit(prices, link_.candidates(stream_).size()));
}

void ReceiverPath::report(SiteId via, ByteView feedback, Instant now) {
  post(via, {.probe = {{.feedback = feedback, .urgent = true}}},
       context_.prices(credit_).for_headers(kCreditKept) / 4, now);
}

bool ReceiverPath::request(ByteView feedback, bool answer_wanted, int64_t kept, Instant now) {
  // While it searches, the credit is better kept for finding the sender.
  if (!usable(now) || searching(now)) return false;
  const bool sent = post(
      relay_, {.probe = {{.answer_wanted = answer_wanted, .feedback = feedback, .urgent = true}}}, kept, now);
  wakeup_ = std::min(wakeup_, overdue_at_);
  return sent;
}

}  // namespace sidelink::car
