#include "car/path/relay_link.h"

namespace sidelink::car {
namespace {

constexpr Duration kQuietMax = 360ms;
constexpr Duration kAnswerWait = 70ms;  // for a probe's answer, which saves the heartbeat
constexpr Duration kRetryGap = 100ms;
constexpr Duration kFailoverWait = 260ms;
constexpr Duration kStandbyLife = 1s;
constexpr Duration kReportGapMin = 600ms;
constexpr Duration kReportGapMax = 1100ms;
constexpr Duration kStreamQuietMax = 2s;  // a relay forgets a binding that is not used
constexpr Duration kSessionIdleMax = 10s;
constexpr Duration kUnpaidGap = 20ms;  // the next frame brings more to spend

// A receiver that is down to its reserve only listens: its sender calls it more often than this.
constexpr Duration kListenMax = 650ms;

}  // namespace

void RelayLink::set_home(SiteId site, Instant now) {
  if (std::exchange(home_, site) == site) return;
  if (closed()) sessions_.clear();
  address_changed_ = true;
  wakeup_ = now;
}

void RelayLink::set_modem_up(bool up, Instant now) {
  if (std::exchange(modem_up_, up) == up) return;
  // Silence while the modem was down is not the relay's fault, though the relay may have failed meanwhile.
  if (up && silent_since_ != kNever) silent_since_ += now - modem_down_at_;
  if (!up) modem_down_at_ = now;
  if (up && sessions_.current() != nullptr && now - sessions_.current()->last_heard > 2 * kQuietMax)
    ++disturbances_;
  address_changed_ = true;
  wakeup_ = now;
}

void RelayLink::drop_revoked_relay(Instant now) {
  if (!site()) return;
  const wire::Site* known = context_.config.city->find(*site());
  if (known == nullptr || context_.trust.revoked(wire::Role::kRelay, raw(known->id), known->key_serial)) {
    sessions_.clear();
    wakeup_ = now;
  }
}

void RelayLink::join(StreamId stream, CarId sender, Purse& purse, Instant now) {
  if (!context_.policy().repair || bindings_.find(stream) != nullptr) return;
  const RelaySession* session = sessions_.current();
  if (session != nullptr && now - session->last_heard > kSessionIdleMax) sessions_.clear();
  if (bindings_.empty()) silent_since_ = kNever;
  closings_.end(stream);
  bindings_.add(stream, sender, purse, now);
  wakeup_ = now;
}

void RelayLink::leave(StreamId stream, Instant now) {
  const Member* member = bindings_.find(stream);
  if (member == nullptr) return;
  if (sessions_.current() != nullptr) closings_.begin(stream, *member->purse, now);
  bindings_.remove(stream);
  wakeup_ = now;
}

void RelayLink::note_peer_silent(StreamId stream, Instant now) {
  if (bindings_.note_peer_silent(stream)) wakeup_ = now;
}

void RelayLink::check_relay(Instant now) {
  const RelaySession* session = sessions_.current();
  if (session == nullptr || silent_since_ != kNever || now - session->last_heard < kRetryGap / 2) return;
  suspect_ = true;
  wakeup_ = now;
}

bool RelayLink::in_doubt(Instant now) const { return now - silent_since_ >= kRetryGap; }

std::optional<SiteId> RelayLink::site() const {
  return sessions_.current() == nullptr ? std::nullopt : std::optional(sessions_.current()->site);
}

bool RelayLink::usable(StreamId stream, Instant now) const {
  return modem_up_ && sessions_.current() != nullptr && bindings_.announced(stream) &&
         now - silent_since_ < kFailoverWait;
}

void RelayLink::send(wire::Kind kind, StreamId stream, ByteView body, Instant now, Instant send_by) {
  bindings_.find(stream)->last_sent = now;
  sessions_.send(kind, stream, body, send_by);
}

void RelayLink::carry(wire::Kind kind, StreamId stream, CarId peer, ByteView sealed, Instant now) {
  Bytes body;
  ByteWriter out(body);
  wire::put_carried(out, kind, {.peer = peer, .sealed = sealed});
  send(kind, stream, body, now);
}

void RelayLink::note_unsent(const CellularSend& send) {
  usage_.take_back(wire::parse_cellular(send.bytes)->stream, send.site, send.bytes.size());
}

Situation RelayLink::assess(Instant now) const {
  const RelaySession* session = sessions_.current();
  if (session == nullptr || in_doubt(now) || session->channel.worn())
    return bindings_.assess(home_, Trouble::kSilent, now);
  return bindings_.assess(home_, session->status.draining ? Trouble::kDraining : Trouble::kNone, now);
}

Instant RelayLink::heartbeat_due() const {
  // The relay must hear from the car's new address before it sends anything more to the old one.
  if (address_changed_ || suspect_) return kLongAgo;
  if (silent_since_ != kNever)
    return last_beat_ + (last_beat_ - silent_since_ < kRetryGap * 2 ? kRetryGap : kQuietMax);
  const Instant quiet = std::max(sessions_.current()->last_heard + kQuietMax, asked_at_ + kAnswerWait);
  return std::min(quiet, last_beat_ + kReportGapMax);
}

// A relay that reaches no other is the last choice, so the next one gets time to answer.
Instant RelayLink::standby_due() const {
  if (!standby_) return kNever;
  return silent_since_ + kFailoverWait + (standby_->status.isolated ? kRetryGap : 0ms);
}

Instant RelayLink::binding_due(const Member& member) const {
  if (member.bound) return member.last_sent + kStreamQuietMax;
  return member.last_binding + (searching() ? kQuietMax : kRetryGap);
}

void RelayLink::tick(Instant now) {
  if (now < wakeup_) return;
  wakeup_ = close_streams(now);
  if (bindings_.empty() || !modem_up_ || home_ == kNoSite) return;
  const Instant next = keep_up(now);
  wakeup_ = std::min(wakeup_, next > now ? next : now + kUnpaidGap);
}

Instant RelayLink::keep_up(Instant now) {
  if (standby_ && (silent_since_ == kNever || now - standby_->last_heard > kStandbyLife)) standby_.reset();
  if (now >= standby_due()) move_to(*std::exchange(standby_, std::nullopt), now);

  search_.update(assess(now), now);
  const bool content = standby_ && !standby_->status.isolated;
  if (!content && now >= search_.due()) dial(now);
  Instant next = std::min({standby_due(), content ? kNever : search_.due()});
  if (sessions_.current() == nullptr) return next;

  for (Member& member : bindings_.members()) {
    if (now >= binding_due(member)) beat(member, now);
    next = std::min(next, binding_due(member));
  }
  if (now >= heartbeat_due()) {
    Member& payer = bindings_.richest(now);
    if (!beat(payer, now) && listened_in_vain(payer, now)) silent_since_ = now;
  }
  if (now - silent_since_ < kRetryGap) next = std::min(next, silent_since_ + kRetryGap);
  return std::min(next, heartbeat_due());
}

bool RelayLink::listened_in_vain(const Member& member, Instant now) const {
  return member.purse->reserve(now) > 0 && silent_since_ == kNever &&
         now - sessions_.current()->last_heard >= kListenMax;
}

Thrift::Beat RelayLink::reason_to_beat(const Member& member, Instant now) const {
  using enum Thrift::Beat;
  if (in_doubt(now)) return now - silent_since_ >= kFailoverWait ? kLongSilent : kInDoubt;
  if (member.last_binding == kLongAgo || address_changed_) return kToBeReached;
  return listened_in_vain(member, now) ? kUncalled : kRoutine;
}

void RelayLink::dial(Instant now) {
  const std::optional<SiteId> choice = search_.choice();
  if (!choice) return search_.postpone(now + 1s);
  Member& payer = bindings_.richest(now);
  Purse& purse = *payer.purse;
  if (!thrift_.affords_dial(purse, payer.joined, searching(), now)) return search_.postpone(now + kUnpaidGap);
  if (!search_.choice_is_alive() && thrift_.should_knock(purse, standby_.has_value(), now)) {
    purse.spend(static_cast<int64_t>(sessions_.knock_bytes()));
    sessions_.knock(*choice, payer.stream);
  } else {
    purse.spend(static_cast<int64_t>(sessions_.handshake_bytes()));
    sessions_.dial(*choice, payer.stream, search_.situation().peer_site, now);
  }
  search_.note_tried(now, purse.reserve(now) > 0);
  if (sessions_.current() == nullptr) silent_since_ = std::min(silent_since_, now);
}

// A relay has answered a handshake.
void RelayLink::consider(RelaySession session, Instant arrived, Instant now) {
  if (bindings_.empty() || now - arrived > kStandbyLife) return;
  search_.update(assess(now), now);
  search_.note_answered(session.site);
  if (!search_.worth_moving(session.site, session.status)) return;
  const bool may_be_spike = search_.situation().trouble == Trouble::kSilent && silent_since_ != kNever &&
                            (session.site != home_ || site() == home_);
  if (!may_be_spike) {
    move_to(std::move(session), now);
  } else if (!standby_ || (standby_->status.isolated && !session.status.isolated)) {
    standby_ = std::move(session);
  }
  wakeup_ = now;
}

void RelayLink::move_to(RelaySession session, Instant now) {
  const Situation& from = search_.situation();
  const bool first =
      sessions_.current() == nullptr && session.site == home_ && now - silent_since_ < kFailoverWait;
  const bool failed_over = from.trouble != Trouble::kNone && !first;
  if (failed_over) ++disturbances_;
  if (from.in_use != kNoSite) context_.counters.add(failed_over ? Counter::kFailovers : Counter::kHandoffs);
  sessions_.use(std::move(session));
  bindings_.note_move(failed_over);
  standby_.reset();
  silent_since_ = kNever;
  last_beat_ = now;
  address_changed_ = suspect_ = false;
  room_ = wire::kRoomFull;
}

bool RelayLink::beat(Member& member, Instant now) {
  wire::Heartbeat heartbeat;
  if (!member.bound) heartbeat.binding = bindings_.binding_of(member);
  size_t reply_bytes = wire::kReplyBytesMax;
  const bool behind = sessions_.current()->revocation_version > context_.trust.revocation_version();
  if (behind && member.bound && member.purse->available(now) > kCreditKept / 2) {
    heartbeat.revocations_after = context_.trust.revocation_version();
    reply_bytes += wire::kRevocationBytesMax;
  }
  // A car that is about to hand off would not be there for the acknowledgement.
  const bool leaving = address_changed_ && site() != home_;
  const bool report = now - last_report_ >= kReportGapMin && !leaving;
  const Bytes body = heartbeats_.encode(member.stream, heartbeat, report ? wire::kReportEntriesMax : 0, now);
  const auto cost = static_cast<int64_t>(context_.billed_up(body.size()) + context_.billed_down(reply_bytes));
  const int64_t kept = thrift_.kept_from(reason_to_beat(member, now), *member.purse, now);
  if (member.purse->available(now) < cost + kept) return false;
  member.purse->spend(cost);

  heartbeats_.send(member.stream, heartbeat, body, now);
  if (report) last_report_ = now;
  if (heartbeat.binding) member.last_binding = now;
  member.last_sent = last_beat_ = now;
  silent_since_ = std::min(silent_since_, now);
  address_changed_ = suspect_ = false;
  return true;
}

Instant RelayLink::close_streams(Instant now) {
  if (closings_.empty()) return kNever;
  const Instant next = closings_.tick(modem_up_ && sessions_.current() != nullptr, now);
  usage_.trim(bindings_.streams());
  return next;
}

std::optional<RelayLink::Delivery> RelayLink::on_datagram(ByteView datagram, Instant arrived, Instant now) {
  const std::optional<wire::CellularDatagram> parsed = wire::parse_cellular(datagram);
  if (!parsed || !wire::is_downlink(parsed->kind)) {
    context_.counters.add(Counter::kMalformed);
    return {};
  }
  if (parsed->kind == wire::Kind::kKnockAnswer) {
    if (!sessions_.on_knock_answer(*parsed)) return {};
    search_.note_alive(parsed->site, now);
    wakeup_ = now;
    return {};
  }
  if (parsed->kind == wire::Kind::kAttached) {
    if (auto session = sessions_.on_attached(*parsed, datagram.size(), arrived))
      consider(std::move(*session), arrived, now);
    return {};
  }

  RelaySession* session = sessions_.open(*parsed, datagram, arrived);
  if (session == nullptr) return {};
  usage_.count_received(parsed->stream, parsed->site, datagram.size(), parsed->day);
  if (parsed->kind == wire::Kind::kReply) {
    on_reply(*session, *parsed, arrived, now);
    return {};
  }
  if (parsed->kind == wire::Kind::kRepair) return Delivery{parsed->kind, parsed->stream, {}, parsed->body};
  const std::optional<wire::Carried> carried = wire::parse_carried(*parsed);
  if (!carried) return {};
  session->clock.observe({carried->sent, wire::stamp(arrived)});
  round_trip_.observe_down(session->clock.to_peer(wire::stamp(arrived)) - carried->sent, arrived);
  if (session == sessions_.current()) room_ = carried->room;
  if (parsed->kind == wire::Kind::kFeedbackDown &&
      bindings_.note_feedback_path(parsed->stream, session->site, arrived))
    wakeup_ = arrived;
  return Delivery{parsed->kind, parsed->stream, carried->peer, carried->sealed};
}

void RelayLink::on_reply(RelaySession& session, const wire::CellularDatagram& parsed, Instant arrived,
                         Instant now) {
  const std::optional<wire::Reply> reply = wire::parse_reply(parsed.body);
  if (!reply) return context_.counters.add(Counter::kMalformed);
  const Heartbeats::Beat* beat = heartbeats_.find(session, reply->echo);
  const bool closing = beat != nullptr && beat->closing;
  if (reply->saved_report) usage_.note_saved(*reply->saved_report);
  if (!reply->revocations.empty()) context_.trust.apply_revocations(reply->revocations);
  session.clock.observe({reply->sent, wire::stamp(arrived)});
  wakeup_ = now;
  if (closing) closings_.end(parsed.stream);
  if (closing || beat == nullptr) return;

  round_trip_.observe({beat->sent, arrived - beat->sent});
  round_trip_.observe_down(session.clock.to_peer(wire::stamp(arrived)) - reply->sent, arrived);
  if (&session != sessions_.current()) return;
  if (arrived - silent_since_ > kFailoverWait) ++disturbances_;
  if (arrived - silent_since_ > kStreamQuietMax) bindings_.note_forgotten();
  silent_since_ = kNever;
  // An overtaken reply shows that the relay lives, but its news is old.
  if (parsed.counter != session.channel.newest() && beat->sent < last_beat_ - kRetryGap / 2) return;
  session.status = reply->status;
  room_ = reply->room;
  if (bindings_.note_reply(parsed.stream, *reply, arrived)) ++disturbances_;
}

}  // namespace sidelink::car
