#include "car/receiving/watch.h"

namespace sidelink::car {
namespace {

constexpr Duration kJoinRetryGap = 12ms;
constexpr Duration kJoinRetryGapSlow = 30ms;
constexpr Duration kJoinHurry = 200ms;
constexpr Duration kRefusedGap = 1s;
constexpr size_t kWithdrawalCopies = 3;
constexpr size_t kEarlyPacketsMax = 128;

// A stream that waits answers no join, so one for it can outwait a key frame and the frames behind that.
constexpr Duration kWaitingJoinWaitMax = 200ms;

constexpr Duration kRepeatedOfferGap =
    400ms;  // each offer of a waiting stream, and no more for a flood of copies

// Video that is heard means that a join would be answered, so only loss can delay it. The viewer then keeps
// up its hurry for as long as a collision burst lasts. After that the sender probably cannot hear it.
constexpr Duration kVideoHeardFor = 1s;
constexpr Duration kHurryMax = 4s;
constexpr Duration kHailGapSlow = 1s;

constexpr double kStandingSpeed = 0.5;  // metres a second

constexpr Duration kOfferFresh = 600ms;  // the next comes sooner, unless it is lost
constexpr Duration kOfferLife = 3s;
constexpr Duration kLiveFor = 100ms;  // three frames, and less than a car needs to restart

// A sender that is heard, but has not answered for this long, has forgotten us.
constexpr Duration kForgottenAfter = 2s;

// Unless the silence was our own, as after a pause or a burst. So feedback first gets this long to be
// answered.
constexpr Duration kAnswerGrace = 250ms;

}  // namespace

void Watch::note_offer() {
  wakeup_ = kLongAgo;
  const OfferBoard::Entry& entry = *offers_.find(sender_);
  // A repeated offer may be older than the last notice, which has the same news.
  if (Troubles::Watched* watched = context_.troubles.find(sender_);
      watched && (!receiver_ || entry.first_heard == entry.last_heard))
    watched->sender = {entry.offer.trouble, entry.last_heard};
  if (entry.last_heard - repeated_at_ < kRepeatedOfferGap ||
      !context_.channel.needs_repeating(entry.offer.stream, entry.last_heard))
    return;
  repeated_at_ = entry.last_heard;
  Bytes datagram = wire::begin_direct(wire::Kind::kRepeatedOffer, entry.offer.stream);
  ByteWriter(datagram).put_bytes(entry.datagram);
  context_.send_in_gap(datagram, kRoutineWaitMax, entry.last_heard);
}

void Watch::set_wish(wire::Wish wish, Instant now) {
  asked_ = wish;
  review_wish(now);
}

void Watch::review_wish(Instant now) {
  const bool stands = context_.pose && !context_.pose->expired(now) && context_.pose->speed < kStandingSpeed;
  wire::Wish wish = asked_ == wire::Wish::kOrdinary && stands ? wire::Wish::kIdle : asked_;
  if (context_.urgent) wish = wire::Wish::kUrgent;
  // A stream that waits hears of its viewers only through their joins.
  if (std::exchange(wish_, wish) < wish && channel_full_) {
    join_.reset();
    wakeup_ = kLongAgo;
  }
  if (receiver_) receiver_->set_wish(wish);
}

bool Watch::is_live(Instant now) const { return receiver_ && now - receiver_->last_in_range() < kLiveFor; }

WatchState Watch::state() const {
  if (channel_full_) return WatchState::kChannelFull;
  if (refused_at_ != kLongAgo) return WatchState::kRefusedFull;
  if (receiver_) return WatchState::kWatching;
  return join_ ? WatchState::kJoining : WatchState::kWaiting;
}

bool Watch::on_direct(const wire::DirectDatagram& datagram, Instant arrived, Instant now) {
  const bool joining = join_ && join_->stream == datagram.stream;
  const bool watching = receiver_ && receiver_->stream() == datagram.stream;
  if (datagram.kind == wire::Kind::kWelcome) {
    if (joining) on_welcome(datagram.body, arrived, now);
  } else if (datagram.kind == wire::Kind::kNotice) {
    if (watching) receiver_->on_notice(datagram.body, std::nullopt, arrived, now);
    if (joining && !watching)
      early_notice_ = {datagram.stream, arrived, Bytes(datagram.body.begin(), datagram.body.end())};
  } else if (watching) {
    // After a long pause the clock bound is too old to trust, and tick() is about to drop the receiver.
    if (now - receiver_->last_in_range() < 2 * kOutOfRangeAfter)
      receiver_->on_packet(datagram.kind, datagram.body, arrived);
  } else if (datagram.kind == wire::Kind::kVideo &&
             (joining || (!join_ && (!receiver_ || receiver_->ended())))) {
    keep_early(datagram, arrived);
    if (datagram.stream == lost_) lost_heard_at_ = arrived;
  }
  if (datagram.kind == wire::Kind::kVideo && !watching && !is_live(now)) note_video(datagram.stream, now);
  if (watching && !joining && receiver_ && receiver_->last_notice() == kLongAgo) wakeup_ = now;
  return joining || watching;
}

std::optional<StreamId> Watch::freshly_offered(Instant now) const {
  const OfferBoard::Entry* entry = offers_.find(sender_);
  if (entry == nullptr || now - entry->last_heard >= kOfferFresh || entry->offer.stream == ended_) return {};
  return entry->offer.stream;
}

bool Watch::may_be_senders(StreamId stream, Instant now) const {
  if (const std::optional<StreamId> offered = freshly_offered(now)) return stream == offered;
  return stream != ended_ && offers_.car_of(stream).value_or(sender_) == sender_;
}

void Watch::note_video(StreamId stream, Instant now) {
  if (!may_be_senders(stream, now)) return;
  if (now - video_.last > kHurryMax) video_.first = now;
  video_.stream = stream;
  video_.last = now;
  wakeup_ = std::min(wakeup_, now);
}

// A join is answered with a frame, so there is no hurry while the sender says that it has none.
Duration Watch::retry_gap(Duration waited, SenderTrouble trouble, Instant now) const {
  const bool crowded = context_.channel.is_crowded(now);
  const bool on_air = now - video_.last < kVideoHeardFor && now - video_.first < kHurryMax &&
                      (!join_ || join_->stream == video_.stream);
  if (waited < kJoinHurry || on_air) return crowded ? kJoinRetryGapSlow : kJoinRetryGap;
  return crowded || trouble != SenderTrouble::kNone ? kJoinHurry : kJoinRetryGapSlow;
}

// Asks for the offer of a stream whose video is heard. Gives the time at which to call it again.
Instant Watch::keep_hailing(Instant now) {
  if (now - video_.last >= kVideoHeardFor || is_live(now) || freshly_offered(now) ||
      !may_be_senders(video_.stream, now))
    return kNever;
  // A stream's first offer follows its first frame.
  hail_due_ = std::max(hail_due_, video_.first + kJoinRetryGapSlow);
  if (now >= hail_due_) {
    context_.send_in_gap(wire::begin_direct(wire::Kind::kHail, video_.stream), kUrgentWaitMax, now);
    const bool hurries = now - video_.first < kHurryMax;
    hail_due_ = context_.channel.next_gap(now + (hurries ? retry_gap({}, {}, now) : kHailGapSlow));
  }
  return hail_due_;
}

// Without the key a forgery cannot be told. But two packets that claim one place cannot both be needed, so
// room is made among those first, and a flood of altered copies pushes no other packet out.
void Watch::keep_early(const wire::DirectDatagram& datagram, Instant arrived) {
  if (datagram.body.size() < wire::kPacketHeaderBytes) return;
  if (early_.size() == kEarlyPacketsMax) {
    const auto rival = std::ranges::find_if(early_, [&](const Early& each) {
      return std::ranges::equal(ByteView(each.packet).first(wire::kPacketHeaderBytes),
                                datagram.body.first(wire::kPacketHeaderBytes));
    });
    early_.erase(rival != early_.end() ? rival : early_.begin());
  }
  early_.push_back({datagram.stream, arrived, Bytes(datagram.body.begin(), datagram.body.end())});
}

void Watch::on_welcome(ByteView message, Instant arrived, Instant now) {
  std::optional<wire::Finished> finished = join_->initiator.read_second(message);
  if (!finished && earlier_join_ && earlier_join_->stream == join_->stream &&
      now - earlier_join_->began <= 2 * wire::kJoinLife) {
    finished = earlier_join_->initiator.read_second(message);
    if (finished) join_.emplace(*earlier_join_);
  }
  const std::optional<wire::Welcome> welcome =
      finished ? wire::parse_welcome(finished->payload) : std::nullopt;
  if (!welcome) return context_.counters.add(Counter::kUnauthentic);
  const Join join = *std::exchange(join_, std::nullopt);
  earlier_join_.reset();
  video_ = {};
  wakeup_ = now;
  // The welcome's clock bound dates from the join, and drift loosens it.
  if (now - join.began > 2 * wire::kJoinLife) return;
  lost_.reset();
  refused_at_ = welcome->full ? arrived : kLongAgo;
  context_.calendar.note_witness(welcome->wall, arrived, arrived - join.began);
  if (welcome->full) return stop(now);

  credential_ = join.credential;
  if (receiver_ && receiver_->stream() == join.stream)
    return receiver_->readmit(finished->keys, *welcome, now);
  stop(now);
  receiver_ =
      std::make_unique<Receiver>(context_, link_, sender_, join.stream, finished->keys, *welcome, now);
  receiver_->set_wish(wish_);
  if (const std::optional<Early> notice = std::exchange(early_notice_, std::nullopt))
    receiver_->on_early_notice(notice->packet, notice->arrived, now);
  for (const Early& each : std::exchange(early_, {})) {
    if (each.stream == join.stream) receiver_->on_packet(wire::Kind::kVideo, each.packet, each.arrived);
  }
}

void Watch::stop(Instant now) {
  if (!receiver_) return;
  if (receiver_->ended()) ended_ = receiver_->stream();
  receiver_->leave(now);
  receiver_.reset();
}

// Else a live view would be cut off for a stream that nobody wants. No answer comes, so there are copies.
void Watch::withdraw(Instant now) {
  const OfferBoard::Entry* entry = offers_.find(sender_);
  if (!channel_full_ || entry == nullptr) return;
  begin_join(*entry, now, true);
  const Join join = *std::exchange(join_, std::nullopt);
  context_.output.direct.insert(
      context_.output.direct.end(), kWithdrawalCopies,
      wire::stamp_join(join.datagram, join.initiator.first_key(), wire::timestamp_of(now)));
}

void Watch::start_over(Instant now) {
  stop(now);
  join_.reset();
  early_.clear();
  wakeup_ = now;
}

void Watch::drop_invalid(Instant now) {
  if (earlier_join_ && !context_.trust.still_valid(earlier_join_->credential, context_.wall))
    earlier_join_.reset();
  if (join_ && !context_.trust.still_valid(join_->credential, context_.wall)) join_.reset();
  if (receiver_ && !context_.trust.still_valid(credential_, context_.wall)) stop(now);
}

void Watch::tick(Instant now) {
  review_wish(now);
  if (receiver_ && now - receiver_->last_in_range() > kOutOfRangeAfter) {
    lost_ = receiver_->stream();
    lost_heard_at_ = kLongAgo;
    stop(now);
  }
  if (receiver_) receiver_->tick(now);
  if (receiver_ && now >= receiver_->over_at()) stop(now);
  if (now >= wakeup_) {
    wakeup_ = keep_joining(now);
    wakeup_ = std::min(wakeup_, keep_hailing(now));
  }
}

Instant Watch::keep_joining(Instant now) {
  const OfferBoard::Entry* entry = offers_.find(sender_);
  // Frames may be whole again long before the next offer comes, so the old one serves a viewer that is back.
  const bool back = entry != nullptr && entry->offer.stream == lost_ && now - lost_heard_at_ < kLiveFor;
  const bool heard = entry != nullptr && (back || now - entry->last_heard < kOfferLife);
  const bool offered = heard && entry->offer.stream != ended_;
  const bool settled = offered && receiver_ && receiver_->stream() == entry->offer.stream &&
                       entry->last_heard - receiver_->last_notice() < kForgottenAfter;
  const bool waits = offered && entry->offer.claim.standing == wire::Standing::kWaiting;
  if (std::exchange(channel_full_, waits) && !waits) join_.reset();
  if (!offered || settled) {
    join_.reset();
    if (!offered) refused_at_ = kLongAgo;
    return kNever;
  }
  if (const Instant until = grace_until(*entry, now); now < until) return until;
  if (now < refused_at_ + kRefusedGap) return refused_at_ + kRefusedGap;
  if (waits && join_ && join_->sent && now < join_->began + kWaitingJoinGap)
    return std::min(join_->began + kWaitingJoinGap, entry->last_heard + kOfferLife);
  const bool current = join_ && join_->stream == entry->offer.stream &&
                       now - join_->began <= wire::kJoinLife &&
                       entry->last_heard - join_->offer_heard <= wire::kJoinLife;
  if (!current) begin_join(*entry, now);
  // A stream answers no join until it has a place, which may take a while. The hurry begins again then.
  if (join_->placed_at == kNever && entry->offer.claim.standing >= wire::Standing::kSending) {
    join_->placed_at = now;
    join_->due = std::min(join_->due, now + kJoinRetryGapSlow);
  }
  if (now >= join_->due) {
    if (waits && wish_ != wire::Wish::kUrgent) {
      join_->gap.begin(now, kWaitingJoinWaitMax);
      if (!context_.channel.gap_has_come(join_->gap, now)) return join_->gap.at;
    }
    const Duration waited = now - (join_->placed_at == kNever ? join_->began : join_->placed_at);
    context_.output.direct.push_back(
        wire::stamp_join(join_->datagram, join_->initiator.first_key(), wire::timestamp_of(now)));
    join_->sent = true;
    join_->due = context_.channel.next_gap(now + retry_gap(waited, entry->offer.trouble, now));
  }
  return join_->due;
}

// A needless join would give up our credit, and a clock bound that may be tighter than the new one.
Instant Watch::grace_until(const OfferBoard::Entry& entry, Instant now) {
  if (!receiver_ || receiver_->stream() != entry.offer.stream ||
      now - receiver_->last_notice() > kSilenceYields)
    return kLongAgo;
  if (doubted_at_ <= receiver_->last_notice()) doubted_at_ = now;
  return doubted_at_ + kAnswerGrace;
}

void Watch::begin_join(const OfferBoard::Entry& entry, Instant now, bool withdrawn) {
  const wire::Offer& offer = entry.offer;
  earlier_join_.reset();
  if (join_) earlier_join_.emplace(*join_);
  join_.emplace(Join{offer.stream,
                     offer.credential,
                     {context_.config.identity, offer.credential.exchange_key, context_.entropy},
                     wire::begin_direct(wire::Kind::kJoin, offer.stream, context_.id()),
                     entry.last_heard,
                     now,
                     context_.channel.next_gap(now)});
  const Bytes payload =
      wire::encode(wire::Join{offer.number, context_.wall, static_cast<uint8_t>(context_.own_header_bytes),
                              context_.writer, withdrawn, wish_});
  join_->initiator.write_first(join_->datagram, payload, join_->datagram);
}

}  // namespace sidelink::car
