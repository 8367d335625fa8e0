#include "car/sending/sender.h"

namespace sidelink::car {
namespace {

constexpr uint64_t kFramesWithOffers = 6;  // a new stream's receivers are waiting for one
constexpr Duration kOfferGap = 95ms;
constexpr Duration kOfferGapFull = 480ms;
constexpr Duration kSignGapMin = 480ms;
constexpr Duration kSignGapMax = 3s;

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
      disturbances_told_(link.disturbances()) {
  draw_key();
}

// Nonces are frame numbers, which only rise within a stream, so a key never outlives its stream.
void Sender::draw_key() {
  context_.entropy.fill(key_);
  sealer_.emplace(key_);
}

bool Sender::continues(Instant capture) const {
  return !stopped_ && capture >= last_capture_ && capture - last_capture_ <= kCaptureGapMax;
}

bool Sender::follows(FrameNumber number) const {
  return wire::ahead(number, newest_) > 0 && frame_count_ + (number - newest_) < INT32_MAX;
}

Instant Sender::ends_at() const {
  // A frame captured inside the gap may still be in the encoder, or have waited in the camera while we
  // stalled.
  if (!stopped_) return gap_seen_at_ == kNever ? kNever : gap_seen_at_ + kFrameDeadline;
  const bool repairable =
      receiver_count() > 0 && (context_.policy().repair || context_.policy().direct_resend);
  return repairable ? last_capture_ + kFrameDeadline : kLongAgo;
}

Instant Sender::next_wakeup() const {
  if (granter_.has_news()) return kLongAgo;
  return stopped_ || gap_seen_at_ != kNever ? ends_at() : last_capture_ + kCaptureGapMax;
}

void Sender::send_frame(const SourceFrame& frame, Instant now) {
  frame_count_ += frame_count_ == 0 ? 1 : frame.number - newest_;
  newest_ = frame.number;
  last_capture_ = frame.capture;
  gap_seen_at_ = kNever;
  if (!frame.reference) last_key_capture_ = frame.capture;
  budget_.on_frame(frame.capture, frame.bytes.size(), now);
  context_.counters.add(Counter::kFramesSent);
  context_.counters.add(Counter::kStreamBytes, frame.bytes.size());
  if (budget_.below_floor()) context_.counters.add(Counter::kFramesBelowFloor);
  if (frame_count_ == 1) offer(now);

  if (!frame.reference) unsent_.clear();
  const ByteView bytes = frame.bytes;
  wire::PacketHeader header{
      frame.number, 0,
      static_cast<uint16_t>((bytes.size() + wire::kPayloadBytesMax - 1) / wire::kPayloadBytesMax),
      wire::stamp(frame.capture),
      static_cast<uint16_t>(frame.number - frame.reference.value_or(frame.number))};
  Bytes sealed;  // reserved in full, because the packets point into it
  sealed.reserve(bytes.size() + header.count * (wire::kPacketHeaderBytes + wire::kTagBytes));
  std::vector<SentPacket> packets;
  packets.reserve(header.count);
  for (; header.index < header.count; ++header.index) {
    const size_t start = sealed.size();
    const ByteView rest = bytes.subspan(header.index * wire::kPayloadBytesMax);
    ByteWriter out(sealed);
    wire::put_packet_header(out, header);
    out.put_bytes(rest.first(std::min(rest.size(), wire::kPayloadBytesMax)));
    sealer_->seal(sealed, start, wire::kPacketHeaderBytes, wire::nonce_of(header));
    packets.push_back({ByteView(sealed).subspan(start)});
    Bytes& datagram = unsent_.emplace_back(wire::begin_direct(wire::Kind::kVideo, stream_));
    ByteWriter(datagram).put_bytes(packets.back().bytes);
  }
  if (frame.reference || now <= frame.capture + kFrameDeadline) {
    std::ranges::move(unsent_, std::back_inserter(context_.output.direct));
    unsent_.clear();
  }
  granter_.keep(frame, std::move(sealed), std::move(packets), now);

  audience_.expire(now);
  for (Watcher& watcher : audience_.watchers()) remind(watcher, now);
  for (Watcher* watcher : audience_.unproved(now)) {
    if (watcher->blind(now)) remind(*watcher, now);
  }
  // After the frame, so that it never delays one.
  if (frame_count_ <= kFramesWithOffers || now - offered_at_ >= (offer_.full ? kOfferGapFull : kOfferGap))
    offer(now);
}

void Sender::offer(Instant now) {
  const bool full = !audience_.has_room_for(context_.id(), now);
  const bool changed = full != offer_.full || context_.pose != offer_.pose;
  if (now - offer_signed_at_ >= (changed ? kSignGapMin : kSignGapMax)) {
    offer_ = {stream_,
              context_.writer,
              ++context_.offers_made,
              source_.codec,
              full,
              context_.pose,
              context_.trust.revocation_version()};
    offer_datagram_ = wire::sign_offer(offer_, context_.config.identity);
    offer_signed_at_ = now;
  }
  context_.output.direct.push_back(offer_datagram_);
  offered_at_ = now;
}

ReferenceState Sender::references(Instant capture) const {
  ReferenceState state{.key_wanted = granter_.chain_broken(),
                       .newest = newest_,
                       .decoded = frame_count_ < 64 ? (uint64_t{1} << frame_count_) - 1 : UINT64_MAX};
  for (const Watcher& watcher : audience_.watchers()) {
    if (capture - watcher.last_heard > kAcknowledgerSilenceMax) continue;
    if (watcher.key_wanted_at - last_key_capture_ > kKeyFrameFlight) state.key_wanted = true;
    const uint32_t behind = watcher.decoded ? newest_ - watcher.decoded->newest : UINT32_MAX;
    state.decoded &= behind < 64 ? uint64_t{watcher.decoded->mask} << behind : 0;
  }
  return state;
}

void Sender::on_join(const wire::DirectDatagram& join, Instant arrived, Instant now) {
  const wire::Notice::Timing timing{.newest = newest_, .capture = wire::stamp(last_capture_)};
  audience_.on_join(join, {false, source_.codec, key_, timing}, arrived, now);
  if (audience_.anyone_welcomed()) link_.join(stream_, context_.id(), budget_, now);
}

void Sender::on_feedback(CarId car, ByteView sealed, bool direct, Instant arrived, Instant now) {
  const std::optional<wire::Feedback> feedback = wire::parse_feedback(sealed);
  if (!feedback) return context_.counters.add(Counter::kMalformed);
  const Watcher* known = audience_.find(car);
  const bool was_searching = known == nullptr || known->state.searching;
  Watcher* watcher = audience_.open(car, sealed, *feedback, arrived, now);
  if (watcher == nullptr) return;
  if (feedback->leaving) return audience_.remove(car, now);
  (direct ? watcher->last_direct : watcher->last_cellular) = arrived;
  if (watcher->state.searching && !was_searching) link_.check_relay(now);

  bool asks_ahead = false;
  for (const wire::Request& request : feedback->requests) {
    granter_.on_request(*watcher, *feedback, request, direct);
    asks_ahead = asks_ahead || wire::ahead(request.frame, newest_) > 0;
  }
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
    notice.timing = {*watcher.clock.best(), newest_, wire::stamp(last_capture_)};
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
  draw_key();
  granter_.forget_all();
  for (Watcher& watcher : audience_.watchers()) notify(watcher, {.rejoin = true}, true, now);
  audience_.remove_all(now);
}

void Sender::tick(Instant now) {
  if (now >= last_capture_ + kCaptureGapMax) gap_seen_at_ = std::min(gap_seen_at_, now);
  granter_.decide(now);
  if (link_.disturbances() == disturbances_told_ || !link_.usable(stream_, now)) return;
  disturbances_told_ = link_.disturbances();
  for (Watcher& watcher : audience_.watchers()) notify_on_every_link(watcher, {}, now);
}

}  // namespace sidelink::car
