#include "relay/admission.h"

#include "relay/renewals.h"

namespace sidelink::relay {
namespace {

constexpr size_t kAttachesMax = 4096;
constexpr size_t kLateAttachesMax = 1024;
constexpr size_t kInvitationsMax = 16'384;

// The pause after preparing a car. It leaves half of the core to others, such as the ledger's thread.
constexpr Duration kPreparingGap = 200us;
constexpr int kListedPerTick = 64;
constexpr int kCheckedPerTick = 8;
constexpr size_t kOwnListMax = 256;

// The reply to a call waits this long for its receivers to be seated. A sender would take a longer silence
// for a failure.
constexpr Duration kReplyWaitMax = 15ms;

// A car must hear of revocations even while nothing can be saved, and one that restarts meanwhile cannot
// count the answer.
constexpr Duration kReceiptWaitMax = 120ms;

// A relay that has just started hears its peers' clocks within this time. Attaches that were held together
// also come within it, and the later ones name the new day.
constexpr Duration kSecondClockWait = 20ms;

}  // namespace

void Admission::on_attach(const Uplink& uplink) {
  const std::optional<wire::Attach> parsed = wire::parse_attach(uplink.parsed.body);
  if (!parsed) return context_.counters.add(Counter::kMalformed);
  const bool ready = parsed->credential ? known_cars_.is_ready(*parsed->credential)
                                        : !known_cars_.lacks_secrets(parsed->car);
  if (uplink.moment.waited_max() > kWaitMax) {
    if (ready)
      count_unanswered(uplink, *parsed);
    else
      keep_late({uplink.from, Bytes(uplink.bytes.begin(), uplink.bytes.end()), uplink.moment.arrived});
    return context_.counters.add(Counter::kAttachesShed);
  }
  if (ready) return attach(uplink, *parsed);
  // A known car with another credential, as after a renewal, cannot be a forgery, and goes before strangers.
  const bool known = !is_answered(wire::attach_name(uplink.bytes)) &&
                     known_cars_.sealed_by_known_keys(*parsed, uplink.bytes);
  if ((known ? known_attaches_ : attaches_.size()) >= kAttachesMax)
    return context_.counters.add(Counter::kAttachesShed);
  attaches_.insert(known ? attaches_.begin() + static_cast<ptrdiff_t>(known_attaches_++) : attaches_.end(),
                   {uplink.from, Bytes(uplink.bytes.begin(), uplink.bytes.end()), uplink.moment.arrived});
}

bool Admission::is_answered(uint64_t name) const {
  return context_.commons.answered.use([&](const AnsweredAttaches& all) { return all.contains(name); });
}

uint64_t Admission::billed(const Uplink& uplink, const std::optional<Tariff>& said) const {
  return uplink.bytes.size() + context_.tariff(said.value_or(Tariff{0})).header_bytes;
}

void Admission::count_unanswered(const Uplink& uplink, const wire::Attach& attach) {
  if (uplink.parsed.site != context_.config.site || !known_cars_.sealed_by_known_keys(attach, uplink.bytes))
    return;
  strays_.count(attach.car, attach.writer, uplink.parsed.stream_on_day(),
                attach.counted_up + billed(uplink, attach.tariff), uplink.moment.now);
  for (const wire::ReportEntry& entry : attach.counts)
    strays_.count(entry.of(attach.car, attach.writer), uplink.moment.now);
}

void Admission::keep_late(WaitingAttach late) {
  if (late_attaches_.size() == kLateAttachesMax) late_attaches_.pop_front();
  late_attaches_.push_back(std::move(late));
}

void Admission::count_late(const WaitingAttach& late, Instant now) {
  const wire::CellularDatagram parsed = *wire::parse_cellular(late.datagram);
  const wire::Attach attach = *wire::parse_attach(parsed.body);
  if (attach.credential && needs_preparing(*attach.credential)) prepare(*attach.credential, now);
  count_unanswered({late.from, late.datagram, parsed, {late.arrived, now}}, attach);
}

void Admission::prepare(const wire::Credential& credential, Instant now) {
  known_cars_.work_ahead(CarId{credential.id}, credential);
  count_unproved(CarId{credential.id}, now);
}

bool Admission::count_unseated(const Uplink& uplink, const wire::UpMessage& message) {
  const std::optional<wire::Origin>& origin = message.origin;
  if (!origin) return false;
  const CarId car = uplink.parsed.car;
  if (!known_cars_.has_keys(car)) {
    context_.commons.unproved.use([&](WaitingRoom& room) {
      room.keep(uplink.parsed, uplink.bytes, uplink.from, uplink.moment.arrived);
    });
  }
  // Another worker may have met the car just now.
  if (!known_cars_.sealed_by_known_keys(uplink.parsed, *origin, uplink.bytes)) return false;
  strays_.count(car, origin->writer, uplink.parsed.stream_on_day(),
                origin->counted_up + billed(uplink, message.heartbeat.tariff), uplink.moment.now);
  strays_.count_other_legs(uplink.parsed, *origin, uplink.moment.now);
  if (!message.heartbeat.report) return true;
  for (const wire::ReportEntry& entry : message.heartbeat.report->entries)
    strays_.count(entry.of(car, origin->writer), uplink.moment.now);
  return true;
}

void Admission::count_unproved(CarId car, Instant now) {
  for (const WaitingRoom::Try& each :
       context_.commons.unproved.use([&](WaitingRoom& room) { return room.take_all(car); })) {
    const wire::CellularDatagram parsed = *wire::parse_cellular(each.bytes());
    count_unseated({each.from, each.bytes(), parsed, {now, now}}, *wire::parse_up_message(parsed));
  }
}

void Admission::carry_on(const Session& seat, const Uplink& uplink, const wire::Origin& origin) {
  const uint64_t up = origin.counted_up + billed(uplink, seat.tariff);
  accounts_.carry_on(seat.payer(), uplink.parsed, up, uplink.moment.now);
  strays_.count_other_legs(uplink.parsed, origin, uplink.moment.now);
  strays_.note_seated(seat.car, seat.writer, uplink.parsed.stream_on_day(), up);
}

void Admission::drop_first_attach() {
  attaches_.pop_front();
  if (known_attaches_ > 0) --known_attaches_;
}

// The answer is billed without waiting for the session's proof, since only the relay knows of one that is
// lost. It names the attach's day, even if that is none, so that the answers to its replays merge.
void Admission::attach(const Uplink& uplink, const wire::Attach& attach) {
  const wire::CellularDatagram& parsed = uplink.parsed;
  const Instant now = uplink.moment.now;
  const uint64_t name = wire::attach_name(uplink.bytes);
  const bool fresh = parsed.site == context_.config.site && !is_answered(name);
  const bool stranger = !known_cars_.find(attach.car);
  const auto proof = fresh ? known_cars_.check(attach, uplink.bytes) : std::nullopt;
  if (!proof) return context_.counters.add(Counter::kUnauthentic);
  for (const wire::ReportEntry& entry : attach.counts)
    strays_.count(entry.of(attach.car, attach.writer), now);
  count_unproved(attach.car, now);
  const Tariff said = attach.tariff.value_or(Tariff{0});
  const auto count = [&](const Payer& payer) {
    context_.commons.answered.use([&](AnsweredAttaches& all) { all.add(name, parsed.day != kNoDay); });
    accounts_.count_attach(payer, parsed.stream_on_day(), billed(uplink, said), attach.counted_up, now);
  };
  if (!paces_.allows_answer(parsed.stream, attach, uplink.moment.arrived)) {
    context_.counters.add(Counter::kAttachesShed);
    return count({attach.car, 0, name, attach.writer});
  }
  Session* session = sessions_.add({.car = attach.car,
                                    .sender = attach.car,
                                    .stream = parsed.stream,
                                    .address = uplink.from,
                                    .tariff = said,
                                    .day = accounts_.day_after_midnight(parsed.day, now),
                                    .name = name,
                                    .writer = attach.writer,
                                    .echo = static_cast<uint16_t>(attach.number),
                                    .echo_arrived = uplink.moment.arrived,
                                    .revocation_version = attach.revocation_version,
                                    .attach_number = attach.number,
                                    .credential = proof->credential,
                                    .relay_key = proof->secret.relay_key},
                                   now);
  if (session == nullptr) return count_unanswered(uplink, attach);
  count(session->payer());

  session->renewal_waits = renewal_for(session->credential, context_) != nullptr;
  const OwedAnswer owed{session->id, uplink.moment.arrived, proof->secret.shared, stranger};
  attach.receipt_wanted ? answer_once_saved(owed, uplink, attach) : answer(owed, false, now);
}

void Admission::answer_once_saved(OwedAnswer owed, const Uplink& uplink, const wire::Attach& attach) {
  const auto deposited = strays_.open_deposit(attach.deposit, uplink.moment.now);
  owed.with_deposit = deposited.has_value();
  const EntryKey leg{attach.car, uplink.parsed.stream_on_day(), context_.config.site, Side::kCarriedOn,
                     attach.writer};
  Strays::Entries entries{{leg, attach.counted_up + billed(uplink, attach.tariff)}};
  for (const wire::ReportEntry& entry : attach.counts) entries.push_back(entry.of(attach.car, attach.writer));
  if (deposited) entries.insert(entries.end(), deposited->begin(), deposited->end());
  std::ranges::copy(standing_if_renewed(sessions_.find(owed.session)->credential, context_),
                    std::back_inserter(entries));
  accounts_.submit_attach(owed.session, entries, uplink.moment.now);
  if (context_.ledger_lags(attach.car, uplink.moment.now)) return answer(owed, true, uplink.moment.now);
  answers_.push_back(owed);
}

void Admission::on_attach_saved(uint32_t session, Instant now) {
  const auto owed = std::ranges::find(answers_, session, &OwedAnswer::session);
  if (owed == answers_.end()) return;
  answer(*owed, false, now);
  answers_.erase(owed);
}

void Admission::answer(const OwedAnswer& owed, bool unsaved, Instant now) {
  Session* session = sessions_.find(owed.session);
  if (session == nullptr || now - owed.arrived > kReceiptWaitMax + kWaitMax) return;
  // A network may have held the attach over midnight, which later ones of that run can show.
  session->day = accounts_.day_after_midnight(session->day, now);
  for (const Sessions::Member& member : sessions_.members(session->stream)) {
    const Session& other = *member.session;
    if (other.car == session->car && other.writer == session->writer &&
        other.attach_number > session->attach_number && other.day == session->day + std::chrono::days{1})
      session->day = other.day;
  }
  if (now - owed.arrived < kSecondClockWait && accounts_.doubts_day(session->day, now))
    return undated_.push_back({owed, unsaved, now + kSecondClockWait});
  wire::Reply reply = sessions_.status(*session, now);
  reply.greeting = {++salt_last_, context_.wall};
  reply.strangers = owed.stranger;
  reply.unsaved = unsaved;
  reply.deposit_saved = owed.with_deposit && !unsaved;
  Bytes datagram = wire::begin_cellular({.kind = wire::Kind::kAttached,
                                         .stream = session->stream,
                                         .site = context_.config.site,
                                         .day = session->day});
  session->channel = owed.secret.write_attached(session->name, reply, datagram);
  session->echo = UINT16_MAX;
  const Charge charge = sessions_.charge(*session, datagram.size());
  context_.send({.to = session->address, .bytes = std::move(datagram), .charge = charge});
}

void Admission::on_invitations(const Session& sender, const wire::Invitations& invitations, uint32_t counter,
                               Moment moment) {
  OwedReply owed{.session = sender.id, .arrived = moment.arrived};
  for (const wire::Invitation& invitation : invitations) {
    const WaitingInvitation waiting{
        sender.stream, sender.car, invitation, {sender.attach_number, counter}, moment.arrived};
    owed.strangers = !on_invitation(waiting, moment.now) || owed.strangers;
    if (invitations_.contains(waiting.key())) owed.awaits = waiting.key();
  }
  if (!owed.awaits) return reply(owed, moment.now);
  replies_.push_back(owed);
}

void Admission::reply(const OwedReply& owed, Instant now) {
  Session* sender = sessions_.find(owed.session);
  if (sender == nullptr) return;
  wire::Reply reply = sessions_.take_reply(*sender, now);
  reply.strangers = owed.strangers;
  forwarder_.reply(*sender, reply, {owed.arrived, now});
}

// False if the relay does not know the car, and the invitation has no credential.
bool Admission::on_invitation(WaitingInvitation waiting, Instant now) {
  wire::Invitation& invitation = waiting.invitation;
  if (invitation.car == waiting.sender) return true;
  // A sender repeats its invitation without the credential, and the repeat takes the place of the first.
  if (const auto queued = invitations_.find(waiting.key()); queued != invitations_.end()) {
    if (!invitation.credential) invitation.credential = queued->second.invitation.credential;
    if (invitation.credential == queued->second.invitation.credential) waiting.check = queued->second.check;
    waiting.call = std::max(waiting.call, queued->second.call);
    queued->second = waiting;
    return true;
  }
  if (!invitation.credential || known_cars_.is_ready(*invitation.credential)) return seat(waiting, now);
  queue(waiting);
  return true;
}

void Admission::queue(const WaitingInvitation& waiting) {
  if (invitations_.size() >= kInvitationsMax) return context_.counters.add(Counter::kAttachesShed);
  if (invitations_.emplace(waiting.key(), waiting).second) invitations_order_.push_back(waiting.key());
  waiting_room_.make_room_for(invitations_.size());
}

// Of two runs of a car, the seat is for the one that its sender invited last, in whatever order the calls
// come. So this ends the seat of an earlier run, and gives that of a later one.
Session* Admission::find_seat(const WaitingInvitation& waiting) {
  for (const Sessions::Member& member : sessions_.members(waiting.stream)) {
    if (member.car != waiting.invitation.car || member.sender != waiting.sender) continue;
    if (member.session->writer == waiting.invitation.writer || member.session->invited_by > waiting.call)
      return member.session;
    sessions_.erase(member.session->id);
    break;
  }
  return nullptr;
}

bool Admission::seat(const WaitingInvitation& waiting, Instant now) {
  const wire::Invitation& invitation = waiting.invitation;
  Session* seat = find_seat(waiting);
  if (seat != nullptr && seat->writer != invitation.writer) return true;
  if (invitation.credential && !waiting.check.failed()) known_cars_.introduce(*invitation.credential);
  const std::optional<KnownCar> car = known_cars_.find(invitation.car);
  if (!car) return false;
  count_unproved(invitation.car, now);
  if (seat == nullptr) {
    seat = sessions_.add({.car = invitation.car,
                          .sender = waiting.sender,
                          .stream = waiting.stream,
                          .writer = invitation.writer},
                         now);
  }
  if (seat == nullptr) return true;
  seat->credential = car->credential;
  seat->invited_by = std::max(seat->invited_by, waiting.call);
  seat->counter_min = std::max(seat->counter_min, invitation.counter_min);
  if (!seat->proved) seat->last_heard = now;

  std::vector<WaitingRoom::Try> tries = proved_tries_.take(waiting.stream, invitation.car, now);
  std::ranges::copy(waiting_room_.take(waiting.stream, invitation.car, now), std::back_inserter(tries));
  for (const WaitingRoom::Try& each : tries) {
    const wire::CellularDatagram parsed = *wire::parse_cellular(each.bytes());
    const Uplink uplink{each.from, each.bytes(), parsed, {each.arrived, now}};
    if (!open_with_new_keys(*seat, uplink)) continue;
    const wire::UpMessage message = *wire::parse_up_message(parsed);
    seat->echo = static_cast<uint16_t>(parsed.counter);
    seat->echo_arrived = each.arrived;
    seat->tariff = message.heartbeat.tariff.value_or(seat->tariff);
    if (message.origin) carry_on(*seat, uplink, *message.origin);
    forwarder_.on_probe(*seat, *message.probe, uplink.moment);
    break;
  }
  return true;
}

Session* Admission::on_unopened_probe(const Uplink& uplink) {
  const std::optional<wire::UpMessage> message = wire::parse_up_message(uplink.parsed);
  if (!message) return nullptr;
  const bool proved = count_unseated(uplink, *message);
  if (!message->probe->trying) return nullptr;
  for (const Sessions::Member& member : sessions_.members(uplink.parsed.stream)) {
    Session& seat = *member.session;
    if (member.car != uplink.parsed.car || !seat.is_seat()) continue;
    if (known_cars_.lacks_secrets(seat.car))
      queue({seat.stream,
             seat.sender,
             {.car = seat.car, .writer = seat.writer},
             seat.invited_by,
             uplink.moment.arrived});
    else if (open_with_new_keys(seat, uplink))
      return &seat;
  }
  keep_try(uplink, proved);
  return nullptr;
}

void Admission::keep_try(const Uplink& uplink, bool proved) {
  if (uplink.moment.now - proved_since_ > kProbeLife) {
    proved_since_ = uplink.moment.now;
    proved_count_ = 0;
  }
  if (proved) proved_tries_.make_room_for(std::min(++proved_count_, kInvitationsMax));
  (proved ? proved_tries_ : waiting_room_)
      .keep(uplink.parsed, uplink.bytes, uplink.from, uplink.moment.arrived);
}

// A seat that has keys gets new ones only if its car has changed to another of the relay's keys.
bool Admission::open_with_new_keys(Session& seat, const Uplink& uplink) {
  const uint32_t counter = uplink.parsed.counter;
  const std::optional<KnownCar> car = known_cars_.find(seat.car);
  if (!car || counter < seat.counter_min || (seat.channel && counter <= seat.channel->newest())) return false;
  const wire::SeatName name{seat.stream, seat.sender, seat.writer};
  for (const auto& [secret, relay_key] : car->secrets) {
    wire::Channel channel({secret.downlink_key(name, salt_last_ + 1), secret.probe_key(name)});
    if (!channel.open(uplink.bytes, counter)) continue;
    seat.channel = std::move(channel);
    seat.relay_key = relay_key;
    seat.name = ++salt_last_;
    seat.awaits_greeting = true;
    seat.counter_min = counter;
    sessions_.note_opened(seat, uplink);
    return true;
  }
  return false;
}

// The two queues take turns, so that a flood of either cannot starve the other. Senders get more than their
// share by that, and need it: an attach cannot wait for long, and an invitation can.
// It takes a car that another thread has `checked`, or else one that none is checking. False if there is
// none.
bool Admission::admit_next(bool checked, Instant now) {
  const auto fits = [&](const KeyCheck& check) { return checked ? check.done() : !check.begun(); };
  const bool sender = !attaches_.empty() && fits(attaches_.front().check);
  const bool receiver = !invitations_.empty() && fits(invitations_.at(invitations_order_.front()).check);
  if (!sender && !receiver) return false;
  attach_was_last_ = sender && (!receiver || !attach_was_last_);
  if (attach_was_last_) {
    const auto& [from, datagram, arrived, check] = attaches_.front();
    const wire::CellularDatagram parsed = *wire::parse_cellular(datagram);
    check.failed() ? context_.counters.add(Counter::kUnauthentic)
                   : attach({from, datagram, parsed, {arrived, now}}, *wire::parse_attach(parsed.body));
    drop_first_attach();
  } else {
    const WaitingInvitation waiting = invitations_.extract(invitations_order_.front()).mapped();
    invitations_order_.pop_front();
    seat(waiting, now);
  }
  return true;
}

// A sender that still wanted a seat would have repeated its invitation.
void Admission::drop_given_up(Instant now) {
  for (; !attaches_.empty() && now - attaches_.front().arrived > kWaitMax; drop_first_attach()) {
    keep_late(std::move(attaches_.front()));
    context_.counters.add(Counter::kAttachesShed);
  }
  for (; !invitations_.empty() && now - invitations_.at(invitations_order_.front()).arrived > kProbeLife;
       invitations_order_.pop_front()) {
    invitations_.erase(invitations_order_.front());
    context_.counters.add(Counter::kAttachesShed);
  }
}

// The list may name cars that have expired, and passing those over is no refusal to be counted.
bool Admission::needs_preparing(const wire::Credential& credential) const {
  return context_.config.city->trust.still_valid(credential, context_.wall) &&
         !known_cars_.is_ready(credential) && known_cars_.has_room_for(CarId{credential.id});
}

// The next car of this worker's part of the list that needs preparing, if one is near.
const wire::Credential* Admission::next_listed() {
  const Config& config = context_.config;
  if (!listed_next_ || !config.credentials) return nullptr;
  context_.commons.listed = config.credentials->members().size();
  const auto [index, count] = config.worker.value_or(Config::Worker{});
  const wire::CredentialList::Members& members = config.credentials->members();
  auto next = members.lower_bound({wire::Role::kCar, *listed_next_});
  const auto more = [&] { return next != members.end() && next->first.first == wire::Role::kCar; };
  const wire::Credential* found = nullptr;
  for (int left = kListedPerTick; left > 0 && found == nullptr && more(); --left) {
    const wire::Credential& listed = next++->second.credential;
    if (mix(listed.id) % count == index && needs_preparing(listed)) found = &listed;
  }
  listed_next_ = more() ? std::optional(next->first.second) : std::nullopt;
  return found;
}

void Admission::prepare_next(Instant now) {
  while (!context_.introduced.empty()) {
    const wire::Credential credential = context_.introduced.front();
    context_.introduced.pop_front();
    if (needs_preparing(credential)) return prepare(credential, now);
  }
  if (!late_attaches_.empty()) {
    count_late(late_attaches_.front(), now);
    late_attaches_.pop_front();
  }
  const bool elsewhere = context_.config.worker && context_.config.credentials &&
                         context_.config.credentials->members().size() > kOwnListMax;
  for (int left = elsewhere ? kCheckedPerTick : 1; left > 0 && listed_checks_.size() < KeyCheck::kAheadMax;
       --left) {
    const wire::Credential* listed = next_listed();
    if (listed == nullptr) return;
    const CarId car{listed->id};
    if (elsewhere)
      listed_checks_.emplace_back(car, KeyCheck()).second.begin(context_, car, *listed);
    else if (known_cars_.work_ahead(car, *listed))
      count_unproved(car, now);
  }
}

void Admission::begin_checks(Instant now) {
  const auto ahead = [](size_t waiting) {
    return waiting > KeyCheck::kOwnMax ? std::min(waiting, KeyCheck::kAheadMax) : 0;
  };
  for (size_t place = 0; place < ahead(attaches_.size()); ++place) {
    if (attaches_[place].check.begun()) continue;
    const wire::Attach attach = *wire::parse_attach(wire::parse_cellular(attaches_[place].datagram)->body);
    attaches_[place].check.begin(context_, attach.car, attach.credential);
  }
  for (size_t place = 0; place < ahead(invitations_.size()); ++place) {
    WaitingInvitation& waiting = invitations_.at(invitations_order_[place]);
    waiting.check.begin(context_, waiting.invitation.car, waiting.invitation.credential);
  }
  for (; !listed_checks_.empty() && listed_checks_.front().second.done(); listed_checks_.pop_front())
    count_unproved(listed_checks_.front().first, now);
}

void Admission::tick(bool behind, Instant now) {
  drop_given_up(now);
  int checked = 0;
  while (checked < kCheckedPerTick && admit_next(true, now)) ++checked;
  if (context_.config.worker) begin_checks(now);
  const bool busy = behind && now < worked_at_ + kBusyGap;
  if (checked > 0) awaits_checks_ = false;
  if (!busy && now >= work_due()) {
    worked_at_ = now;
    if (attaches_.empty() && invitations_.empty())
      prepare_next(now);
    else
      awaits_checks_ = !admit_next(false, now) && checked < kCheckedPerTick;
  }
  const auto ready = [&](const OwedReply& owed) {
    return !invitations_.contains(*owed.awaits) || now - owed.arrived >= kReplyWaitMax;
  };
  for (; !replies_.empty() && ready(replies_.front()); replies_.pop_front()) reply(replies_.front(), now);
  for (; !answers_.empty() && now - answers_.front().arrived >= kReceiptWaitMax; answers_.pop_front())
    answer(answers_.front(), true, now);
  for (; !undated_.empty() && now >= undated_.front().due; undated_.pop_front())
    answer(undated_.front().owed, undated_.front().unsaved, now);
}

Instant Admission::work_due() const {
  if (!attaches_.empty() || !invitations_.empty()) return worked_at_ + (awaits_checks_ ? kPreparingGap : 0us);
  const bool more = (listed_next_ && context_.config.credentials) || !listed_checks_.empty() ||
                    !context_.introduced.empty() || !late_attaches_.empty();
  return more ? worked_at_ + kPreparingGap : kNever;
}

Instant Admission::next_wakeup() const {
  return std::min({work_due(), answers_.empty() ? kNever : answers_.front().arrived + kReceiptWaitMax,
                   undated_.empty() ? kNever : undated_.front().due});
}

}  // namespace sidelink::relay
