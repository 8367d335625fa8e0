#include "car/sending/sender.h"

namespace sidelink::car {
namespace {

constexpr Duration kRejoinWait = 6s;  // longer than a collision burst

// Judging whether large frames can be afforded takes a pass over the whole window, so a verdict is kept.
constexpr Duration kLargeJudgedFor = 250ms;

// Misled receivers get one notice for so much video. A thin stream that skips pictures all the time would
// else spend a tenth of its air on saying so.
constexpr double kVideoBytesPerMisled = 10'000;
constexpr int kMisledSaved = 4 * kReceiversMax;

// At 25 or 30 frames a second a gap can be exactly the longest allowed, and a fast clock must not end the
// stream.
constexpr Duration kGapSlack = kCaptureGapMax / wire::ClockBound::kDriftDivisor;

// Of feedback that came over cellular. A probe's wants a notice whenever the direct link has brought none for
// a round, and a request names single packets only if others have come.
bool shows_that_we_are_heard(const wire::Feedback& feedback) {
  if (feedback.requests.empty()) return !feedback.notice_wanted;
  return feedback.burst_loss == 0 && !feedback.requests.back().whole;
}

}  // namespace

Sender::Sender(Context& context, RelayLink& link, const SourceInfo& source)
    : context_(context),
      source_(source),
      stream_(make_stream_id({}, context.entropy.next())),
      budget_(context.policy().budget_share, source.floor_bytes_per_s),
      path_(context, link, stream_, budget_, source.full_bytes_per_s(), source.floor_bytes_per_s),
      inquiry_(context, link, stream_) {}

bool Sender::continues(Instant capture) const {
  return !stopped_ &&
         (!begun() || (capture >= last_capture_ && capture - last_capture_ <= kCaptureGapMax + kGapSlack));
}

bool Sender::follows(FrameNumber number) const {
  return !begun() || (wire::ahead(number, newest_) > 0 && frame_count_ + (number - newest_) < INT32_MAX);
}

Instant Sender::ends_at() const {
  if (!begun()) return stopped_ ? kLongAgo : kNever;
  if (!watched() && last_capture_ >= rejoins_until_ && !owes_video()) return kLongAgo;
  // A frame captured inside the gap may still be in the encoder, or have waited in the camera while we
  // stalled.
  if (!stopped_) return gap_seen_at_ == kNever ? kNever : gap_seen_at_ + kFrameDeadline;
  const bool repairable =
      receiver_count() > 0 && (context_.policy().repair || context_.policy().direct_resend);
  return repairable ? last_capture_ + kFrameDeadline : kLongAgo;
}

// For a viewer that comes back into range, the stream has only had a gap, and the cap holds across it. So the
// stream stops spending first, and stops its video once that has paid for every window.
void Sender::wind_down(Instant now) {
  if (!audience_.has_absentee() || !path_.lends()) return;
  path_.end(now);
  quiet_from_ = now + kLastReportsTake;
}

bool Sender::owes_video() const {
  if (!audience_.has_absentee()) return false;
  return path_.lends() || (quiet_from_ != kNever && !budget_.is_paid_up(quiet_from_));
}

Instant Sender::next_wakeup() const {
  if (granter_.has_news()) return kLongAgo;
  const bool times_gap = begun() && !stopped_ && gap_seen_at_ == kNever;
  return std::min({ends_at(), path_.next_wakeup(), granter_.next_wakeup(), notice_wait_.at,
                   times_gap ? last_capture_ + kCaptureGapMax : kNever});
}

bool Sender::wanted(const SourceFrame& frame, Instant now) const {
  const bool stale = !frame.reference && now > frame.capture + kFrameDeadline;
  return (begun() || (watched() && context_.channel.has_place())) && !stale;
}

void Sender::send_piece(const SourceFrame& piece, uint8_t index, Instant now) {
  if (index == 0) open_frame(piece, now);
  frame_bytes_ += piece.bytes.size();
  if (outlet_ == Outlet::kAir) transmit(piece, now);
  if (outlet_ == Outlet::kGathered) held_.push_back(piece);
  if (piece.more) return;

  granter_.ration().note_sent(piece.capture, frame_bytes_, piece.coverage);
  if (const Outlet outlet = std::exchange(outlet_, Outlet::kNone); outlet == Outlet::kAir) {
    earn(frame_bytes_, now);
    finish_frame(frame_bytes_, now);
  } else if (outlet == Outlet::kGathered && wanted(piece, now)) {
    transmit_held(now);
  } else if (piece.reference) {
    held_.clear();
  } else {
    budget_.note_frame_held_back(piece.capture);
  }
  // After the frame, so that it never delays one.
  advertiser_.advertise(audience_.vacancy(now), now);
}

void Sender::open_frame(const SourceFrame& frame, Instant now) {
  audience_.expire(now);
  context_.channel.set_viewers(receiver_count());
  if (watched()) context_.channel.set_wish(audience_.wish(now));
  watched() ? context_.channel.note_wanted(now) : wind_down(now);
  outlet_ = Outlet::kNone;
  if (wanted(frame, now) && !held_.empty() && !held_.back().more && held_.back().number == frame.reference &&
      follows(held_.back().number))
    transmit_held(now);
  held_.clear();
  frame_bytes_ = 0;
  last_capture_ = frame.capture;
  gap_seen_at_ = kNever;
  outlet_ = begun() && wanted(frame, now) ? Outlet::kAir : Outlet::kGathered;
  if (outlet_ != Outlet::kAir) return;
  // Notices count this frame, or a receiver that awaits it would take them for word of a stalled camera.
  number_frame(frame, now);
  repeat_new_key(now);
  notify_ahead(now);
  begin_packets(frame, now);
}

void Sender::skip_frame(Instant now) {
  outlet_ = Outlet::kNone;
  held_.clear();
  advertiser_.advertise(audience_.vacancy(now), now);
}

void Sender::transmit_held(Instant now) {
  const std::vector<SourceFrame> pieces = std::exchange(held_, {});
  size_t bytes = 0;
  for (const SourceFrame& piece : pieces) bytes += piece.bytes.size();
  number_frame(pieces.front(), now);
  earn(bytes, now);
  answer_joins(now);
  begin_packets(pieces.front(), now);
  for (const SourceFrame& piece : pieces) transmit(piece, now);
  finish_frame(bytes, now);
}

void Sender::number_frame(const SourceFrame& frame, Instant now) {
  // If the receivers all left while we stalled, this frame begins a new stream in all but name.
  if (frame_count_ != 0 && frame.capture - newest_capture_ > kCaptureGapMax) {
    budget_.freeze_savings();
    resumed_at_ = now;
  }
  frame_count_ += frame_count_ == 0 ? 1 : frame.number - newest_;
  newest_ = frame.number;
  references_.note_frame(frame, frame_count_, now);
  newest_capture_ = frame.capture;
}

void Sender::earn(size_t bytes, Instant now) {
  budget_.on_frame(newest_capture_, bytes, now, sizes_.asked_small(newest_capture_));
  context_.counters.add(Counter::kFramesSent);
  count_aired(now);
  if (budget_.below_floor()) context_.counters.add(Counter::kFramesBelowFloor);
}

void Sender::count_aired(Instant now) {
  if (budget_.aired() <= aired_counted_) return;
  const auto bytes = static_cast<size_t>(budget_.aired() - std::exchange(aired_counted_, budget_.aired()));
  context_.counters.add(Counter::kStreamBytes, bytes);
  inquiry_.on_video(bytes, now);
}

void Sender::note_unaired(size_t video_bytes, bool radio_dead) {
  granter_.set_radio_dead(radio_dead);
  unaired_bytes_ += video_bytes;
  if (unaired_bytes_ > 0 && outlet_ != Outlet::kAir) budget_.take_back(std::exchange(unaired_bytes_, 0));
}

// A young stream has nothing but its newest frame with which to find a path, so that is put to use at once.
void Sender::note_waiting_video(size_t bytes, Instant now) {
  budget_.set_waiting(bytes + unaired_bytes_);
  if (budget_.aired() <= aired_counted_) return;
  count_aired(now);
  if (bytes > 0 || !path_.repairs()) return;
  update_path(now);
  answer_probes(now);
  for (Watcher* watcher : audience_.welcomed(now)) {
    if (audience_.is_short_of_credit(*watcher, now)) notify(*watcher, now);
  }
}

void Sender::begin_packets(const SourceFrame& frame, Instant now) {
  packetizer_.begin(frame, audience_.recipients(now));
  granter_.begin_frame(frame, now);
}

void Sender::transmit(const SourceFrame& piece, Instant now) {
  SealedPackets made = packetizer_.add(piece, piece.annex);
  for (const ByteView packet : made.packets) {
    Bytes& datagram = context_.output.direct.emplace_back(wire::begin_direct(wire::Kind::kVideo, stream_));
    ByteWriter(datagram).put_bytes(packet);
  }
  granter_.keep(std::move(made), now);
}

void Sender::finish_frame(size_t bytes, Instant now) {
  granter_.finish_frame(newest_capture_, bytes, now);
  answer_joins(now);
  audience_.repeat_welcomes(now);
  inquiry_.tick(now);  // no timer wakes a sender without a path
  if (!path_.repairs()) return;
  update_path(now);
  answer_probes(now);
  for (Watcher& watcher : audience_.watchers()) {
    if (path_.take_reminder(watcher.car, now) && audience_.advance_credit(watcher, now))
      path_.tell({.car = watcher.car, .notice = seal(watcher, {}, false, now)}, now);
    const std::optional<SenderPath::Sounding> sounding = granter_.take_sounding(watcher, now);
    if (const std::optional<uint16_t> number = sounding ? sound(watcher, *sounding, now) : std::nullopt)
      granter_.note_sounding(watcher, sounding->padded, *number, now);
  }
  // A receiver that is in trouble may have no credit left, or may not have heard where the stream's relay is.
  // A shared channel's ration passes only the first notices, so each receiver is first by turns.
  std::vector<Watcher*> in_turn = audience_.welcomed(now);
  if (!in_turn.empty()) std::swap(in_turn.front(), in_turn[mix(frame_count_) % in_turn.size()]);
  for (Watcher* watcher : in_turn) {
    if (audience_.is_short_of_credit(*watcher, now) || watcher->blind(now) || path_.misses(watcher->car) ||
        path_.summons(watcher->car, now))
      notify(*watcher, now);
  }
}

ReferenceState Sender::references(Instant capture) {
  ReferenceState state = sizes_.choose(capture, begun(), key_wanted(capture));
  if (begun() && !state.skip_wanted) references_.choose(state, capture, outlet_ == Outlet::kNone);
  return state;
}

void Sender::on_join(const wire::DirectDatagram& join, Instant arrived, Instant now) {
  const bool was_asked_for = audience_.is_asked_for(now);
  if (!audience_.on_join(join, advertiser_, arrived, now)) return;
  if (was_asked_for && !audience_.is_asked_for(now) &&
      context_.channel.standing() == wire::Standing::kWaiting)
    context_.channel.leave(now);
  context_.channel.set_wish(audience_.wish(now));
  if (watched()) context_.channel.note_wanted(now);
  // A welcome vouches only for finished frames, so it waits for one that is being encoded.
  if (outlet_ != Outlet::kNone) return;
  if (begun()) return answer_joins(now);
  // Other streams must hear of this one before its first frame, which will then have a turn.
  if (context_.channel.hears_offers(now)) return advertiser_.advertise(audience_.vacancy(now), now);
  if (!held_.empty() && wanted(held_.back(), now) && now < held_.back().capture + kFrameDeadline / 2)
    transmit_held(now);
}

void Sender::answer_joins(Instant now) {
  const wire::Notice::Timing timing{.newest = newest_, .capture = wire::timestamp_of(newest_capture_)};
  if (watched() && path_.thin() && path_.affordable()) {
    budget_.spend(static_cast<int64_t>(kReceiversMax + 1) * inquiry_.spent_lately_max(now));
    inquiry_.end();
  }
  if (watched()) path_.begin(now);
  const wire::InquiryTerms terms =
      inquiry_terms(context_.policy().budget_share, source_, context_.prices(budget_));
  if (path_.thin() || (watched() && !context_.policy().repair)) inquiry_.begin_without_path(terms, now);
  wire::Welcome welcome{.codec = source_.codec, .timing = timing};
  if (!path_.lends()) {
    const double full_window = std::max(source_.full_bytes_per_s(), 1.0) * to_seconds(InquiryPurse::kWindow);
    welcome.inquiry_share = std::min(terms.share, static_cast<double>(terms.bytes_max) / full_window);
    if (*welcome.inquiry_share < terms.share) welcome.inquiry_terms = terms;
  }
  audience_.answer_joins(welcome, packetizer_, now);
}

void Sender::on_direct_feedback(CarId car, ByteView sealed, Instant arrived, Instant now) {
  on_feedback(car, sealed, true, arrived, now);
}

void Sender::on_cellular(const RelayLink::Delivery& delivery, Instant now) {
  budget_.note_answered(delivery.asked);
  inquiry_.on_cellular(delivery);
  if (delivery.place.stream != stream_ || delivery.place.sender != context_.id() || !path_.repairs()) return;
  update_path(now);
  path_.on_delivery(delivery, now);
  for (const wire::Probe& probe : delivery.message.probes) on_probe(probe, delivery.arrived, now);
  update_path(now);
  answer_probes(now);
}

std::optional<uint16_t> Sender::sound(Watcher& watcher, const SenderPath::Sounding& sounding, Instant now) {
  const Bytes notice = sounding.padded ? seal(watcher, {}, false, now, wire::kSealedBytesMax) : Bytes{};
  return path_.sound(sounding, notice, now);
}

void Sender::on_probe(const wire::Probe& probe, Instant arrived, Instant now) {
  if (!probe.feedback.empty()) on_feedback(probe.car, probe.feedback, false, arrived, now);
  for (Watcher* watcher : audience_.welcomed(now)) {
    if (watcher->car == probe.car) audience_.note_probe(*watcher, probe, arrived);
  }
}

void Sender::on_feedback(CarId car, ByteView sealed, bool direct, Instant arrived, Instant now) {
  const std::optional<wire::Feedback> feedback = wire::parse_feedback(sealed);
  if (!feedback) context_.counters.add(Counter::kMalformed);
  Watcher* watcher = feedback ? audience_.open(car, sealed, *feedback, arrived, now) : nullptr;
  // It then asks to join again, and is refused with the reason.
  if (Watcher* loser = audience_.take_loser()) send_notice(*loser, {.rejoin = true}, now);
  if (watcher == nullptr) return;
  if (feedback->leaving) return audience_.leave(car, now);
  watcher->clock.observe({feedback->sent, wire::timestamp_of(arrived)});
  const Instant sent = arrived - (watcher->clock.to_peer(wire::timestamp_of(arrived)) - feedback->sent);
  if (watcher->welcomed < resumed_at_ && arrived > resumed_at_) budget_.release_savings();
  if (direct || shows_that_we_are_heard(*feedback))
    watcher->last_in_range = std::max(watcher->last_in_range, arrived);
  if (direct) {
    watcher->last_direct = arrived;
    audience_.note_wish(car, feedback->wish);
    if (feedback->notice_wanted) watcher->clock_gain = feedback->clock_gain;
    context_.channel.note_sightings(feedback->sightings, sent);
    context_.troubles.note_receiver(car, feedback->trouble, arrived);
  }
  if (feedback->counter == watcher->channel.newest()) path_.note_repaired(car, feedback->repaired, sent, now);
  if (const auto& newest = feedback->delivered; newest && !newest->repair) {
    const Instant came = now - (watcher->its_time(now) - newest->arrived);
    // The sounding that brings repairs to a relay also proves that they can be in time there.
    if (const std::optional<Instant> padded = path_.note_arrival(car, newest->number, came, now))
      granter_.note_sounding(*watcher, true, newest->number, *padded);
  }

  if (!feedback->requests.empty()) context_.channel.note_damage(feedback->requests.back().frame);
  granter_.on_feedback(*watcher, *feedback, direct, sent);
  const bool asks_ahead = std::ranges::any_of(feedback->requests, [&](const wire::Request& request) {
    return wire::ahead(request.frame, newest_) > 0;
  });
  // A receiver that asks for a frame that does not exist has taken a stalled camera for a dead link. After
  // a pause of ours many such requests are waiting, and one notice answers them all.
  const bool misled = asks_ahead && arrived >= watcher->last_notice;
  const Duration gap =
      from_seconds(kVideoBytesPerMisled / std::max(budget_.stream_bytes_per_s(), kVideoBytesPerMisled));
  if (direct && (feedback->notice_wanted || (misled && misled_ration_.take(gap, kMisledSaved, now))))
    notify(*watcher, now);
  if (!direct && feedback->notice_wanted) watcher->wants_notice = true;
}

// Answers that cannot be paid for wait for the next frames' earnings, which is cheaper than more probes.
void Sender::answer_probes(Instant now) {
  for (auto site = path_.owes_answers(); site && answer_probes_at(*site, now);) site = path_.owes_answers();
}

bool Sender::answer_probes_at(SiteId site, Instant now) {
  wire::Answers answers = path_.answers_owed(site, now);
  const std::vector<Watcher*> welcomed = audience_.welcomed(now);
  const auto watcher_of = [&](const wire::Answer& answer) -> Watcher& {
    return **std::ranges::find(welcomed, answer.car, &Watcher::car);
  };
  std::array<Bytes, kReceiversMax> notices;
  for (size_t i = 0; i < answers.size(); ++i) {
    // Only a receiver that the direct link does not serve needs its notices this way.
    Watcher& watcher = watcher_of(answers[i]);
    if (watcher.wants_notice || now - watcher.last_direct > (answers[i].greeted ? 1 : 2) * kBlindAfter)
      answers[i].notice = notices[i] = seal(watcher, {}, false, now);
  }
  if (!path_.send_answers(site, answers, now)) return false;
  for (const wire::Answer& answer : answers) {
    watcher_of(answer).wants_notice = false;
    granter_.note_answer(watcher_of(answer), site, *answer.echo, now);
  }
  return true;
}

Bytes Sender::seal(Watcher& watcher, wire::Notice notice, bool direct, Instant now, size_t padded_to) {
  if (!notice.ended) audience_.renew_credit(watcher, now);
  notice.counter = watcher.channel.counter();
  if (direct) notice.trouble = context_.own_trouble();
  if (direct) notice.sent = wire::timestamp_of(now);
  if (direct) notice.shared_time = context_.shared_time_at(now);
  // A notice that already tells a car to join again is for one that has no place.
  // The key must come last, so a padded one has none.
  if (watcher.key_changed && (direct || padded_to == 0) && !std::exchange(notice.rejoin, true))
    notice.key = packetizer_.key();
  notice.refusal = path_.paused() ? MissCause::kRepairsOff : granter_.refusal(watcher.car, now);
  notice.credit = watcher.credit;
  notice.receivers = static_cast<uint8_t>(receiver_count());
  const std::optional<SenderPath::Summons> summons = path_.summons(watcher.car, now);
  notice.site = summons ? summons->site : path_.named(watcher.car);
  if (summons) notice.summons = summons->number;
  if (!direct || now - large_judged_at_ >= kLargeJudgedFor) {
    large_refused_ = granter_.large_refused(now);
    large_judged_at_ = now;
  }
  notice.large_refused = large_refused_;
  if (direct || watcher.blind(now))
    notice.timing = {*watcher.clock.best(), newest_, wire::timestamp_of(newest_capture_)};

  Bytes datagram = direct ? wire::begin_direct(wire::Kind::kNotice, stream_, watcher.car) : Bytes{};
  const size_t start = datagram.size();
  ByteWriter out(datagram);
  wire::put_notice(out, notice);
  if (padded_to > 0) datagram.resize(padded_to - wire::kTagBytes);
  watcher.channel.seal(datagram, start, notice.key ? sizeof(wire::Key) : 0);
  watcher.last_notice = now;
  return datagram;
}

void Sender::notify(Watcher& watcher, Instant now) {
  if (!context_.channel.is_crowded(now)) return send_notice(watcher, {}, now);
  if (watcher.notice_waits || !context_.channel.admits(Sort::kNotice, notice_ration_, now)) return;
  watcher.notice_waits = true;
  notice_wait_.begin(now, kRoutineWaitMax);
}

// A swamped radio drops whatever follows a frame, and a receiver cannot look for a path without credit.
void Sender::notify_ahead(Instant now) {
  if (!path_.repairs() || !context_.channel.is_crowded(now)) return;
  const std::vector<Watcher*> welcomed = audience_.welcomed(now);
  Watcher* watcher = welcomed.empty() ? nullptr : welcomed[mix(frame_count_) % welcomed.size()];
  if (watcher && path_.misses(watcher->car) && context_.channel.admits(Sort::kNotice, notice_ration_, now))
    send_notice(*watcher, {}, now);
}

void Sender::send_notice(Watcher& watcher, const wire::Notice& notice, Instant now) {
  context_.output.direct.push_back(seal(watcher, notice, true, now));
}

void Sender::update_path(Instant now) {
  absl::InlinedVector<SenderPath::ReceiverNews, kReceiversMax> receivers;
  for (const Watcher* watcher : audience_.welcomed(now)) {
    const wire::Feedback& said = watcher->state;
    const bool blind = watcher->blind(now);
    const Lateness lateness = granter_.lateness(*watcher, now);
    receivers.push_back({.car = watcher->car,
                         .writer = watcher->writer,
                         .credential = watcher->credential,
                         .home = blind ? kNoSite : said.site,
                         .offline = said.unreachable && !said.searching,
                         .blind = blind || watcher->deaf(),
                         .searching_at = said.searching ? watcher->last_direct : kLongAgo,
                         .allowed = lateness.allowed,
                         .answer = lateness.answer,
                         .asked_at = lateness.asked_at,
                         .late = lateness.lasts(),
                         .of_size = lateness.of_size});
  }
  path_.set_receivers(receivers, now);
  path_.set_income(budget_.income_per_s());
  budget_.set_upkeep(path_.upkeep_bytes_per_s(now),
                     failover_bytes(context_.prices(budget_), receivers.size()));
}

void Sender::end(Instant now) {
  // Neighbours learn from these notices that it neither sends nor waits, so there is one even if nobody
  // watches. One that names the car itself says that no stream follows.
  if ((stopped_ || receiver_count() == 0) && context_.channel.standing() != wire::Standing::kIdle &&
      context_.channel.hears_offers(now)) {
    if (stopped_) context_.channel.leave(now);
    Bytes datagram = wire::begin_direct(wire::Kind::kNotice, stream_, stopped_ ? context_.id() : CarId{});
    ByteWriter out(datagram);
    wire::put_notice(out, {.ended = true});
    out.put_bytes(std::array<uint8_t, wire::kTagBytes>{});
    context_.output.direct.insert(context_.output.direct.end(), 2, datagram);
  }
  for (int copy = 0; copy < 2; ++copy) {
    for (Watcher& watcher : audience_.watchers()) send_notice(watcher, {.ended = true}, now);
  }
  for (Watcher& watcher : audience_.watchers()) {
    send_notice(watcher, {.ended = true}, now);
    if (watcher.blind(now))
      path_.tell({.car = watcher.car, .notice = seal(watcher, {.ended = true}, false, now)}, now);
  }
  path_.end(now);
  inquiry_.end();
}

void Sender::drop_invalid(Instant now) {
  if (!audience_.has_invalid()) return;
  // It knows the stream's key, so the others get a new one.
  packetizer_.change_key();
  rejoins_until_ = now + kRejoinWait;
  granter_.forget_all();
  if (outlet_ == Outlet::kAir) outlet_ = Outlet::kNone;
  for (Watcher* watcher : audience_.welcomed(now)) {
    if (!context_.trust.still_valid(watcher->credential, context_.wall))
      send_notice(*watcher, {.rejoin = true}, now);
  }
  audience_.note_new_key(now);
  for (Watcher* watcher : audience_.welcomed(now)) {
    if (watcher->blind(now) || watcher->deaf())
      path_.tell({.car = watcher->car, .notice = seal(*watcher, {}, false, now)}, now);
  }
  repeat_new_key(now);
}

// A receiver that has missed the change of key can open nothing, so it is told again ahead of each frame.
// After that, its usual notices tell it.
void Sender::repeat_new_key(Instant now) {
  if (now >= rejoins_until_) return;
  for (Watcher* watcher : audience_.welcomed(now)) {
    if (watcher->key_changed) send_notice(*watcher, {}, now);
  }
}

void Sender::tick(Instant now) {
  if (begun() && now >= last_capture_ + kCaptureGapMax) gap_seen_at_ = std::min(gap_seen_at_, now);
  if (path_.follow_pause(now)) {
    if (path_.repairs()) update_path(now);
    for (Watcher* watcher : audience_.welcomed(now)) notify(*watcher, now);
  }
  inquiry_.set_paused(path_.paused() ? &budget_ : nullptr, now);
  granter_.decide(now);
  if (context_.channel.gap_has_come(notice_wait_, now)) {
    for (Watcher* watcher : audience_.welcomed(now)) {
      if (std::exchange(watcher->notice_waits, false)) send_notice(*watcher, {}, now);
    }
  }
  const bool path_ticks = now >= path_.next_wakeup();
  path_.tick(now);
  inquiry_.tick(now);
  if (!path_ticks) return;
  for (Watcher* watcher : audience_.welcomed(now)) {
    if (path_.take_news(watcher->car)) notify(*watcher, now);
    if (const auto sounding = path_.sounding_owed(now); sounding && sounding->car == watcher->car)
      sound(*watcher, *sounding, now);
  }
}

}  // namespace sidelink::car
