#include "car/sending/sender.h"

namespace sidelink::car {
namespace {

constexpr Duration kRejoinWait = 6s;      // longer than a collision burst
constexpr Duration kHoldingLife = 250ms;  // it takes a pass over the whole window to judge
constexpr Duration kReminderGap = 500ms;
constexpr Duration kReminderGapBlind = 250ms;
constexpr Duration kRemindedFor = 8s;
constexpr Duration kAcknowledgerSilenceMax = 1s;

// A wish for a key frame that was sent before the last one could have arrived is already met.
constexpr Duration kKeyFrameFlight = 55ms;

}  // namespace

Sender::Sender(Context& context, RelayLink& link, const SourceInfo& source)
    : context_(context),
      link_(link),
      source_(source),
      stream_(make_stream_id(std::chrono::floor<std::chrono::days>(context.wall), context.entropy.next())),
      budget_(context.policy().budget_share, source.floor_bytes_per_s),
      disturbances_told_(link.disturbances()) {}

bool Sender::continues(Instant capture) const {
  return !stopped_ && (!begun() || (capture >= last_capture_ && capture - last_capture_ <= kCaptureGapMax));
}

bool Sender::follows(FrameNumber number) const {
  return !begun() || (wire::ahead(number, newest_) > 0 && frame_count_ + (number - newest_) < INT32_MAX);
}

Instant Sender::ends_at() const {
  if (!begun()) return stopped_ ? kLongAgo : kNever;
  if (!watched() && last_capture_ >= rejoins_until_) return kLongAgo;
  // A frame captured inside the gap may still be in the encoder, or have waited in the camera while we
  // stalled.
  if (!stopped_) return gap_seen_at_ == kNever ? kNever : gap_seen_at_ + kFrameDeadline;
  const bool repairable =
      receiver_count() > 0 && (context_.policy().repair || context_.policy().direct_resend);
  return repairable ? last_capture_ + kFrameDeadline : kLongAgo;
}

Instant Sender::next_wakeup() const {
  if (granter_.has_news()) return kLongAgo;
  const bool times_gap = begun() && !stopped_ && gap_seen_at_ == kNever;
  return std::min(ends_at(), times_gap ? last_capture_ + kCaptureGapMax : kNever);
}

void Sender::send_frame(const SourceFrame& frame, Instant now) {
  audience_.expire(now);
  const std::optional<SourceFrame> held = std::exchange(held_, std::nullopt);
  const bool stale = !frame.reference && now > frame.capture + kFrameDeadline;
  if ((begun() || watched()) && !stale) {
    if (held && held->number == frame.reference && follows(held->number)) transmit(*held, now);
    transmit(frame, now);
  } else if (!frame.reference) {
    held_ = frame;
  }
  last_capture_ = frame.capture;
  gap_seen_at_ = kNever;
  // After the frame, so that it never delays one.
  advertiser_.advertise(!audience_.has_room_for(context_.id(), now), now);
}

void Sender::skip_frame(Instant now) {
  held_.reset();
  advertiser_.advertise(!audience_.has_room_for(context_.id(), now), now);
}

void Sender::transmit(const SourceFrame& frame, Instant now) {
  frame_count_ += frame_count_ == 0 ? 1 : frame.number - newest_;
  newest_ = frame.number;
  newest_capture_ = frame.capture;
  if (!frame.reference) last_key_capture_ = frame.capture;
  budget_.on_frame(frame.capture, frame.bytes.size(), now, granter_.asked_small(frame.capture));
  context_.counters.add(Counter::kFramesSent);
  context_.counters.add(Counter::kStreamBytes, frame.bytes.size());
  if (budget_.below_floor()) context_.counters.add(Counter::kFramesBelowFloor);
  answer_joins(now);

  Packetizer::Packets made = packetizer_.seal(frame, audience_.viewers(now));
  for (const SentPacket& packet : made.packets) {
    Bytes& datagram = context_.output.direct.emplace_back(wire::begin_direct(wire::Kind::kVideo, stream_));
    ByteWriter(datagram).put_bytes(packet.bytes);
  }
  granter_.keep(frame, std::move(made.sealed), std::move(made.packets), now);

  for (Watcher& watcher : audience_.watchers()) remind(watcher, now);
  for (Watcher* watcher : audience_.unproved(now)) {
    if (watcher->blind(now)) remind(*watcher, now);
  }
}

ReferenceState Sender::references(Instant capture) {
  if (!begun()) return {};
  ReferenceState state{.key_wanted = granter_.chain_broken(),
                       .newest = newest_,
                       .decoded = frame_count_ < 64 ? (uint64_t{1} << frame_count_) - 1 : UINT64_MAX};
  for (const Watcher& watcher : audience_.watchers()) {
    if (capture - watcher.last_heard > kAcknowledgerSilenceMax) continue;
    if (watcher.key_wanted_at - last_key_capture_ > kKeyFrameFlight) state.key_wanted = true;
    const uint32_t behind = watcher.decoded ? newest_ - watcher.decoded->newest : UINT32_MAX;
    state.decoded &= behind < 64 ? uint64_t{watcher.decoded->mask} << behind : 0;
  }
  state.bytes_wanted = granter_.size_wanted(capture);
  state.small = state.bytes_wanted > 0;
  return state;
}

void Sender::on_join(const wire::DirectDatagram& join, Instant arrived, Instant now) {
  audience_.on_join(join, advertiser_, arrived, now);
  if (begun()) return answer_joins(now);
  if (watched() && held_ && now < held_->capture + kFrameDeadline / 2)
    transmit(*std::exchange(held_, std::nullopt), now);
}

void Sender::answer_joins(Instant now) {
  const wire::Notice::Timing timing{.newest = newest_, .capture = wire::stamp(newest_capture_)};
  audience_.answer_joins({.codec = source_.codec, .timing = timing}, packetizer_, now);
  if (audience_.anyone_welcomed()) link_.join(stream_, context_.id(), budget_, now);
}

void Sender::on_feedback(CarId car, ByteView sealed, bool direct, Instant arrived, Instant now) {
  const std::optional<wire::Feedback> feedback = wire::parse_feedback(sealed);
  if (!feedback) return context_.counters.add(Counter::kMalformed);
  const Watcher* known = audience_.find(car);
  const bool was_searching = known == nullptr || known->state.searching;
  Watcher* watcher = audience_.open(car, sealed, *feedback, arrived, now);
  if (watcher == nullptr) return;
  if (feedback->leaving) return audience_.leave(car, now);
  (direct ? watcher->last_direct : watcher->last_cellular) = arrived;
  if (watcher->state.searching && !was_searching) link_.check_relay(now);

  granter_.on_feedback(*watcher, *feedback, direct);
  const bool asks_ahead = std::ranges::any_of(feedback->requests, [&](const wire::Request& request) {
    return wire::ahead(request.frame, newest_) > 0;
  });
  // A receiver that asks for a frame that does not exist has taken a stalled camera for a dead link.
  if (feedback->notice_wanted || (asks_ahead && direct)) {
    notify(*watcher, {.echo = static_cast<uint16_t>(feedback->counter), .answer = true}, direct, now);
  }
}

void Sender::notify(Watcher& watcher, wire::Notice notice, bool direct, Instant now) {
  if (!direct && !link_.usable(stream_, now)) return;
  if (!notice.ended) audience_.renew_credit(watcher, now);
  notice.counter = watcher.channel.counter();
  notice.credit = watcher.credit;
  notice.receivers = static_cast<uint8_t>(receiver_count());
  notice.site = link_.site().value_or(kNoSite);
  notice.disturbances = link_.disturbances();
  if (!direct || now - holding_judged_at_ >= kHoldingLife) {
    holding_ = granter_.holding(now);
    holding_judged_at_ = now;
  }
  notice.holding = holding_;
  if (direct || watcher.blind(now)) {
    notice.timing = {*watcher.clock.best(), newest_, wire::stamp(newest_capture_)};
  }

  Bytes datagram = direct ? wire::begin_direct(wire::Kind::kNotice, stream_, watcher.car) : Bytes{};
  const size_t start = datagram.size();
  ByteWriter out(datagram);
  wire::put_notice(out, notice);
  watcher.channel.seal(datagram, start);
  watcher.last_notice = now;
  if (direct) {
    context_.output.direct.push_back(std::move(datagram));
  } else if (budget_.try_spend(context_.billed_carried(datagram.size()), now)) {
    link_.carry(wire::Kind::kNoticeUp, stream_, watcher.car, datagram, now);
    granter_.note_cellular_notice(watcher, notice.counter, now);
  }
}

void Sender::notify_on_every_link(Watcher& watcher, const wire::Notice& notice, Instant now) {
  notify(watcher, notice, true, now);
  if (watcher.blind(now)) notify(watcher, notice, false, now);
}

// A receiver that has fallen silent may have no credit left with which to ask for more.
void Sender::remind(Watcher& watcher, Instant now) {
  if (!context_.policy().repair || now - watcher.last_heard > kRemindedFor) return;
  if (watcher.lacks_first_credit() || watcher.blind(now) || watcher.stranded(now))
    notify(watcher, {}, true, now);
  const Duration gap = watcher.blind(now) ? kReminderGapBlind : kReminderGap;
  if (!watcher.stranded(now) || now - watcher.last_reminder < gap) return;
  if (!watcher.blind(now) && budget_.available(now) < kCreditKept) return;  // the bytes are better lent
  watcher.last_reminder = now;
  notify(watcher, {}, false, now);
}

void Sender::end(Instant now) {
  for (int copy = 0; copy < 2; ++copy) {
    for (Watcher& watcher : audience_.watchers()) notify(watcher, {.ended = true}, true, now);
  }
  for (Watcher& watcher : audience_.watchers()) notify_on_every_link(watcher, {.ended = true}, now);
  link_.leave(stream_, now);
}

void Sender::drop_invalid(Instant now) {
  if (!audience_.has_invalid()) return;
  // It knows the stream's key, so all must join again for a new one.
  packetizer_.change_key();
  rejoins_until_ = now + kRejoinWait;
  granter_.forget_all();
  for (Watcher& watcher : audience_.watchers()) notify(watcher, {.rejoin = true}, true, now);
  audience_.remove_all(now);
}

void Sender::tick(Instant now) {
  if (begun() && now >= last_capture_ + kCaptureGapMax) gap_seen_at_ = std::min(gap_seen_at_, now);
  granter_.decide(now);
  if (link_.disturbances() == disturbances_told_ || !link_.usable(stream_, now)) return;
  disturbances_told_ = link_.disturbances();
  for (Watcher& watcher : audience_.watchers()) notify_on_every_link(watcher, {}, now);
}

}  // namespace sidelink::car
