// A round at one relay: the call, the probes that it collects, and their answers.
#include <ranges>

#include "car/path/sender_path.h"

namespace sidelink::car {
namespace {

using std::views::values;

// A relay keeps a session for longer than these, after its attach and after a call.
constexpr Duration kUnusedSessionLasts = 1800ms;
constexpr Duration kSessionLasts = 15s;

constexpr int kFirstNudges = 5;
constexpr Duration kNudgeGap = 20s;

}  // namespace

void SenderPath::miss(Peer& peer, Instant now) {
  if (peer.next.site == kNoSite) return;
  appoint(peer, {});
  peer.note_trouble(now);
}

void SenderPath::appoint(Peer& peer, const Appointment& next) {
  if (peer.next.site != kNoSite && peer.seats[peer.next.site].due == peer.next.due)
    peer.seats[peer.next.site].due = kNever;
  peer.next = next;
  if (next.site != kNoSite) peer.seats[next.site].due = std::min(peer.seats[next.site].due, next.due);
}

// Calls the relay if a probe is due there. False if that could not be paid for.
bool SenderPath::collect(SiteId site, Instant now) {
  Way& way = ways_[site];
  if (is_due(way.called + reply_wait(way), now)) {
    for (Peer& peer : values(peers_))
      if (way.asked != kNever)
        peer.echoes.note_failed(site, is_open(site, now) ? way.called : now, Grade::kNone, now);
    note_missing(site, way.called, now);
  }
  if (way.asked != kNever || !is_open(site, now)) way.call_at = kNever;
  way.fresh = way.fresh && is_open(site, now);
  Instant due = way.call_at;
  for (const Peer& peer : values(peers_)) {
    const auto seat = peer.seats.find(site);
    if (seat != peer.seats.end() && seat->second.due > way.called) due = std::min(due, seat->second.due);
  }
  if (!is_due(due, now)) return true;
  if (is_open(site, now)) return call(site, now);
  note_missing(site, now, now);
  return true;
}

bool SenderPath::call(SiteId site, Instant now) {
  wire::UpMessage message{{.reply_wanted = true}};
  for (auto& [car, peer] : peers_) {
    const Seat& seat = peer.seats[site];
    const bool seated = !ways_[site].fresh && now - seat.heard < kSessionLasts;
    if (seated || seat.due == kNever || message.invitations.size() == kReceiversMax) continue;
    message.invitations.push_back({car, peer.news.writer, seat.counter_min,
                                   seat.introduced ? std::nullopt : std::optional(peer.news.credential)});
  }
  is_due(now + kTryGap, now);
  budget_.save_up(0, now);
  if (!link_.post({place(site), budget_}, message, now)) {
    // Credentials make it dear, and each frame's income would go to cheaper messages first. But a receiver
    // that has never had a round needs its first credit more.
    const auto dear = std::ranges::count_if(message.invitations, [&](const wire::Invitation& each) {
      return each.credential && peers_.at(each.car).answered_until > 0;
    });
    budget_.save_up(dear * static_cast<int64_t>(wire::kCredentialBytes), now + 2 * kTryGap);
    return false;
  }
  for (const wire::Invitation& invitation : message.invitations) {
    Seat& seat = peers_.at(invitation.car).seats[site];
    seat.invited = std::min(seat.invited, now);
    seat.introduced = true;
    seat.invited_last = now;
  }
  Way& way = ways_[site];
  way.asked = std::min(way.asked, now);
  way.called = now;
  way.call_at = kNever;
  way.fresh = false;
  return true;
}

void SenderPath::on_delivery(const RelayLink::Delivery& delivery, Instant now) {
  const SiteId site = delivery.place.site;
  const wire::Reply& reply = delivery.message.reply;
  const bool attached = delivery.kind == wire::Kind::kAttached;
  Way& way = ways_[site];
  // A modem that held an attach may let it go after a later one, whose session is the one in use.
  if (attached && delivery.asked < way.opened) return;
  wakeup_ = now;
  // A probe that the relay passes on at once is no reply to a call.
  const bool to_call = !attached && std::ranges::none_of(delivery.message.probes, &wire::Probe::urgent);
  if (to_call && way.asked != kNever && delivery.asked == way.called)
    budget_.spend(-RelayLink::unused_by_reply(delivery.message.probes.size()));
  // A call that was lost may have had credentials.
  const bool strangers = reply.strangers || (attached && way.asked != kNever);
  if (attached)
    way = {.attached = way.attached,
           .opened = delivery.asked,
           .returned = way.silent ? now : way.returned,
           .fresh = true};
  news_.note_heard(site, delivery.arrived);
  way.open_until =
      std::max(way.open_until, delivery.asked + (way.fresh ? kUnusedSessionLasts : kSessionLasts));
  way.unfit = reply.unfit;
  way.took = delivery.round_trip.value_or(way.took);
  if (delivery.asked >= way.asked) way.asked = delivery.asked >= way.called ? kNever : way.called;
  for (Peer& peer : values(peers_)) {
    if (attached) peer.seats[site].heard = kLongAgo;  // the relay may have restarted
    if ((attached || strangers) && !reply.unfit) peer.seats[site].tried = kLongAgo;
    if (strangers) peer.seats[site].introduced = false;
    if (reply.refused_late || attached) peer.echoes.excuse_repairs(site);
    if (reply.unfit) peer.echoes.lower(site, Grade::kDoubtful, now);
  }
  for (const wire::Probe& probe : delivery.message.probes) on_probe(probe, delivery, now);
  if (to_call) note_missing(site, std::min(delivery.asked, way.called), now);
}

// The probes that a call at that time should have found have failed.
void SenderPath::note_missing(SiteId site, Instant asked, Instant now) {
  for (Peer& peer : values(peers_)) {
    Seat& seat = peer.seats[site];
    if (seat.due > asked) continue;
    seat.due = kNever;
    peer.echoes.note_failed(site, asked, Grade::kNone, now);
    if (peer.next.site == site) miss(peer, now);
  }
}

void SenderPath::on_probe(const wire::Probe& probe, const RelayLink::Delivery& delivery, Instant now) {
  if (!peers_.contains(probe.car)) return;
  const SiteId site = delivery.place.site;
  Peer& peer = peers_.at(probe.car);
  Seat& seat = peer.seats[site];
  // Until the relay has replied to an invitation, a probe may be from the car's earlier run, whose counter
  // must not bar this one's.
  if (seat.counter_min == 0 && (probe.urgent || delivery.asked < seat.invited)) return;
  const bool repeated = probe.counter < seat.counter_min;
  seat.heard = now;
  seat.counter_min = std::max(seat.counter_min, probe.counter + 1);
  if (probe.trying) peer.news.home = probe.trying->home;
  // A probe comes again until its answer has reached the relay.
  if (!probe.answer_wanted || (repeated && delivery.asked <= seat.answered)) return;
  const Instant left = delivery.arrived - probe.held - ways_[site].took / 2;
  seat.owed = {probe.counter, left, probe.trying || (seat.owed && seat.owed->trying)};
  seat.due = kNever;
  // A try that nobody has asked for shows that our last answer was lost, and a routine probe that it came.
  if (probe.trying && probe.urgent) {
    peer.echoes.note_searching(left, round_trip().wait(), now);
    miss(peer, now);
  }
  if (probe.trying) peer.has_news = true;  // its summons has hidden its relay
  if (!probe.trying) peer.echoes.note_probe(site, now);
}

std::optional<SiteId> SenderPath::owes_answers() const {
  for (const Peer& peer : values(peers_)) {
    for (const SiteId site : peer.ranking)
      if (peer.seats.at(site).owed && session(site) != nullptr) return site;
  }
  return {};
}

// The relay of its two that has gone longer without an echo, unless that one is of no use for repairs.
SiteId SenderPath::next_site(const Peer& peer, SiteId via, Instant now) const {
  for (size_t rank = 0; rank < peer.kept(); ++rank) {
    const SiteId site = peer.ranking[rank];
    const Way& way = ways_.at(site);
    const Grade least = rank == 0 && peer.echoes.grade(via) == Grade::kSlow ? Grade::kSlow : Grade::kDoubtful;
    if (site != via && replies(way, now) && (rank == 0 || !way.unfit) && peer.echoes.grade(site) >= least)
      return site;
  }
  return via;
}

// A trip proves only that there was a path when its probe left, so the gap counts from then. Receivers that
// have fallen out of step join the others' round. A try leaves its receiver's rounds as they are, if it has
// any: it gets a sounding.
wire::Answers SenderPath::answers_owed(SiteId site, Instant now) const {
  Appointment round;
  Instant next = kNever;
  for (const Peer& peer : values(peers_)) {
    const bool ahead = peer.next.due > now + kRepeatGap;
    if (ahead && peer.next.due < round.due) round = peer.next;
    if (peer.seats.contains(site) && peer.seats.at(site).owed)
      next = std::min(next, peer.seats.at(site).owed->left + round_trip().round_gap());
  }
  if (round.due - gathering_time() < next + kAnswerWait) next = round.due - gathering_time();
  wire::Answers answers;
  for (const auto& [car, peer] : peers_) {
    if (!peer.seats.contains(site) || !peer.seats.at(site).owed || answers.size() == kReceiversMax) continue;
    const Owed& owed = *peer.seats.at(site).owed;
    wire::Answer& answer = answers.emplace_back(
        wire::Answer{.car = car, .echo = static_cast<uint16_t>(owed.counter), .greeted = owed.trying});
    const bool has_rounds = peer.next.site != kNoSite && (peer.next.site != site || now < peer.next.due);
    if (has_rounds && (owed.trying || owed.counter + 1 < peer.answered_until)) {
      answer.elsewhere = peer.next.site;
      continue;
    }
    const bool joins = peer.echoes.grade(round.site) >= Grade::kShaken;
    const SiteId there = joins ? round.site : next_site(peer, site, now);
    answer.elsewhere = there == site ? kNoSite : there;
    answer.probe_gap = std::max({next - now, round_trip().wait(), round_trip().lead()});
  }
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

bool SenderPath::send_answers(SiteId site, const wire::Answers& answers, Instant now) {
  const auto timed = std::ranges::find_if(answers, [&](const wire::Answer& answer) {
    const Peer& peer = peers_.at(answer.car);
    return peer.seats.at(site).owed->counter >= unanswered_from_[peer.news.writer] &&
           peer.news.answer < kFrameDeadline && session(site)->clock.is_early_for(peer.news.answer);
  });
  if (!post_answers(site, answers, 0, now, timed != answers.end())) return false;
  if (timed != answers.end()) {
    link_.sessions().clock_at(place(site)).time_answer(*timed, session(site)->channel.counter() - 1);
    timed_ = {timed->car, *timed->echo};
  }
  for (const wire::Answer& answer : answers) {
    Peer& peer = peers_.at(answer.car);
    Seat& seat = peer.seats[site];
    const uint32_t until = std::exchange(seat.owed, std::nullopt)->counter + 1;
    unanswered_from_[peer.news.writer] = std::max(unanswered_from_[peer.news.writer], until);
    seat.answered = seat.tried = wakeup_ = now;
    Appointment next;
    if (!answer.is_sounding()) {
      next = {answer.elsewhere == kNoSite ? site : answer.elsewhere,
              now + answer.probe_gap + gathering_time()};
      peer.answered_until = std::max(peer.answered_until, until);
    }
    peer.echoes.note_sent({*answer.echo, site, now, false, next});
    // A receiver that has tried may not hear this relay, so it is missed until it says that it has.
    appoint(peer, answer.greeted || answer.is_sounding() ? peer.next : next);
  }
  return true;
}

// The relay keeps a seat for longer than its receiver's credit lasts.
void SenderPath::tell(const wire::Answer& news, Instant now) {
  if (!peers_.contains(news.car)) return;
  const Peer& peer = peers_.at(news.car);
  const auto heard = [&](const auto& seat) {
    return std::tuple(seat.first == peer.route, is_open(seat.first, now), seat.second.answered);
  };
  const auto last = std::ranges::max_element(peer.seats, {}, heard);
  if (last != peer.seats.end() && is_open(last->first, now) && now - last->second.answered < kCreditLease)
    post_answers(last->first, {news}, 0, now);
}

// An empty answer between rounds shows a receiver whether its modem sleeps.
void SenderPath::nudge(Peer& peer, Instant now) {
  const auto last =
      std::ranges::max_element(peer.seats, {}, [](const auto& seat) { return seat.second.answered; });
  if (!peer.well || last->second.answered < peer.nudged ||
      now - std::max(last->second.answered, peer.news.asked_at) < kModemAsleep + kFrameDeadline ||
      (peer.nudges >= kFirstNudges && now - peer.nudged < kNudgeGap) ||
      !post_answers(last->first, {{.car = peer.news.car}}, kTwoRepairsBytes, now))
    return;
  peer.nudged = now;
  ++peer.nudges;
}

bool SenderPath::take_reminder(CarId car, Instant now) {
  if (!misses(car) || status(now).state >= PathState::kSearching) return false;
  Peer& peer = peers_.at(car);
  if (!peer.news.blind || now - kFailoverMax / 2 < std::max(peer.fell_at, peer.reminded)) return false;
  peer.reminded = now;
  return true;
}

}  // namespace sidelink::car
