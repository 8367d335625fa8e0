// What a sender sends for its auditions, and how it judges what comes back.
#include "car/path/sender_path.h"

namespace sidelink::car {

using enum Trouble;

// A relay that has failed a receiver before must serve all of them, if the stream has no need to move.
void SenderPath::audition(SiteId site, Duration took, Instant now) {
  Auditions::Audition audition{site, took, trouble_ == kMisplaced, {}, now};
  for (const auto& [car, peer] : peers_) {
    const Lateness& lateness = peer.news.lateness;
    if (audition.needs_all && !peer.news.offline) {
      audition.subjects.push_back({car, std::max(lateness.allowed, lateness.usual + kClearlySooner / 5),
                                   search_.suspicion(site) == Suspicion::kOfSize});
    } else if (is_astray(peer, now)) {
      audition.subjects.push_back({car, kMoveWait});
    } else if (has_lost_repair(peer, kRoundGap, now)) {
      audition.subjects.push_back({car, kMoveWait, true});
    } else if (is_late(peer)) {
      audition.subjects.push_back({car, lateness.allowed, lateness.of_size});
    }
  }
  if (audition.needs_all) search_.shun(site, now + kShunTimeLong);
  if (audition.needs_all || !audition.subjects.empty()) auditions_.begin(std::move(audition));
}

void SenderPath::run_auditions(Instant now) {
  for (Auditions::Audition& audition : auditions_.open()) {
    if (audition.summoned == kNever && is_due(summoned_ + kSummonsGap, now)) {
      audition.summoned = now;
      ++summons_count_;
      for (auto& [car, peer] : peers_) {
        if (audition.subject(car) == nullptr) continue;
        summon(peer, audition.site, now);
        if (peer.news.blind && !peer.missed()) tell({.car = car, .elsewhere = audition.site}, now);
      }
    }
    // A receiver's uplink may be much slower than ours, so there is a second call.
    if (audition.summoned != kNever && audition.calls < 2 && audition.awaits_a_try() &&
        is_due(audition.summoned + gathering_time() + audition.calls * kRepeatGap, now))
      call(audition.site, now);
  }
}

// A blind receiver that has no path cannot report a sounding. It passes with a try that it sent after our
// answer should have come.
void SenderPath::on_audition_probe(Auditions::Audition& audition, const CollectedProbe& collected) {
  const auto& [probe, asked, arrived] = collected;
  Auditions::Subject* subject = audition.subject(probe.car);
  if (subject == nullptr || !peers_.contains(probe.car)) return;
  const Peer& peer = peers_.at(probe.car);
  subject->last_try.emplace(collected).probe.feedback = {};
  subject->tried = !peer.news.blind || !peer.missed();
  if (!subject->tried)
    subject->passed =
        peer.answered == kLongAgo || arrived - probe.held > peer.missed_since + round_trip().wait();
}

// A receiver that has no path has had no later answer, so its try is answered without another summons and
// call.
void SenderPath::on_audition_won(const Auditions::Audition& won, Instant now) {
  absl::InlinedVector<CollectedProbe, kReceiversMax> tries;
  for (const Auditions::Subject& subject : won.subjects) {
    if (subject.passed && subject.last_try && misses(subject.car)) tries.push_back(*subject.last_try);
  }
  trouble_ = won.needs_all ? kMisplaced : kAstray;
  move_to(won.site, won.took, now);
  for (const CollectedProbe& each : tries) on_probe(each, now);
}

std::vector<SenderPath::Sounding> SenderPath::soundings_owed() {
  std::vector<Sounding> owed;
  for (const Auditions::Audition& audition : auditions_.open()) {
    for (const Auditions::Subject& subject : audition.subjects) {
      if (subject.tried && !subject.number && !subject.passed && peers_.contains(subject.car))
        owed.push_back({subject.car, audition.site, subject.padded});
    }
  }
  return owed;
}

// A receiver does not follow an answer that names a relay. Its number is far from those of the receiver's
// probes, so that nobody takes it for the answer to one.
std::optional<uint16_t> SenderPath::sound(const Sounding& sounding, ByteView notice, Instant now) {
  if (!peers_.contains(sounding.car)) return {};
  Auditions::Audition* audition = sounding.site == serving_ ? nullptr : auditions_.at(sounding.site);
  Auditions::Subject* subject = audition ? audition->subject(sounding.car) : nullptr;
  const auto number = static_cast<uint16_t>(peers_.at(sounding.car).seats[serving_].counter_min + 0x4000 +
                                            ++soundings_count_ % 0x4000);
  const wire::Answer answer{.car = sounding.car,
                            .echo = number,
                            .elsewhere = relay_,
                            .greeted = subject != nullptr,
                            .notice = notice};
  const int64_t kept = sounding.padded ? std::max<int64_t>(budget_.available(now) - budget_.spare(now), 0)
                       : subject       ? 0
                                       : kept_from_rounds();
  if (subject) subject->tried = false;
  if (!post_answers(sounding.site, {answer}, kept, now)) return {};
  if (subject == nullptr) return number;
  subject->number = number;
  subject->sounded = now;
  if (sounding.padded) search_.note_padded_sounding(sounding.site);
  return number;
}

void SenderPath::note_arrival(CarId car, uint16_t number, Instant arrived, Instant now) {
  auditions_.note_arrival(car, number, arrived);
  if (session(relay_) != nullptr && timed_ == std::pair(car, number))
    link_.sessions().clock_at(place(relay_)).note_arrival(car, number, arrived);
  if (!auditions_.open().empty()) wakeup_ = now;
}

}  // namespace sidelink::car
