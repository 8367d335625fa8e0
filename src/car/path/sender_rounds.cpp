// The rounds through the stream's relay: calls, the probes that they collect, answers and summonses.
#include "car/path/sender_path.h"

namespace sidelink::car {

using enum Trouble;
using std::views::values;

// A trip proves only that there was a path when its probe left, so the gap counts from then. Receivers that
// have fallen out of step join the others' round.
wire::Answers SenderPath::answers_owed(Instant now) const {
  Instant next = kNever;
  wire::Answers answers;
  for (const auto& [car, peer] : peers_) {
    if (peer.owed && answers.size() < kReceiversMax) {
      answers.push_back(
          {.car = car, .echo = static_cast<uint16_t>(peer.owed->first), .greeted = peer.trying});
      next = std::min(next, peer.owed->second + kRoundGap);
    } else if (peer.missed_since == kNever && peer.due > now + kRepeatGap) {
      next = std::min(next, peer.due - gathering_time());
    }
  }
  for (wire::Answer& answer : answers)
    answer.probe_gap = std::max(peers_.at(answer.car).unconfirmed() ? 0us : next - now, round_trip().wait());
  return answers;
}

bool SenderPath::post_answers(SiteId site, const wire::Answers& answers, int64_t kept, Instant now,
                              bool reply_wanted) {
  wire::UpMessage message;
  message.heartbeat.reply_wanted = reply_wanted;
  message.answers = answers;
  if (!link_.post({place(site), budget_, kept}, message, now)) return false;
  const auto is_timed = [&](const wire::Answer& each) {
    return each.echo && timed_ == std::pair(each.car, *each.echo);
  };
  if (std::ranges::any_of(answers, is_timed)) timed_.reset();
  return true;
}

bool SenderPath::send_answers(const wire::Answers& answers, Instant now) {
  const auto timed = std::ranges::find_if(answers, [&](const wire::Answer& answer) {
    const Peer& peer = peers_.at(answer.car);
    return session(relay_) != nullptr && peer.owed->first >= unanswered_from_[peer.news.writer] &&
           peer.news.lateness.answer < kFrameDeadline &&
           session(relay_)->clock.is_early_for(peer.news.lateness.answer);
  });
  if (!post_answers(relay_, answers, kept_from_rounds(), now, timed != answers.end())) return false;
  if (timed != answers.end()) {
    link_.sessions().clock_at(place(relay_)).time_answer(*timed, session(relay_)->channel.counter() - 1);
    timed_ = {timed->car, *timed->echo};
  }
  for (const wire::Answer& answer : answers) {
    Peer& peer = peers_.at(answer.car);
    uint32_t& from = unanswered_from_[peer.news.writer];
    from = std::max(from, std::exchange(peer.owed, std::nullopt)->first + 1);
    peer.answered = wakeup_ = now;
    peer.due = now + answer.probe_gap + gathering_time();
  }
  return true;
}

void SenderPath::tell(const wire::Answer& news, Instant now) {
  // The relay keeps a seat for longer than its receiver's credit lasts.
  if (!peers_.contains(news.car) || now - peers_.at(news.car).seats[serving_].heard >= kCreditLease) return;
  post_answers(serving_, {news}, 0, now);
}

bool SenderPath::take_reminder(CarId car, Instant now) {
  if (!usable() || !peers_.contains(car)) return false;
  Peer& peer = peers_.at(car);
  if (!peer.news.blind || now - 2 * kMoveWait < std::max(peer.missed_since, peer.reminded)) return false;
  peer.reminded = now;
  return true;
}

void SenderPath::on_probe(const CollectedProbe& collected, Instant now) {
  const auto& [probe, asked, arrived] = collected;
  if (!peers_.contains(probe.car)) return;
  Peer& peer = peers_.at(probe.car);
  Seat& seat = peer.seats[relay_];
  // Until the relay has replied to an invitation, a probe may be from the car's earlier run, whose counter
  // must not bar this one's.
  if (seat.heard == kLongAgo && (probe.urgent || asked < seat.invited)) return;
  const bool repeated = probe.counter < seat.counter_min;
  seat.heard = now;
  seat.counter_min = std::max(seat.counter_min, probe.counter + 1);
  if (probe.trying) peer.news.home = probe.trying->home;
  // A probe comes again until its answer has reached the relay.
  if (!probe.answer_wanted || (repeated && asked <= peer.answered)) return;
  const bool trying = probe.trying || (peer.owed && peer.trying);
  peer.owed = {probe.counter, arrived - probe.held - contact_.took / 2};
  // A receiver that tries twice in a row may not hear our answers, and a blind one cannot say whether it has.
  if (!std::exchange(peer.trying, trying) || !trying)
    peer.missed_since = trying && peer.news.blind ? now : kNever;
}

void SenderPath::run_round(Instant now) {
  Instant call_at = contact_.call_at;
  Instant summon_at = kNever;
  for (const Peer& peer : values(peers_)) {
    if (peer.owed) continue;
    if (peer.missed_since == kNever || (peer.unconfirmed() && contact_.called < peer.due))
      call_at = std::min(call_at, peer.due);
    if (!peer.missed()) continue;
    const Duration gap_max = now < peer.missed_since + kFailoverMax ? kRepeatGap : kRoundGap;
    const Instant repeat =
        repeat_at(std::max(contact_.summoned, peer.answered), peer.missed_since, kRepeatGap / 2, gap_max);
    summon_at = std::min(summon_at, peer.unconfirmed() ? std::max(repeat, peer.due + reply_wait()) : repeat);
  }
  // A call waits for the reply to the last. That is repeated once, in case it was only lost.
  if (contact_.asked != kNever) call_at = contact_.called + reply_wait();
  // In a slow cell some call is always open, so only a relay that is in doubt holds a summons back.
  if ((contact_.asked == kNever || trouble_ != kDoubted) && contact_.collect_at == kNever &&
      is_due(std::max(summon_at, summoned_ + kSummonsGap), now)) {
    ++summons_count_;
    for (Peer& peer : values(peers_)) {
      if (peer.missed()) summon(peer, relay_, now);
    }
    contact_.summoned = now;
    contact_.collect_at = now + gathering_time();
  }
  if (contact_.called != now && is_due(call_at, now))
    call(relay_, now, now >= contact_.call_at ? 0 : kept_from_rounds());
  if (is_due(contact_.collect_at, now)) call(relay_, now, kept_from_rounds());
}

void SenderPath::summon(Peer& peer, SiteId site, Instant now) {
  peer.summons = {site, summons_count_};
  peer.summoned = summoned_ = now;
}

std::optional<SenderPath::Summons> SenderPath::summons(CarId car, Instant now) const {
  if (!usable() || !peers_.contains(car)) return {};
  const Peer& peer = peers_.at(car);
  const bool stands = peer.missed() || (peer.summons.site != relay_ && now < peer.summoned + kTryGap);
  return stands && peer.summons.site != kNoSite ? std::optional(peer.summons) : std::nullopt;
}

void SenderPath::call(SiteId site, Instant now, int64_t kept) {
  wire::UpMessage message{{.reply_wanted = true}};
  Auditions::Audition* audition = auditions_.at(site);
  for (auto& [car, peer] : peers_) {
    const bool wanted = audition ? audition->subject(car) != nullptr : peer.missed();
    if (!wanted || message.invitations.size() == kReceiversMax) continue;
    const Seat& seat = peer.seats[site];
    message.invitations.push_back({car, peer.news.writer, seat.counter_min,
                                   seat.introduced ? std::nullopt : std::optional(peer.news.credential)});
  }
  is_due(now + kTryGap, now);
  if (!link_.post({place(site), budget_, kept}, message, now)) return;
  for (const wire::Invitation& invitation : message.invitations) {
    Seat& seat = peers_.at(invitation.car).seats[site];
    seat.invited = std::min(seat.invited, now);
    seat.introduced = true;
  }
  if (audition) ++audition->calls;
  if (site != relay_) return;
  if (now >= contact_.collect_at) contact_.collect_at = kNever;
  contact_.asked = std::min(contact_.asked, now);
  contact_.called = now;
  if (now >= contact_.call_at) contact_.call_at = kNever;
}

}  // namespace sidelink::car
