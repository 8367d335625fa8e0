#include "car/receiving/receiver.h"

namespace sidelink::car {
namespace {

constexpr Duration kFeedbackGap = 100ms;
constexpr Duration kFeedbackGapCrowded = 225ms;

// A new receiver sends feedback this many times as often, to tighten its clock bound and get its credit.
constexpr int kYoungFeedbacks = 5;

constexpr Duration kYouth = 300ms;
constexpr Duration kDirectTrip = 2500us;

constexpr Duration kSlotsWaitMore = 20ms;  // than kRoutineWaitMax, so that a frame ends in the wait

// With neither a notice nor a frame for so long, the sender may have dropped us. Its frames then lack our
// tag, and passing them on to us would only waste airtime.
constexpr Duration kSeatDoubtedAfter = 1s;

constexpr size_t kStreamsLeftKept = 16;

bool is_genuine(const wire::PacketHeader& header, ByteView packet, wire::Sealer& key) {
  std::array<uint8_t, wire::kPayloadBytesMax> plain{};
  return key.open(packet, wire::kPacketHeaderBytes, wire::nonce_of(header), plain.data());
}

FrameNumber first_frame(const Context& context, StreamId stream, FrameNumber newest) {
  FrameNumber first = newest - 1;
  for (const auto& [left, next] : context.streams_left) {
    if (left == stream && wire::ahead(next, first) > 0) first = next;
  }
  return first;
}

}  // namespace

Receiver::Receiver(Context& context, RelayLink& link, CarId sender, StreamId stream,
                   const wire::SessionKeys& keys, const wire::Welcome& welcome, Instant now)
    : context_(context),
      sender_(sender),
      stream_(stream),
      acknowledges_(is_acknowledged(welcome.codec)),
      may_complain_(is_presumed(welcome.codec)),
      channel_(keys),
      key_(welcome.stream_key),
      clock_(welcome.timing.clock, context.policy().radio_delay_min),
      path_(context, link, stream, sender, credit_),
      inquiry_(context, link, stream),
      assembler_(context, sender, stream, welcome, first_frame(context, stream, welcome.timing.newest),
                 clock_),
      frame_clock_(welcome.timing.newest, welcome.timing.capture),
      companions_(context, stream, welcome.stream_key),
      newest_repaired_(welcome.timing.newest - 2),
      joined_at_(now),
      last_heard_(now),
      last_direct_(now),
      last_notice_(now),
      last_direct_notice_(now),
      feedback_at_(now) {
  take_credit(welcome, now);
  path_.begin(welcome, now);
  inquiry_.begin(welcome, credit_, now);
}

void Receiver::take_credit(const wire::Welcome& welcome, Instant now) {
  credit_ = {};
  credit_.renew(welcome.credit, now);
  credit_.peers_header_bytes = welcome.overhead_bytes;
  header_bytes_paid_ = context_.prices(credit_).header_bytes;
}

void Receiver::set_key(const wire::Key& key) {
  key_ = wire::Sealer(key);
  companions_.set_key(key);
}

void Receiver::readmit(const wire::SessionKeys& keys, const wire::Welcome& welcome, Instant now) {
  channel_ = wire::Channel(keys);
  set_key(welcome.stream_key);
  take_credit(welcome, now);
  clock_.on_rejoin(welcome.timing.clock);
  joined_at_ = last_direct_ = last_notice_ = feedback_at_ = wakeup_ = now;
}

void Receiver::on_packet(wire::Kind kind, ByteView packet, Instant arrived) {
  const std::optional<wire::PacketHeader> header = wire::parse_packet(packet);
  if (!header) return context_.counters.add(Counter::kMalformed);
  if (kind == wire::Kind::kResend) router_.note_resend();
  const Assembler::Outcome outcome = assembler_.add(*header, packet, key_, kind == wire::Kind::kRepair);
  if (outcome == Assembler::Outcome::kForged) context_.counters.add(Counter::kUnauthentic);
  if (Troubles::Watched* watched = context_.troubles.find(sender_);
      watched && outcome != Assembler::Outcome::kForged) {
    watched->video_at = arrived;
    if (kind == wire::Kind::kVideo)
      watched->note_offset(wire::timestamp_of(arrived) - header->capture, arrived);
    watched->key_wanted = assembler_.key_wanted();
  }
  if (kind == wire::Kind::kResend && (outcome == Assembler::Outcome::kNew ||
                                      (frame_clock_.newest_capture() - header->capture < 2 * kFrameDeadline &&
                                       is_genuine(*header, packet, key_))))
    companions_.on_resend(*header, packet);
  // A frame's last packet is short, and may pass where the others do not.
  const OpenFrame* frame = kind == wire::Kind::kRepair ? assembler_.find(header->frame) : nullptr;
  const bool only_tail = frame != nullptr && header->is_last() && !frame->whole();
  if (kind == wire::Kind::kRepair && !only_tail &&
      (outcome == Assembler::Outcome::kNew ||
       (outcome == Assembler::Outcome::kUnwanted && is_genuine(*header, packet, key_)))) {
    cellular_arrivals_.note_repair(*header, arrived);
    detector_.on_repair(*header);
    late_repair_untold_ =
        clock_.to_ours(header->capture + kFrameDeadline) - wire::timestamp_of(arrived) < decode_time_;
    path_.note_repair(header->frame, late_repair_untold_, arrived);
    if (wire::ahead(header->frame, newest_repaired_) > 0) newest_repaired_ = header->frame;
  }
  if (kind == wire::Kind::kRepair && outcome == Assembler::Outcome::kNew)
    needed_repairs_.note_repair(*header);
  if (kind != wire::Kind::kRepair && outcome == Assembler::Outcome::kUnwanted && needed_a_repair() &&
      clock_.to_ours(header->capture + kFrameDeadline) - wire::timestamp_of(arrived) >= decode_time_ &&
      is_genuine(*header, packet, key_))
    needed_repairs_.note_direct_copy(*header);
  const bool late_original = outcome == Assembler::Outcome::kUnwanted && kind == wire::Kind::kVideo &&
                             detector_.awaits(*header) && is_genuine(*header, packet, key_);
  if (outcome != Assembler::Outcome::kNew && !late_original) return;
  clock_.on_stamp(header->capture, arrived);
  last_heard_ = std::max(last_heard_, arrived);
  if (frame_clock_.observe_capture(header->frame, header->capture))
    assembler_.forget_guesses_after(header->frame);
  // A resend may be another receiver's, and then says nothing of the sender's range.
  if (kind == wire::Kind::kVideo) last_direct_ = arrived;
  frame_clock_.observe_size(*header);
  if (context_.policy().direct_resend && !late_original) {
    const Instant deadline = wire::unwrap(clock_.to_ours(header->capture + kFrameDeadline), arrived);
    companions_.on_packet(*header, packet, kind == wire::Kind::kResend, deadline, arrived);
  }
  if (kind == wire::Kind::kVideo) {
    detector_.on_original(*header, arrived);
    if (context_.policy().direct_resend) context_.air.note_contention(detector_.could_collide(arrived));
    inquiry_.on_video(packet.size(), arrived);
  }
  wakeup_ = kLongAgo;
}

void Receiver::on_cellular(const RelayLink::Delivery& delivery, Instant now) {
  inquiry_.on_cellular(delivery);
  credit_.note_answered(delivery.asked);
  if (delivery.place.stream != stream_ || delivery.place.sender != sender_) return;
  if (delivery.header_bytes > header_bytes_paid_)
    credit_.spend(static_cast<int64_t>(delivery.header_bytes - header_bytes_paid_));
  if (delivery.kind == wire::Kind::kReply) path_.note_reply();
  if (delivery.message.answer) on_answer(delivery, now);
  if (delivery.kind == wire::Kind::kRepair) on_packet(delivery.kind, delivery.packet, delivery.arrived);
}

void Receiver::on_answer(const RelayLink::Delivery& delivery, Instant now) {
  const wire::Answer& answer = *delivery.message.answer;
  wakeup_ = kLongAgo;
  path_.on_answer(delivery, now);
  // Only the newest arrival is reported, and a late repair may be the one sign of a bad relay.
  if (answer.echo && late_repair_untold_) send_direct(compose(now), now);
  if (answer.echo) cellular_arrivals_.note_answer(*answer.echo, delivery.arrived);
  if (!answer.notice.empty()) on_notice(answer.notice, delivery.place.site, delivery.arrived, now);
  const bool slow = delivery.round_trip >= kFrameDeadline && !path_.round_trip().too_slow();
  if (answer.echo && (answer.is_sounding() || answer.greeted || slow)) report_echo(delivery.place.site, now);
  if (answer.echo && !answer.is_sounding()) notices_by_cellular_ = !answer.notice.empty();
}

// At once, because only the newest arrival is reported, and the next relay's may follow soon.
void Receiver::report_echo(SiteId via, Instant now) {
  // Among other streams it would land in somebody's frame.
  if (context_.channel.is_crowded(now)) {
    feedback_wait_.begin(context_.channel.next_gap(now), kRoutineWaitMax);
  } else {
    send_direct(compose(now), now);
  }
  if (now - last_direct_notice_ <= kBlindAfter && !notices_by_cellular_) return;
  wire::Feedback feedback = compose(now);
  feedback.notice_wanted = now - last_direct_notice_ > kBlindAfter;
  feedback.delivered = cellular_arrivals_.newest();
  path_.report(via, seal(std::move(feedback)), now);
}

Circumstances Receiver::circumstances(Instant now) const {
  // More streams than this cannot all have their full rate on one channel.
  constexpr size_t kStreamsFitting = 3;
  return {.path = path_.status(now).state,
          .channel_full = context_.channel.status(now).streams > kStreamsFitting,
          .told_at = last_notice_,
          .trouble = sender_trouble_,
          .refusal = refusal_,
          .large_refused = large_refused_};
}

std::optional<wire::Notice> Receiver::open_notice(ByteView sealed) {
  std::optional<wire::Notice> notice = wire::parse_notice(sealed);
  if (!notice) return {};
  const std::span<uint8_t> secret = notice->key ? *notice->key : std::span<uint8_t>();
  if (!channel_.open(sealed, notice->counter, secret)) return {};
  if (notice->key && notice->counter == channel_.newest()) set_key(*notice->key);
  return notice;
}

void Receiver::on_notice(ByteView sealed, std::optional<SiteId> via, Instant arrived, Instant now) {
  const bool direct = !via;
  const std::optional<wire::Notice> notice = open_notice(sealed);
  if (!notice) return context_.counters.add(Counter::kUnauthentic);
  wakeup_ = kLongAgo;
  credit_.renew(notice->credit, arrived);
  // Credit shows that the stream can now pay for a path, as when a car with long headers has left it.
  if (path_.thin() && notice->credit > 0) {
    path_.begin({.repairs = true}, now);
    inquiry_.begin({.repairs = true}, credit_, now);
  }
  if (notice->ended) over_at_ = std::min(over_at_, arrived + kFrameDeadline);
  last_notice_ = notice->rejoin && !notice->key ? kLongAgo : arrived;
  if (direct) last_direct_ = last_direct_notice_ = arrived;
  if (Troubles::Watched* watched = context_.troubles.find(sender_); watched && direct)
    watched->sender = {notice->trouble, arrived};
  if (notice->counter == channel_.newest()) path_.on_notice(*notice, direct, now);
  last_heard_ = std::max(last_heard_, arrived);
  // An arrival's stamp errs early, which on a quick link could pass for a pause.
  const Instant had_by = std::max(arrived, now);
  if (direct && notice->sent) {
    clock_.on_stamp(*notice->sent, had_by);
    router_.note_round_trip(wire::timestamp_of(arrived) - clock_.to_ours(*notice->sent) +
                            clock_.gain(*notice->sent));
  }
  if (notice->timing) {
    if (notice->counter == channel_.newest()) clock_.on_notice(notice->timing->clock, had_by);
    if (direct) clock_.on_shared_time(notice->shared_time, context_.shared_time_at(arrived), arrived);
    // On the direct link a notice follows the frames that it counts, so a frame that it does not count and
    // that is overdue was never captured.
    const bool stalled = direct && notice->timing->newest == frame_clock_.newest_known() &&
                         assembler_.find(notice->timing->newest + 1) != nullptr;
    if (stalled) {
      assembler_.forget_guesses_after(notice->timing->newest);
      frame_clock_.suspend(arrived + kCaptureGapMax);
    } else if (wire::ahead(notice->timing->newest, frame_clock_.newest_known()) > 2) {
      frame_clock_.observe_capture(notice->timing->newest, notice->timing->capture);
    }
  }
  if (notice->counter != channel_.newest()) return;
  large_refused_ = notice->large_refused;
  refusal_ = notice->refusal;
  if (direct) sender_trouble_ = notice->trouble;
  // Doubtful packets are reported only on the direct link, where a report costs nothing.
  detector_.set_companions(context_.policy().request_copy ? notice->receivers - 1 : 0);
}

void Receiver::on_early_notice(ByteView sealed, Instant arrived, Instant now) {
  const std::optional<wire::Notice> notice = open_notice(sealed);
  // It may be for an earlier join, which is no sign of forgery.
  if (!notice) return;
  credit_.renew(notice->credit, arrived);
  path_.on_notice(*notice, true, now);
}

void Receiver::note_decode_time(Duration spent) { decode_time_ += (spent - decode_time_) / 8; }

void Receiver::note_decode_failed() {
  assembler_.note_decode_failed();
  wakeup_ = kLongAgo;
}

void Receiver::tick(Instant now) {
  path_.follow_pause(now);
  inquiry_.set_paused(path_.paused() ? &credit_ : nullptr, now);
  if (now < next_wakeup()) return;
  if (!context_.shared_time) clock_.on_unsynchronised();
  const size_t before = context_.output.frames.size();
  const Instant deliver_at = assembler_.deliver(decode_time_, frame_clock_.interval(), now);
  for (const ReceivedFrame& frame : std::span(context_.output.frames).subspan(before)) {
    if (frame.repaired && now + decode_time_ <= frame.deadline) {
      ++rescues_;
      router_.note_rescue();
    }
    if (context_.policy().direct_resend && now + decode_time_ <= frame.deadline)
      needed_repairs_.note_in_time(frame.number, detector_.loss_now() > 0);
    if (!frame.reference) needed_repairs_.note_key_frame(frame.number);
  }
  if (ended()) {
    wakeup_ = std::min(deliver_at, over_at_);
    return;
  }
  frame_clock_.suspend(context_.channel.frame_due(stream_, now));
  const bool fresh = detector_.judge(journey(), router_.expects_resend(), now);
  complaint_owed_ = complaint_owed_ || (fresh && complains_told_);
  if (fresh || now >= router_.repeat_at()) ask(fresh, now);
  if (router_.gap_has_come(now)) {
    if (const wire::Feedback request = compose_request(now); !request.requests.empty())
      send_direct(request, now);
  }

  path_.tick([&] { return feedback_for_probe(now); }, now);
  inquiry_.tick(now);
  companions_.tick(now);

  keep_sender_told(now);
  wakeup_ = std::min({deliver_at, detector_.next_wakeup(), router_.next_wakeup(), companions_.next_wakeup(),
                      feedback_wait_.is_begun() ? feedback_wait_.at : feedback_at_});
}

// In a burst a complaint would be lost too.
bool Receiver::complains(Instant now) const {
  return may_complain_ && context_.channel.is_crowded(now) && detector_.loss_now() == 0 &&
         assembler_.decoded() && !assembler_.key_wanted();
}

void Receiver::keep_sender_told(Instant now) {
  const uint32_t every = context_.channel.frames_per_feedback(frame_clock_.interval(), now);
  const bool crowded = context_.channel.is_crowded(now);
  const FrameNumber decoded = assembler_.decoded().value_or(wire::Feedback::Decoded{}).newest;
  const bool acknowledges = acknowledges_ && !(complains_told_ && complains(now)) &&
                            assembler_.delivered_count() != delivered_told_ &&
                            (every == 1 || decoded / every != acknowledged_ / every);
  const bool searching = path_.searching(now);
  const bool news = std::exchange(searching_told_, searching) != searching || acknowledges ||
                    (assembler_.key_wanted() && !key_wanted_told_);
  key_wanted_told_ = assembler_.key_wanted();
  // A stream that is alone has its news in the first gap, with no pause to spread its receivers out.
  SharedChannel& channel = context_.channel;
  if (news && !crowded) feedback_wait_.begin(now, kRoutineWaitMax);
  // A request says as much. One that was over its ration goes with the complaint, at no more cost.
  const bool complaint = complaint_owed_ && !router_.keeps_request();
  if (complaint) feedback_wait_.begin(now, kUrgentWaitMax);
  if (!feedback_wait_.is_begun() && (news || now >= feedback_at_))
    feedback_wait_.begin(channel.next_gap(now), kRoutineWaitMax);
  // On a radio with slots it waits for the end of a frame, unless that is lost.
  const Instant patience = feedback_wait_.is_begun() ? feedback_wait_.latest + kSlotsWaitMore : kLongAgo;
  if (context_.policy().channel.slots && feedback_wait_.is_begun())
    feedback_wait_.at =
        !complaint && detector_.video_is_due(now) && detector_.loss_now() == 0 ? patience : now;
  if (now >= feedback_wait_.at &&
      (!detector_.could_collide(now) || channel.gap_has_come(feedback_wait_, now))) {
    feedback_wait_ = {};
    acknowledged_ = decoded;
    wire::Feedback feedback = complaint && asks() ? compose_request(now) : compose(now);
    // Acknowledgements are many, and so are kept short. One stands in for the feedback that would soon be
    // due.
    if (!crowded || feedback_at_ - now < kFeedbackGapCrowded / 4) {
      if (crowded) feedback_at_ = now;
      feedback.sightings = channel.sightings(stream_, now);
    }
    send_direct(std::move(feedback), now);
  }
  for (int left = router_.take_burst_news(); left > 0 && channel.admits(Sort::kFeedback, news_ration_, now);
       --left)
    send_direct(compose(now), now);
}

// While the direct link works, it carries all feedback for nothing.
Bytes Receiver::feedback_for_probe(Instant now) {
  const bool blind = now - last_direct_notice_ > kRoundGap;
  if (!blind && !notices_by_cellular_) return {};
  wire::Feedback feedback = compose(now);
  feedback.notice_wanted = blind;
  feedback.delivered = cellular_arrivals_.newest();
  return seal(std::move(feedback));
}

Journey Receiver::journey() const {
  const RoundTrip& trip = path_.round_trip();
  if (context_.policy().request_copy) return {kDirectTrip + decode_time_ + trip.mean(), trip.deviation()};
  return {decode_time_ + 2 * trip.mean(), trip.deviation() * 3 / 2};
}

wire::Feedback Receiver::compose_request(Instant now) {
  wire::Feedback feedback = compose(now);
  // No repair is quicker than a request and a resend on the direct link, or than half a round trip. But the
  // sender must hear of the repairs that a slow relay would make late, or it would never look for another.
  const RoundTrip& trip = path_.round_trip();
  Duration journey_min = trip.known() ? std::min<Duration>(trip.mean() / 2, 10ms) : 4ms;
  if (router_.expects_resend()) journey_min = std::min(journey_min, router_.round_trip() * 3 / 4);
  feedback.requests = detector_.requests(journey_min + decode_time_, now);
  const std::optional<wire::Timestamp> shown = assembler_.last_shown_capture();
  const bool seated = now - last_notice_ <= kSeatDoubtedAfter ||
                      (shown && frame_clock_.newest_capture() - *shown <= kSeatDoubtedAfter);
  const bool may_be_helped = seated && router_.expects_resend();
  companions_.choose_helper(feedback.requests, may_be_helped ? detector_.loss_now() : 0, now);
  if (feedback.requests.empty()) return feedback;
  feedback.rescues = rescues_;
  feedback.decode_time = decode_time_;
  feedback.delivered = cellular_arrivals_.newest();
  feedback.since_shown =
      shown ? assembler_.find(feedback.requests.back().frame)->capture - *shown : now - joined_at_;
  return feedback;
}

void Receiver::send_request(const wire::Feedback& request, int copies, Instant now) {
  const bool slots = context_.policy().channel.slots.has_value();
  const bool timely = !slots || !detector_.requests(path_.round_trip().mean() + decode_time_, now).empty();
  if (router_.keep_for_gap(request, timely, now)) return;
  if (slots) copies = std::min(copies, 1);  // more would share its block
  for (; copies > 0; --copies) send_direct(request, now);
}

bool Receiver::asks() const {
  return (context_.policy().repair && !path_.paused()) || context_.policy().direct_resend;
}

void Receiver::ask(bool fresh, Instant now) {
  router_.cancel_repeat();
  const Policy& policy = context_.policy();
  if (!asks()) return;
  const wire::Feedback feedback = compose_request(now);
  if (feedback.requests.empty()) return;
  const auto only_doubts = [](const wire::Request& request) {
    return !request.whole && request.doubtful == request.packets;
  };
  if (std::ranges::all_of(feedback.requests, only_doubts))
    return send_request(feedback, router_.spares_air(now) ? 0 : router_.copies_least(), now);
  const RequestRouter::Heard sender{std::max(last_direct_, companions_.last_resend()), large_refused_,
                                    notices_by_cellular_ && now - last_direct_notice_ < kBlindAfter,
                                    companions_.has_helper()};
  if (fresh) {
    router_.note_fresh_loss(feedback);
    context_.counters.add(Counter::kPacketsAsked, feedback.requests.back().packets.size());
    const bool in_reach = !detector_.requests(path_.round_trip().mean() / 2 + decode_time_, now).empty();
    if (path_.usable(now) && in_reach && router_.worth_cellular(feedback, sender, now)) {
      wire::Feedback paid = feedback;
      const int64_t kept = path_.credit_kept();
      paid.notice_wanted = credit_.available(now) < kept + kCreditForRequests / 2 && !path_.awaits_answer();
      if (path_.request(seal(paid), paid.notice_wanted, kept, now))
        context_.counters.add(Counter::kRequestsOverCellular);
    }
    if (in_reach) path_.wake_modem(feedback.requests.back().frame, now);
  }
  if (!policy.request_copy && !policy.direct_resend) return;
  send_request(feedback, router_.take_copies(feedback, sender, now), now);
}

wire::Feedback Receiver::compose(Instant now) const {
  return {.sent = wire::timestamp_of(now),
          .key_wanted = assembler_.key_wanted(),
          .unreachable = !path_.usable(now),
          .searching = path_.searching(now),
          .burst_loss = detector_.loss_now(),
          .site = path_.home(),
          .repaired = static_cast<uint16_t>(newest_repaired_),
          .decoded = acknowledges_ ? assembler_.decoded() : std::nullopt};
}

void Receiver::send_direct(wire::Feedback feedback, Instant now) {
  if (now >= feedback_at_) {
    // Airtime is not free, so on a settled link only every second feedback asks for a notice.
    const Duration since_notice = now - last_direct_notice_;
    const bool crowded = context_.channel.is_crowded(now);
    const Duration gap = crowded || context_.air.is_busy(now) ? kFeedbackGapCrowded : kFeedbackGap;
    const bool young = now - joined_at_ < kYouth;
    feedback.notice_wanted = since_notice > gap || young || feedback.searching;
    if (feedback.notice_wanted) feedback.clock_gain = clock_.gain(frame_clock_.newest_capture());
    const bool unanswered = since_notice > gap * 5 / 2;
    feedback_at_ = now + (young || unanswered ? gap / (young ? kYoungFeedbacks : 3) : gap);
  }
  feedback.wish = wish_;
  complains_told_ = complains(now);
  complaint_owed_ = false;
  if (feedback.decoded) feedback.decoded->complains = complains_told_;
  feedback.delivered = cellular_arrivals_.newest();
  late_repair_untold_ = false;
  delivered_told_ = assembler_.delivered_count();
  const bool accompanied = detector_.companions() > 0;
  if (router_.expects_resend() && (accompanied || !feedback.requests.empty())) {
    feedback.resends = {router_.measured_round_trip(), detector_.spacing(), needed_repairs_.misses()};
    feedback.counter = channel_.counter();
    if (accompanied) companions_.sign(feedback, now);
  }
  context_.output.direct.push_back(
      seal(std::move(feedback), wire::begin_direct(wire::Kind::kFeedback, stream_, context_.id())));
}

// Seals the feedback, and appends it to the datagram.
Bytes Receiver::seal(wire::Feedback feedback, Bytes datagram) {
  feedback.counter = channel_.counter();
  if (const Troubles::Watched* watched = context_.troubles.find(sender_)) feedback.trouble = watched->view;
  feedback.spent = credit_.spent();
  feedback.returned = credit_.returned();
  const size_t start = datagram.size();
  ByteWriter out(datagram);
  wire::put_feedback(out, feedback);
  channel_.seal(datagram, start);
  return datagram;
}

void Receiver::leave(Instant now) {
  if (context_.streams_left.size() == kStreamsLeftKept)
    context_.streams_left.erase(context_.streams_left.begin());
  context_.streams_left.emplace_back(stream_, assembler_.next());
  credit_.hand_back(path_.last_report_bytes());
  if (!ended()) {
    wire::Feedback farewell = compose(now);
    farewell.leaving = true;
    send_direct(farewell, now);
    send_direct(farewell, now);
  }
  path_.end(now);
  inquiry_.end();
}

}  // namespace sidelink::car
