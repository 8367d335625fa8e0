#include "relay/leg.h"

#include "node/io/clock.h"

namespace sidelink::bench {
namespace {

using wire::Kind;

constexpr size_t kCarriedBytes = 12;
constexpr size_t kPacketBytes = wire::kPayloadBytesMax + wire::kTagBytes;

// The least and the most between a sender's repeats.
constexpr std::pair<Duration, Duration> kAttachGaps{240ms, 720ms};
constexpr std::pair<Duration, Duration> kInvitationGaps{120ms, 240ms};

thread_local Bytes filler;
thread_local Bytes outgoing;

ByteView stamped(Instant now) {
  filler.clear();
  ByteWriter(filler).put(wire::timestamp_of(now));
  filler.resize(kCarriedBytes);
  return filler;
}

size_t billed(ByteView datagram) { return datagram.size() + kIpv4HeaderBytes; }

bool same_key(const wire::ReportEntry& a, const wire::ReportEntry& b) {
  return a.site == b.site && a.writer == b.writer;
}

}  // namespace

Instant Leg::Awaited::take(uint16_t number) {
  auto& [held, sent] = slots_[number % slots_.size()];
  return held == number ? std::exchange(sent, kLongAgo) : kLongAgo;
}

Leg::Leg(Party& party, const wire::Site& site) : party_(party), site_(site.id), address_(site.address) {
  for (size_t car = 0; car < kConvoyCars; ++car)
    cars_[car].secret = wire::PairSecret::agree(party.identities[car].exchange_keys(), site.key);
}

Leg::Leg(Party& party, const Leg& earlier) : party_(party), site_(earlier.site_), address_(earlier.address_) {
  for (size_t car = 0; car < kConvoyCars; ++car) cars_[car].secret = earlier.cars_[car].secret;
}

Instant Leg::connect() {
  if (connected()) return kNever;
  if (node::system_now() >= retry_at_) try_to_connect();
  return std::min(retry_at_, node::system_now() + kInvitationGaps.first);
}

// The sender attaches. Once it has, it invites the receivers that have no seat yet, and they try.
void Leg::try_to_connect() {
  const Instant now = node::system_now();
  Car& sender = cars_[kSender];
  trying_since_ = std::min(trying_since_, now);
  const auto [gap_min, gap_max] = sender.bound ? kInvitationGaps : kAttachGaps;
  retry_at_ = now + std::clamp((now - trying_since_) / 2, gap_min, gap_max);
  if (!sender.bound) {
    const auto number = static_cast<uint32_t>(attach_names_.size() + 1);
    const Bytes datagram = sender.secret->write_attach(
        party_.stream, party_.day, site_,
        {id_of(kSender), party_.writer, number, 0, party_.identities[kSender].credential, sender.usage.up});
    attach_names_.push_back(wire::attach_name(datagram));
    send(kSender, datagram, now);
    return party_.convoy.flush();
  }
  wire::UpMessage call{{.reply_wanted = true, .cell = wire::CellId{party_.convoy.cell()}}};
  for (size_t position = 1; position < kConvoyCars; ++position) {
    Car& car = cars_[position];
    if (car.bound) continue;
    call.invitations.push_back({id_of(position), party_.writer, 0, party_.identities[position].credential});
    if (!car.probe_key) car.probe_key.emplace(car.secret->probe_key(seat()));
    wire::UpMessage message{.probe = wire::Probe{.answer_wanted = true, .trying = {{.home = site_}}}};
    wire::Origin& origin = message.origin.emplace();
    origin.sender = id_of(kSender);
    origin.writer = party_.writer;
    origin.counted_up = car.usage.up;
    post(position, message, now);
  }
  post(kSender, call, now);
}

void Leg::begin_session(size_t position, uint64_t name, wire::Channel channel) {
  Car& car = cars_[position];
  if (car.channel) car.old_channels.push_back(std::move(*car.channel));
  car.channel = std::move(channel);
  car.lost_earlier = downlinks_lost(position);
  car.session = {name};
}

void Leg::bind(size_t position) {
  bound_ += std::exchange(cars_[position].bound, true) ? 0 : 1;
  cars_[position].closing = false;
  std::erase_if(party_.owed[position],
                [&](const wire::ReportEntry& each) { return each.site == site_ && !each.writer; });
}

void Leg::give_up_sessions() {
  for (size_t position = 0; position < kConvoyCars; ++position) {
    Car& car = cars_[position];
    if (holds_count(position)) {
      owe(position, own_entry(position));
      owe_session(position, car.session);
    }
    car.bound = false;
    car.carrying.clear();
  }
  bound_ = 0;
  asked_at_ = trying_since_ = kNever;
}

wire::ReportEntry Leg::own_entry(size_t position) {
  Car& car = cars_[position];
  car.reported = car.usage;
  return {stream_on_day(), site_, {}, car.usage.up, car.usage.down};
}

void Leg::owe(size_t position, const wire::ReportEntry& entry) {
  if (!party_.has_two_legs) return;
  std::erase_if(party_.owed[position], [&](const wire::ReportEntry& each) { return same_key(each, entry); });
  party_.owed[position].push_back(entry);
}

void Leg::owe_session(size_t position, const Session& session) {
  owe(position, {stream_on_day(), site_, WriterId{session.name}, 0, session.sent(), {}, Side::kRelay});
}

bool Leg::holds_count(size_t position) const {
  const Car& car = cars_[position];
  return car.bound && !(car.closing && car.saved_report == car.report_number);
}

uint64_t Leg::downlinks_lost(size_t position) const {
  const Car& car = cars_[position];
  return car.lost_earlier + car.session.sent() - car.session.arrived;
}

void Leg::beat(size_t position, bool report) {
  Car& car = cars_[position];
  const Instant now = node::system_now();
  wire::UpMessage message{{.reply_wanted = position == kSender}};
  if (position != kSender) message.probe = {.answer_wanted = true};
  car.heartbeats.note(static_cast<uint16_t>(car.counter), now);
  meter().sent(Message::kHeartbeat, now);
  report ? post_with_report(position, message, now) : post(position, message, now);
}

void Leg::repair(const Repair& repair) {
  const Instant now = node::system_now();
  const Instant there = now + clock_ahead_;
  wire::Release release{{wire::timestamp_of(there), wire::timestamp_of(there + kGrantLife)}, ++party_.frame};
  const auto receiver = [&](size_t place) { return (repair.receiver - 1 + place) % kReceiversMax + 1; };
  const bool released = repair.released_again && repair.receivers < kReceiversMax;
  for (size_t place = 0; place < repair.receivers; ++place)
    release.grant.receivers.push_back(id_of(receiver(place)));
  for (uint16_t index = 0; index < repair.packets; ++index) {
    filler.clear();
    ByteWriter header(filler);
    wire::put_packet_header(header, {party_.frame, index, repair.packets, wire::timestamp_of(now)});
    const uint64_t payload = meter().put_payload(filler, kPacketBytes);
    for (size_t place = 0; place < repair.receivers + (released ? 1 : 0); ++place)
      party_.convoy.grant(payload, receiver(place), now);
    if (!connected()) continue;  // it counts as lost
    ByteWriter out(begin(kSender, Kind::kUpload));
    wire::put_upload(out, release.grant, filler);
    finish(kSender, now);
    release.packets.push_back(index);
  }
  if (released && connected()) {
    release.grant.receivers = {id_of(receiver(repair.receivers))};
    ByteWriter out(begin(kSender, Kind::kRelease));
    wire::put_release(out, release);
    finish(kSender, now);
  }
  party_.convoy.flush();
}

void Leg::ask(size_t receiver) {
  const Instant now = node::system_now();
  meter().sent(Message::kCarried, now);
  if (!connected()) return;
  post(receiver, {.probe = wire::Probe{.answer_wanted = true, .feedback = stamped(now), .urgent = true}},
       now);
}

void Leg::close(size_t position) {
  cars_[position].closing = true;
  post_with_report(position, {{.closing = true}}, node::system_now());
}

void Leg::send(size_t position, ByteView datagram, Instant now) {
  cars_[position].usage.up += billed(datagram);
  if (!cars_[position].bound) owe(position, own_entry(position));
  party_.convoy.send(position, address_, datagram, now);
}

Bytes& Leg::begin(size_t position, Kind kind) {
  outgoing.clear();
  return outgoing = wire::begin_cellular(
             {kind, party_.stream, kNoSite, id_of(position), cars_[position].counter, party_.day},
             std::move(outgoing));
}

void Leg::finish(size_t position, Instant now) {
  Car& car = cars_[position];
  position == kSender ? car.channel->seal(outgoing)
                      : car.probe_key->seal(outgoing, 0, outgoing.size(), car.counter);
  ++car.counter;
  send(position, outgoing, now);
}

// Gives what it will be billed.
size_t Leg::write(size_t position, wire::UpMessage& message) {
  if (position != kSender && !message.probe) message.probe.emplace();
  ByteWriter out(begin(position, message.kind()));
  wire::put_message(out, stream_on_day(), message);
  return billed(outgoing) + wire::kTagBytes;
}

void Leg::post(size_t position, wire::UpMessage message, Instant now) {
  Car& car = cars_[position];
  size_t size = write(position, message);
  // A report counts the datagram that it is in, whose size depends on that count.
  for (auto& report = message.heartbeat.report; report && report->entries[0].up != car.usage.up + size;) {
    car.reported.up = report->entries[0].up = car.usage.up + size;
    size = write(position, message);
  }
  if (message.heartbeat.reply_wanted && position == kSender) asked_at_ = std::min(asked_at_, now);
  finish(position, now);
  party_.convoy.flush();
}

void Leg::post_with_report(size_t position, wire::UpMessage message, Instant now) {
  Car& car = cars_[position];
  wire::UsageReport report{++car.report_number, {own_entry(position)}};
  const std::vector<wire::ReportEntry>& owed = party_.owed[position];
  const auto carried = std::span(owed).first(std::min(owed.size(), wire::kReportEntriesMax - 1));
  report.entries.insert(report.entries.end(), carried.begin(), carried.end());
  if (car.carrying.empty() || car.closing) {
    car.carrying.assign(carried.begin(), carried.end());
    car.carrying_since = car.report_number;
  }
  message.heartbeat.report = std::move(report);
  car.reports.note(car.report_number, now);
  meter().sent(Message::kReport, now);
  post(position, std::move(message), now);
}

void Leg::answer(const wire::Probes& probes) {
  const Instant now = node::system_now();
  wire::UpMessage message;
  for (const wire::Probe& probe : probes) {
    if (!probe.answer_wanted) continue;
    message.answers.push_back({.car = probe.car,
                               .echo = static_cast<uint16_t>(probe.counter),
                               .greeted = probe.trying.has_value(),
                               .notice = probe.feedback.empty() ? ByteView{} : stamped(now)});
    if (!probe.feedback.empty()) meter().sent(Message::kCarried, now);
  }
  if (!message.answers.empty()) post(kSender, message, now);
}

void Leg::on_attached(ByteView datagram, const wire::Reply& reply) {
  Car& sender = cars_[kSender];
  const uint64_t name = attach_names_.at(reply.echo - 1);
  if (sender.bound) return owe_session(kSender, {name, billed(datagram)});
  begin_session(kSender, name, sender.secret->read_attached(name, datagram).value());
  sender.session.arrived = sender.session.relays_count = billed(datagram);
  sender.counter = 0;
  bind(kSender);
  trying_since_ = kNever;
  try_to_connect();
}

bool Leg::open(Car& car, ByteView bytes, uint32_t counter, const wire::Reply& reply) {
  if (!car.channel || !car.channel->open(bytes, counter)) {
    const auto opens = [&](wire::Channel& old) { return old.open(bytes, counter); };
    return std::ranges::any_of(car.old_channels, opens);
  }
  Session& session = car.session;
  session.arrived += billed(bytes);
  if (counter < session.told_until) return true;
  session.relays_count = std::max(session.relays_count, reply.down_count.value_or(0)) + billed(bytes);
  if (reply.down_count) session.told_until = counter + 1;
  return true;
}

void Leg::on_saved(size_t position, uint16_t report, Instant arrived) {
  Car& car = cars_[position];
  // Reports have running totals, so a busy relay saves only some, and each stands for those before it.
  while (car.saved_report < report)
    meter().arrived(Message::kReport, car.reports.take(++car.saved_report), arrived);
  if (report < car.carrying_since) return;
  for (const wire::ReportEntry& saved : std::exchange(car.carrying, {})) {
    std::erase_if(party_.owed[position], [&](const wire::ReportEntry& each) {
      return same_key(each, saved) && each.up == saved.up && each.down == saved.down;
    });
  }
}

void Leg::on_datagram(size_t position, const wire::CellularDatagram& datagram, ByteView bytes,
                      Instant arrived) {
  Car& car = cars_[position];
  car.usage.down += billed(bytes);
  asked_at_ = kNever;
  const auto [reply, probes, answered] =
      datagram.kind == Kind::kRepair ? wire::DownMessage{} : wire::parse_down_message(datagram).value();
  if (reply.status && !party_.convoy.shares_the_relays_clock()) {
    const Duration ahead = wire::unwrap(reply.status->sent, arrived) - arrived;
    clock_ahead_ = car.bound ? std::max(clock_ahead_, ahead) : ahead;
  }
  if (datagram.kind == Kind::kAttached) return on_attached(bytes, reply);
  if (reply.greeting && !car.bound) {
    if (const uint64_t salt = reply.greeting->salt; !car.channel || car.session.name != salt)
      begin_session(position, salt, wire::Channel({.receive = car.secret->downlink_key(seat(), salt)}));
    bind(position);
  }
  if (!open(car, bytes, datagram.counter, reply)) {
    ++meter().wrong;
    return;
  }
  if (datagram.kind == Kind::kRepair)
    return party_.convoy.on_repair(position, datagram.body.subspan(wire::kPacketHeaderBytes), arrived);
  if (reply.saved_report) on_saved(position, *reply.saved_report, arrived);
  meter().arrived(Message::kHeartbeat, car.heartbeats.take(answered ? answered->echo.value() : reply.echo),
                  arrived);
  if (datagram.kind == Kind::kReply) return;
  const ByteView carried = answered ? answered->notice : probes.front().feedback;
  if (!carried.empty())
    meter().arrived(Message::kCarried, wire::unwrap(ByteReader(carried).get<wire::Timestamp>(), arrived),
                    arrived);
  if (car.bound && !car.closing) answer(probes);
}

}  // namespace sidelink::bench
