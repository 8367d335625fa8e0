#include "car/sending/granter.h"

namespace sidelink::car {
namespace {

// By then a frame's first packet has reached a receiver, even as read through our bound on its clock.
constexpr Duration kFirstPacketSeen = 6ms;

// A receiver that has not been heard for this long cannot ask for a repair either.
constexpr Duration kBurstNewsLife = 2 * kFreeze;

constexpr Duration kSoundingGap = 2 * kRoundGap;

// Resends mend a full frame in a burst that takes less than this.
constexpr double kMildLoss = 0.15;

// Outside bursts, a round of resends fails this often, by its request or by its copy.
constexpr double kFirstRoundFails = 0.15;
constexpr double kFirstRoundFailsInCompany = 0.3;
constexpr double kLaterRoundFails = 0.4;
constexpr double kRadioSure = 0.95;  // with a better chance, no repair is considered

// That model may not fit the street. So with each frame that a receiver misses the radio is trusted less,
// until cellular has saved it one. Two rounds that fail count as a miss.
constexpr int kMissesBorne = 2;
constexpr double kDoubtPerMiss = 0.1;

constexpr double kFramesSavedMin = 0.5;  // that a repair is expected to save

// A smaller frame earns less. That costs nothing where repairs would be late, so such a miss counts for more.
constexpr double kLateStrain = 1.4;

double burst_loss(const Watcher& watcher, Instant now) {
  return now - watcher.last_heard < kBurstNewsLife ? watcher.state.burst_loss : 0;
}

}  // namespace

// A car that has restarted has another clock, so its old journeys would mislead.
Granter::Fortune& Granter::fortune_of(const Watcher& watcher) {
  Fortune& fortune = fortunes_[watcher.car];
  if (fortune.join_name != watcher.join_name)
    fortune = {.join_name = watcher.join_name, .hunger = Hunger(watcher.welcomed)};
  return fortune;
}

Buyer::Links Granter::links(Instant now) {
  Buyer::Links links;
  for (const Watcher& watcher : audience_.watchers())
    links.push_back({burst_loss(watcher, now), now - fortune_of(watcher).shown});
  return links;
}

size_t Granter::size_wanted(Instant capture) {
  if (!sizer_.can_shrink()) return 0;
  absl::InlinedVector<double, kReceiversMax> losses;
  bool capped = false;
  const bool resends = resender_.has_savings(capture);
  bool trouble = context_.radio_queue_bytes > 0 || sizer_.radio_bytes_per_s();
  for (const Watcher& watcher : audience_.watchers()) {
    const double loss = burst_loss(watcher, capture);
    const bool helped = capture - fortune_of(watcher).helped_at < kFreezeNear;
    losses.push_back(resends && (helped || loss < kMildLoss) ? 0 : loss);
    capped = capped || (losses.back() > 0 && quota_.left(watcher.car, capture + kFrameDeadline / 5) == 0);
    trouble = trouble || losses.back() > 0;
  }
  // Small frames earn little, so first the stream must have earned what it takes to find a relay.
  const bool funded = std::ranges::none_of(audience_.watchers(), &Watcher::lacks_first_credit);
  if (!trouble ||
      (path_.repairs() &&
       !(funded && budget_.available(capture) >= failover_bytes(context_.prices(budget_), losses.size()))))
    return 0;
  const Duration interval = std::min(capture - last_capture_, kCaptureGapMax);
  buyer_.set_links(links(capture));
  const size_t bytes = sizer_.choose(
      capture, {.burst_losses = losses,
                .radio_queue_bytes = context_.radio_queue_bytes,
                .least_bytes_per_s = least_bytes_per_s(context_.prices(budget_), context_.policy()),
                .room = budget_.available_for_shrinking(capture),
                .worthwhile = resends || (!capped && buyer_.worth_shrinking(interval, capture))});
  budget_.expect_at_most(sizer_.radio_bytes_per_s());
  return bytes;
}

// Most viewers must gain by it, so that one with a weak link does not blur the others' picture.
double Granter::size_share() const {
  if (!sizer_.can_shrink() || fortunes_.empty()) return 1;
  absl::InlinedVector<double, kReceiversMax> shares;
  for (const auto& [car, fortune] : fortunes_) shares.push_back(fortune.strain.share());
  std::ranges::sort(shares);
  return shares[shares.size() / 2];
}

// A receiver does not say what it has missed, so this goes by the chances that its request was given. Bursts
// are the sizer's business. On a busy channel short messages cause the loss, and small frames only earn less.
void Granter::weigh_strain(const SentFrame& frame, Instant now) {
  for (const Watcher& watcher : audience_.watchers()) {
    const auto ask = std::ranges::find(frame.asks, watcher.car, &Ask::car);
    const bool counts =
        ask != frame.asks.end() && burst_loss(watcher, now) < kMildLoss && !context_.air.is_busy(now);
    const double weight = counts && ask->refusal == Counter::kRefusedLate ? kLateStrain : 1;
    fortune_of(watcher).strain.note(counts ? weight * ask->chance_missed() : 0);
  }
}

void Granter::begin_frame(const SourceFrame& frame, Instant now) {
  const bool small = sizer_.asked_small(frame.capture);
  if (!frames_.empty() && !frames_.back().finished) frames_.pop_back();
  std::erase_if(fortunes_, [&](const auto& each) {
    return std::ranges::count(audience_.watchers(), each.first, &Watcher::car) == 0;
  });
  if (small) small_last_ = now;
  if (small) context_.counters.add(Counter::kFramesSmall);
  for (; !frames_.empty() && frames_.front().deadline < now; frames_.pop_front()) {
    buyer_.learn_from(frames_.front(), now);
    weigh_strain(frames_.front(), now);
    if (context_.policy().direct_resend) resender_.note_need(frames_.front().lost_outside_bursts(), now);
  }
  finished_at_ = kNever;
  frames_.push_back({.number = frame.number,
                     .deadline = frame.capture + kFrameDeadline,
                     .small = small,
                     .dependants = chain_ ? chain_->dependants(!frame.reference) : 0});
}

void Granter::keep(SealedPackets made, Instant now) {
  quota_.note_sent(made.packets.size(), now);
  if (!made.packets.empty()) frames_.back().first_sent = std::min(frames_.back().first_sent, now);
  resender_.note_queued(made.packets.size(), now);
  frames_.back().unaired |= radio_dead_;
  frames_.back().add(std::move(made));
}

void Granter::finish_frame(Instant capture, size_t bytes, Instant now) {
  SentFrame& frame = frames_.back();
  sizer_.note_sent(capture, bytes);
  const Duration took = now - capture;
  const Duration usual = encode_time_.value_or(took);
  encode_time_ = usual + (took - usual) / 8;
  const Duration gap = capture - std::exchange(last_capture_, capture);
  Duration lateness = took - usual + std::max(gap - std::exchange(last_gap_, gap), 0us);
  // After small frames, receivers expect this one to be over sooner than it can be.
  if (!frame.small && now - small_last_ < kCaptureGapMax) lateness = kFirstPacketSeen;
  frame.finished = true;
  finished_at_ = now;
  frame.unseen_until = now + std::clamp(2 * lateness, 0us, kFirstPacketSeen);
  resender_.earn(bytes);
  context_.troubles.repairs.stopped_for_size = std::ranges::any_of(fortunes_, [&](const auto& each) {
    const Lateness late = each.second.journeys.lateness(now);
    return late.stopped && !late.in_doubt;
  });
}

// The time for which we were held up between the clock and the radio makes the frame later still.
void Granter::note_sent(Instant now) {
  const Instant finished = std::exchange(finished_at_, kNever);
  if (finished == kNever || frames_.empty()) return;
  Instant& until = frames_.back().unseen_until;
  until = now + std::min(until - finished + 2 * (now - finished), kFirstPacketSeen);
}

void Granter::on_resend(ByteView packet) {
  const std::optional<wire::PacketHeader> header = wire::parse_packet(packet);
  const auto frame = header ? std::ranges::find(frames_, header->frame, &SentFrame::number) : frames_.end();
  if (frame != frames_.end() && header->index < frame->packets.size() &&
      std::ranges::equal(frame->packets[header->index].bytes, packet))
    resender_.note_overheard(header->frame, {header->index, packet});
}

void Granter::on_feedback(const Watcher& watcher, const wire::Feedback& feedback, bool direct, Instant made) {
  Fortune& fortune = fortune_of(watcher);
  if (fortune.journeys.is_new_repair(feedback.repaired)) ++context_.troubles.repairs.came;
  if (feedback.delivered) fortune.journeys.observe(*feedback.delivered, feedback.sent);
  if (!feedback.requests.empty() && feedback.counter == watcher.channel.newest() &&
      std::exchange(fortune.rescues, feedback.rescues) != feedback.rescues)
    fortune.hunger.note_rescue(watcher.last_heard);
  if (feedback.resends)
    context_.air.note_contention(
        context_.channel.could_collide(feedback.resends->spacing, watcher.last_heard));
  if (feedback.resends && feedback.resends->helper != CarId{}) fortune.helped_at = watcher.last_heard;
  for (const wire::Request& request : feedback.requests) {
    const auto frame = std::ranges::find(frames_, request.frame, &SentFrame::number);
    if (frame == frames_.end()) continue;
    if (&request == &feedback.requests.back())
      fortune.shown = frame->deadline - kFrameDeadline - feedback.since_shown;
    // A receiver cannot tell a slow camera or encoder from a lost frame, but we can.
    const bool premature =
        (request.whole || request.rest) &&
        (!frame->finished ||
         feedback.sent - watcher.clock.to_peer(wire::timestamp_of(frame->unseen_until)) < 0us);
    if (premature) context_.counters.add(Counter::kRefusedPremature);
    if (!premature || request.rest)
      frame->take(watcher.car, feedback, request, direct, premature, made, context_.policy().channel);
  }
}

void Granter::note_answer(const Watcher& watcher, SiteId via, uint32_t counter, Instant now) {
  if (path_.route(watcher.car).value_or(via) != via) return;
  fortune_of(watcher).journeys.note_sent(JourneyHistory::Cargo::kAnswer, counter, watcher.its_time(now), now);
}

std::optional<SenderPath::Sounding> Granter::take_sounding(const Watcher& watcher, Instant now) {
  Fortune& fortune = fortune_of(watcher);
  const std::optional<SiteId> site = path_.route(watcher.car);
  if (!site || budget_.below_floor()) return {};
  if (now - fortune.sounded_at < kRoundGap && !path_.may_hurry(watcher.car, now)) return {};
  const Lateness late = lateness(watcher, now);
  const bool overdue = fortune.sounded_through != site || now - fortune.sounded_at >= kSoundingGap;
  const bool due = late.in_doubt
                       ? now >= late.sound_at && fortune.sounded_at < std::max(late.sound_at, now - kRoundGap)
                       : late.of_size && overdue;
  const bool padded = late.of_size || !due;
  // While repairs go on, a padded one leaves room for them.
  const auto padded_bytes = static_cast<int64_t>(2 * wire::kDatagramBytesMax);
  if (!(due || (late.spaced && overdue)) ||
      (padded && (late.stopped ? budget_.spare(now) < padded_bytes
                               : budget_.available_for_repairs(now) < 2 * padded_bytes)))
    return {};
  fortune.sounded_at = now;
  fortune.sounded_through = padded ? *site : kNoSite;
  return SenderPath::Sounding{watcher.car, *site, padded};
}

void Granter::note_sounding(const Watcher& watcher, bool padded, uint16_t number, Instant now) {
  using enum JourneyHistory::Cargo;
  fortune_of(watcher).journeys.note_sent(padded ? kSounding : kAnswer, number, watcher.its_time(now), now);
}

Lateness Granter::lateness(const Watcher& watcher, Instant now) {
  if (!watcher.proved) return {};
  JourneyHistory& journeys = fortune_of(watcher).journeys;
  if (const std::optional<SiteId> site = path_.route(watcher.car)) journeys.note_relay(*site, now);
  return journeys.lateness(now);
}

// Our own round trip has our way down in it, which no repair takes.
Duration Granter::journey_min(const Ask& ask) const {
  return std::min(path_.round_trip().least(), fortunes_.at(ask.car).journeys.usual_answer() + kJourneyError);
}

// Our round trip, unless even its least is slower than answers have been.
Journey Granter::journey_guess(const Ask& ask) const {
  const RoundTrip& trip = path_.round_trip();
  const Duration least = journey_min(ask);
  return least < trip.least() ? Journey{least, least / 3} : Journey{trip.mean(), trip.deviation()};
}

double Granter::chance(const SentFrame& frame, const Ask& ask, Instant now) {
  return fortunes_[ask.car].journeys.chance(frame.time_left(ask, now), ask.wanted.size(), journey_guess(ask),
                                            now);
}

// It will probably be late, by the last few journeys and by all of them, and no promise needs it: as an
// overdue rescue, or as the first after a stop. A frame that ends a freeze, or that others need, is worth a
// poorer chance.
bool Granter::is_long_shot(const SentFrame& frame, const Ask& ask, Instant now) {
  Fortune& fortune = fortunes_[ask.car];
  fortune.stopped = fortune.stopped || (ask.chance == 0 && fortune.journeys.is_hopeless(now));
  const double chance_min = kFramesSavedMin / (worth(ask.since_shown) + frame.dependants);
  return ask.chance < chance_min && !ask.overdue() && !fortune.stopped &&
         fortune.journeys.usual_chance(frame.time_left(ask, now), ask.wanted.size(), journey_guess(ask)) <
             chance_min;
}

void Granter::weigh_misses(Ask& ask, Instant now) {
  Hunger& hunger = fortunes_[ask.car].hunger;
  if (ask.value == 0 && !ask.refusal)
    hunger.note_miss(ask.wanted.size(), ask.chance, ask.burst_loss, 1 - ask.radio_chance);
  ask.hunger = hunger.for_repair(ask.wanted.size(), ask.chance * (1 - ask.radio_chance), now);
  ask.packets_ahead = 0;
  for (const auto& [car, other] : fortunes_)
    ask.packets_ahead = std::max(ask.packets_ahead, other.hunger.packets_ahead_of(hunger, now));
}

// Gives the chance that the radio alone brings what is wanted. A repair may be late, so its packet is resent
// too.
double Granter::resend(const SentFrame& frame, Ask& ask, Instant now) {
  if (!ask.direct || !(ask.helped || resender_.has_room(now))) return 0;
  Race& race = ask.race;
  const bool failed = race.made - ask.first_made > race.round_trip * 3 / 2;
  const double first_fails = context_.channel.is_crowded(now) ? kFirstRoundFailsInCompany : kFirstRoundFails;
  race.loss = ask.in_burst && !ask.helped ? ask.burst_loss : failed ? kLaterRoundFails : first_fails;
  const bool failed_twice = !ask.in_burst && race.made - ask.first_made > race.round_trip * 5 / 2;
  const double trusted =
      std::max(1 - kDoubtPerMiss * std::max(ask.misses - kMissesBorne, failed_twice ? 1 : 0), 0.0);
  const double chance = std::min(resender_.chance(ask.wanted.size(), race, now), trusted);
  if (ask.helped || (ask.whole && race.made - race.round_trip < frame.first_sent)) return chance;
  std::vector<Resender::Packet> packets;
  for (const auto* indexes : {&ask.wanted, &ask.awaited})
    for (const uint16_t index : *indexes) packets.push_back({index, frame.packets[index].bytes});
  if (packets.empty()) return 0;
  const auto sharers =
      std::ranges::count_if(frame.asks, [&](const Ask& each) { return each.lost[packets.front().index]; });
  const double saved = static_cast<double>(sharers) * worth(ask.since_shown) *
                       resender_.chance(packets.size(), race, now) *
                       (ask.wanted.empty() ? 1 - 0.9 * ask.chance : 1);
  return resender_.answer(frame.number, packets, race, saved, now) ? chance : 0;
}

void Granter::decide(Instant now) {
  for (SentFrame& frame : frames_) {
    if (!std::exchange(frame.has_news, false)) continue;
    frame.settle_doubts(audience_.watchers().size());
    Asks asks;
    for (Ask& ask : frame.asks) {
      if (std::exchange(ask.has_news, false)) ask.radio_chance = resend(frame, ask, now);
      if (ask.wanted.empty() || ask.radio_chance > kRadioSure || !path_.repairs()) continue;
      fortunes_[ask.car].journeys.note_asked(frame.number, frame.time_left(ask, now), now);
      if (const std::optional<Counter> reason = obstacle(frame, ask, now)) {
        ask.refuse(*reason, context_.counters);
      } else if (asks.size() < kReceiversMax) {
        ask.route = *path_.route(ask.car);
        ask.chance = chance(frame, ask, now);
        weigh_misses(ask, now);
        if (is_long_shot(frame, ask, now))
          ask.refuse(Counter::kRefusedLate, context_.counters);
        else
          asks.push_back(&ask);
      }
    }
    buyer_.set_links(links(now));
    // Receivers nearly always share a relay. Each other one has nothing that was uploaded before.
    while (!asks.empty()) {
      const SiteId site = asks.front()->route;
      const auto there = std::ranges::stable_partition(asks, [&](Ask* ask) { return ask->route != site; });
      const Asks chosen = buyer_.choose(frame, Asks(there.begin(), there.end()), now);
      if (!chosen.empty()) grant(frame, site, chosen, now);
      asks.erase(there.begin(), there.end());
    }
    for (const Ask& ask : frame.asks) {
      if (ask.refusal && !ask.wanted.empty()) refusals_.note(ask.car, *ask.refusal, now);
    }
  }
  resender_.tick(now);
}

std::optional<Counter> Granter::obstacle(const SentFrame& frame, const Ask& ask, Instant now) const {
  if (budget_.below_floor()) return Counter::kRefusedFloor;
  if (frame.unaired || ask.unreachable || !path_.route(ask.car)) return Counter::kRefusedNoPath;
  if (!path_.may_risk(ask.car, *path_.route(ask.car), now)) return Counter::kRefusedNoPath;
  if (ask.wanted.size() > quota_.left(ask.car, now)) return Counter::kRefusedHalf;
  if (frame.deadline - now <= journey_min(ask)) return Counter::kRefusedLate;
  return {};
}

bool Granter::chain_broken() const {
  const auto forsaken = [](const Ask& ask) { return ask.refusal && !ask.wanted.empty(); };
  return chain_ && !frames_.empty() && std::ranges::any_of(frames_.back().asks, forsaken);
}

bool Granter::large_refused(Instant now) const {
  return frames_.empty() || !path_.repairs() ||
         buyer_.large_refused(frames_.back(), now - small_last_ < kFreeze, now);
}

void Granter::grant(SentFrame& frame, SiteId site, const Asks& asks, Instant now) {
  // Neither leg sends what could not arrive in time. The relay's limit is the deadline on its own clock,
  // which our bound on that clock makes early by the quickest way down.
  Instant send_by = kLongAgo;
  for (const Ask* ask : asks) send_by = std::max(send_by, frame.deadline - journey_min(*ask));
  const Duration decode_time = (*std::ranges::min_element(asks, {}, &Ask::decode_time))->decode_time;
  wire::Grant grant{path_.to_relay_clock(site, now),
                    path_.to_relay_clock(site, frame.deadline - decode_time)};
  std::vector<wire::Release> releases;
  size_t bytes = 0;
  Bytes body;
  ByteWriter out(body);
  const auto send = [&](wire::Kind kind) {
    bytes += context_.prices(budget_).billed_up(body.size());
    path_.send(site, kind, body, now, send_by);
    body.clear();
  };

  for (uint16_t index = 0; index < static_cast<uint16_t>(frame.packets.size()); ++index) {
    SentPacket& packet = frame.packets[index];
    grant.receivers.clear();
    for (Ask* ask : asks) {
      if (!ask->wants(index)) continue;
      SIDELINK_ASSERT(!ask->granted[index]);
      ask->granted[index] = true;
      grant.receivers.push_back(ask->car);
    }
    if (grant.receivers.empty()) continue;
    bytes += grant.receivers.size() * context_.prices(budget_).billed_down(packet.bytes.size());
    context_.counters.add(Counter::kPacketsGranted, grant.receivers.size());
    if (!packet.is_at(site)) {
      packet.uploaded_to.push_back(site);
      context_.counters.add(Counter::kPacketsUploaded);
      wire::put_upload(out, grant, packet.bytes);
      send(wire::Kind::kUpload);
      continue;
    }
    auto release = std::ranges::find_if(
        releases, [&](const wire::Release& each) { return each.grant.receivers == grant.receivers; });
    if (release == releases.end()) release = releases.insert(release, {grant, frame.number});
    release->packets.push_back(index);
  }
  for (const wire::Release& release : releases) {
    wire::put_release(out, release);
    send(wire::Kind::kRelease);
  }
  budget_.spend(static_cast<int64_t>(bytes));
  for (const Watcher& watcher : audience_.watchers()) {
    const auto ask = std::ranges::find(asks, watcher.car, &Ask::car);
    if (ask == asks.end()) continue;
    JourneyHistory& journeys = fortune_of(watcher).journeys;
    journeys.note_sent(JourneyHistory::Cargo::kRepair, frame.number, watcher.its_time(now), now);
    journeys.note_packets((*ask)->wanted.size());
  }
  for (Ask* ask : asks) {
    path_.note_granted(ask->car, site, frame.number, now);
    fortunes_[ask->car].hunger.note_granted(now);
    fortunes_[ask->car].stopped = false;
    ++context_.troubles.repairs.granted;
    quota_.note_granted(ask->car, ask->wanted.size(), now);
    ask->wanted.clear();
  }
}

}  // namespace sidelink::car
