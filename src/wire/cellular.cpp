#include "wire/cellular.h"

#include <cmath>

#include "wire/fields.h"
#include "wire/seal.h"

namespace sidelink::wire {
namespace {

static_assert(kUplinkWrapBytes == 12 + kTagBytes && kDownlinkWrapBytes == 14 + kTagBytes);
static_assert(kUplinkWrapBytes + grant_bytes(kReceiversMax) + kPacketHeaderBytes + kPayloadBytesMax +
                  kTagBytes <=
              kDatagramBytesMax);

constexpr Duration kSpanUnit = 8ms;

// Going up, an option asks for something. Coming down, the option of the same type brings it.
enum class Option : uint8_t {
  kRevocations = 1,
  kRenewal = 2,
  kTariff = 3,
  kOrigin = 4,
  kDeposit = 5,
  kUnsaved = 6,
  kConcerns = 8,
  kCell = 9,
  kEarlier = 10
};

bool is_handshake(Kind kind) { return kind == Kind::kAttach || kind == Kind::kAttached; }
bool names_site(Kind kind) { return kind == Kind::kAttach || is_downlink(kind); }

uint32_t get_small_varint(ByteReader& in) {
  const uint64_t value = in.get_varint();
  if (value > UINT32_MAX) in.reject();
  return static_cast<uint32_t>(value);
}

ByteView get_sized(ByteReader& in) { return in.get_bytes(in.get_varint()); }

void put_sized(ByteWriter& out, ByteView bytes) {
  out.put_varint(bytes.size());
  out.put_bytes(bytes);
}

ByteView get_sealed(ByteReader& in) {
  const ByteView sealed = get_sized(in);
  if (sealed.empty() || sealed.size() > kSealedBytesMax) in.reject();
  return sealed;
}

template <typename Visit>
void get_options(ByteReader& in, Visit visit) {
  while (in.remaining() > 0) {
    const auto type = in.get<Option>();
    visit(type, get_sized(in));
  }
}

void put_option(ByteWriter& out, Option type, ByteView value) {
  out.put(type);
  put_sized(out, value);
}

Grant get_grant(ByteReader& in) { return {in.get<Timestamp>(), in.get<Timestamp>(), get_receivers(in)}; }

void put_grant(ByteWriter& out, const Grant& grant) {
  out.put(grant.sent);
  out.put(grant.send_by);
  put_receivers(out, grant.receivers);
}

// One for each of up to three receivers.
template <typename List>
void get_each(ByteReader& in, List& list, size_t least, auto get_one) {
  const auto count = in.get<uint8_t>();
  if (count < least || count > kReceiversMax) in.reject();
  for (int i = 0; i < count && in.ok(); ++i) list.push_back(get_one());
}

void put_each(ByteWriter& out, const auto& list, auto put_one) {
  out.put(static_cast<uint8_t>(list.size()));
  for (const auto& each : list) put_one(each);
}

Invitation get_invitation(ByteReader& in) {
  Invitation invitation{in.get<CarId>(), in.get<WriterId>(), get_small_varint(in)};
  bool has_credential = false;
  get_flags(in, has_credential);
  if (has_credential) invitation.credential = get_credential(in);
  return invitation;
}

void put_invitation(ByteWriter& out, const Invitation& invitation) {
  out.put(invitation.car);
  out.put(invitation.writer);
  out.put_varint(invitation.counter_min);
  put_flags(out, invitation.credential.has_value());
  if (invitation.credential) put_credential(out, *invitation.credential);
}

void put_span(ByteWriter& out, Duration span) {
  out.put(static_cast<uint8_t>(std::clamp<int64_t>(span / kSpanUnit, 0, UINT8_MAX)));
}

Probe get_probe(ByteReader& in, const CellularDatagram& datagram) {
  const bool up = datagram.kind == Kind::kProbeUp;
  Probe probe{.car = up ? datagram.car : in.get<CarId>(),
              .counter = up ? datagram.counter : get_small_varint(in)};
  if (!up) probe.held = in.get<uint8_t>() * kSpanUnit;
  bool is_try = false;
  bool has_feedback = false;
  get_flags(in, probe.answer_wanted, is_try, has_feedback, probe.urgent, probe.credit_wanted);
  if (is_try) probe.trying = {get_small_varint(in), in.get<SiteId>(), up ? get_small_varint(in) : 0};
  if (has_feedback) probe.feedback = get_sealed(in);
  return probe;
}

void put_probe(ByteWriter& out, const Probe& probe, bool up) {
  if (!up) {
    out.put(probe.car);
    out.put_varint(probe.counter);
    put_span(out, probe.held + kSpanUnit - 1us);
  }
  put_flags(out, probe.answer_wanted, probe.trying.has_value(), !probe.feedback.empty(), probe.urgent,
            probe.credit_wanted);
  if (probe.trying) {
    out.put_varint(probe.trying->spent);
    out.put(probe.trying->home);
    if (up) out.put_varint(probe.trying->revocation_version);
  }
  if (!probe.feedback.empty()) put_sized(out, probe.feedback);
}

Answer get_answer(ByteReader& in, bool up) {
  Answer answer{.car = up ? in.get<CarId>() : CarId{}};
  bool has_echo = false;
  bool is_elsewhere = false;
  bool has_notice = false;
  get_flags(in, has_echo, is_elsewhere, has_notice, answer.greeted);
  if (has_echo) {
    answer.echo = in.get<uint16_t>();
    answer.probe_gap = in.get<uint8_t>() * kSpanUnit;
  }
  if (is_elsewhere) answer.elsewhere = in.get<SiteId>();
  if (has_notice) answer.notice = get_sealed(in);
  return answer;
}

void put_answer(ByteWriter& out, const Answer& answer, bool up) {
  if (up) out.put(answer.car);
  put_flags(out, answer.echo.has_value(), answer.elsewhere != kNoSite, !answer.notice.empty(),
            answer.greeted);
  if (answer.echo) {
    out.put(*answer.echo);
    put_span(out, answer.probe_gap);
  }
  if (answer.elsewhere != kNoSite) out.put(answer.elsewhere);
  if (!answer.notice.empty()) put_sized(out, answer.notice);
}

Reply get_reply(ByteReader& in) {
  Reply reply;
  bool has_greeting = false;
  bool has_status = false;
  bool has_saved = false;
  bool has_count = false;
  get_flags(in, reply.unfit, reply.more_revocations, reply.strangers, has_greeting, has_status, has_saved,
            has_count, reply.refused_late);
  reply.echo = in.get<uint16_t>();
  reply.held = in.get<uint16_t>() * kHeldUnit;
  if (has_greeting) reply.greeting = {in.get<uint64_t>(), get_wall_time(in)};
  if (has_status) reply.status = {in.get<Timestamp>(), in.get<CellRoom>()};
  if (has_saved) reply.saved_report = in.get<ReportNumber>();
  if (has_count) reply.down_count = std::min(in.get_varint(), kDownCountMax);
  return reply;
}

void put_reply(ByteWriter& out, const Reply& reply) {
  put_flags(out, reply.unfit, reply.more_revocations, reply.strangers, reply.greeting.has_value(),
            reply.status.has_value(), reply.saved_report.has_value(), reply.down_count.has_value(),
            reply.refused_late);
  out.put(reply.echo);
  out.put(static_cast<uint16_t>(std::clamp(reply.held, 0us, kHeldMax) / kHeldUnit));
  if (reply.greeting) {
    out.put(reply.greeting->salt);
    put_wall_time(out, reply.greeting->time);
  }
  if (reply.status) {
    out.put(reply.status->sent);
    out.put(reply.status->room);
  }
  if (reply.saved_report) out.put(*reply.saved_report);
  if (reply.down_count) out.put_varint(std::min(*reply.down_count, kDownCountMax));
}

template <typename Message>
std::optional<Message> if_ok(const ByteReader& in, Message& message) {
  if (!in.ok()) return {};
  return std::move(message);
}

// Tries are many, and their credit is small, so a near site's bits share a varint with its count.
constexpr uint64_t kNearSites = 8;

Origin get_origin(ByteReader& in) {
  Origin origin{CarId{get_small_varint(in)}, in.get<WriterId>(), get_total(in)};
  while (in.ok() && in.remaining() > 0 && origin.others.size() < kOtherLegsMax) {
    const uint64_t both = get_total(in);
    const auto near = static_cast<uint16_t>(both % kNearSites);
    origin.others.push_back({near != 0 ? near : in.get<uint16_t>(), both / kNearSites});
  }
  return origin;
}

std::vector<ReportEntry> get_earlier_counts(ByteView bytes) {
  std::vector<ReportEntry> counts;
  for (ByteReader in(bytes); in.remaining() > 0 && counts.size() < kEarlierCountsMax;) {
    const ReportEntry entry = get_report_entry(in, {});
    if (!in.ok() || entry.side != Side::kRelay) return {};
    counts.push_back(entry);
  }
  return counts;
}

Bytes bytes_of(const Origin& origin) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put_varint(raw(origin.sender));
  out.put(origin.writer);
  out.put_varint(origin.counted_up);
  for (const OtherLeg& other : origin.others) {
    const bool near = other.site_bits != 0 && other.site_bits < kNearSites;
    out.put_varint(other.up * kNearSites + (near ? other.site_bits : 0));
    if (!near) out.put(other.site_bits);
  }
  return bytes;
}

}  // namespace

std::optional<CellularDatagram> parse_cellular(ByteView datagram) {
  const std::optional<Kind> kind = kind_of(datagram);
  if (!kind || !(is_uplink(*kind) || is_downlink(*kind))) return {};
  ByteReader in(datagram.subspan(1));
  const auto stream_on_day = in.get<StreamId>();
  CellularDatagram parsed{.kind = *kind, .stream = on_day(stream_on_day, {}), .day = day_of(stream_on_day)};
  if (names_site(*kind)) parsed.site = in.get<SiteId>();
  if (*kind == Kind::kProbeUp) parsed.car = in.get<CarId>();
  if (!is_handshake(*kind)) parsed.counter = get_small_varint(in);
  if (!in.ok() || in.remaining() <= kTagBytes) return {};
  parsed.header = datagram.first(datagram.size() - in.remaining());
  parsed.body = in.get_bytes(in.remaining() - kTagBytes);
  return parsed;
}

Bytes begin_cellular(const CellularDatagram& header, Bytes bytes) {
  bytes.reserve(header.kind == Kind::kUpload || header.kind == Kind::kRepair ? kDatagramBytesMax : 128);
  ByteWriter out(bytes);
  out.put(first_byte(header.kind));
  out.put(header.stream_on_day());
  if (names_site(header.kind)) out.put(header.site);
  if (header.kind == Kind::kProbeUp) out.put(header.car);
  if (!is_handshake(header.kind)) out.put_varint(header.counter);
  return bytes;
}

std::optional<UpMessage> parse_up_message(const CellularDatagram& datagram) {
  ByteReader in(datagram.body);
  std::optional<UpMessage> parsed(std::in_place);
  UpMessage& message = *parsed;
  Heartbeat& heartbeat = message.heartbeat;
  bool has_report = false;
  get_flags(in, heartbeat.reply_wanted, heartbeat.closing, has_report, heartbeat.receipt_wanted);
  if (has_report) heartbeat.report = get_usage_report(in, datagram.stream_on_day());
  if (datagram.kind == Kind::kHeartbeat)
    get_each(in, message.invitations, 0, [&] { return get_invitation(in); });
  if (datagram.kind == Kind::kProbeUp) message.probe = get_probe(in, datagram);
  if (datagram.kind == Kind::kAnswerUp)
    get_each(in, message.answers, 1, [&] { return get_answer(in, true); });
  get_options(in, [&](Option type, ByteView value) {
    ByteReader held(value);
    if (type == Option::kTariff) heartbeat.tariff = get_tariff(held);
    if (type == Option::kOrigin) message.origin = get_origin(held);
    if (type == Option::kDeposit) heartbeat.deposit = value;
    if (type == Option::kConcerns) heartbeat.concerns = get_concerns(held);
    if (type == Option::kCell) heartbeat.cell = held.get<CellId>();
    if (type == Option::kEarlier) heartbeat.earlier_wanted = true;
    if (!held.ok()) in.reject();
    if (type != Option::kRevocations) return;
    heartbeat.news_wanted = true;
    heartbeat.expiry_held = get_wall_time(held);
  });
  if (!in.ok()) parsed.reset();
  return parsed;
}

void put_message(ByteWriter& out, StreamId stream_on_day, const UpMessage& message) {
  const Heartbeat& heartbeat = message.heartbeat;
  put_flags(out, heartbeat.reply_wanted, heartbeat.closing, heartbeat.report.has_value(),
            heartbeat.receipt_wanted);
  if (heartbeat.report) put_usage_report(out, *heartbeat.report, stream_on_day);
  if (message.kind() == Kind::kHeartbeat)
    put_each(out, message.invitations, [&](const Invitation& each) { put_invitation(out, each); });
  if (message.probe) put_probe(out, *message.probe, true);
  if (message.kind() == Kind::kAnswerUp)
    put_each(out, message.answers, [&](const Answer& each) { put_answer(out, each, true); });
  if (heartbeat.news_wanted) {
    Bytes held;
    ByteWriter value(held);
    put_wall_time(value, heartbeat.expiry_held);
    put_option(out, Option::kRevocations, held);
  }
  if (heartbeat.concerns) {
    Bytes concerns;
    ByteWriter value(concerns);
    put_concerns(value, *heartbeat.concerns);
    put_option(out, Option::kConcerns, concerns);
  }
  if (heartbeat.tariff) {
    Bytes tariff;
    ByteWriter value(tariff);
    put_tariff(value, *heartbeat.tariff);
    put_option(out, Option::kTariff, tariff);
  }
  if (message.origin) put_option(out, Option::kOrigin, bytes_of(*message.origin));
  if (heartbeat.cell) {
    Bytes cell;
    ByteWriter(cell).put(*heartbeat.cell);
    put_option(out, Option::kCell, cell);
  }
  if (heartbeat.earlier_wanted) put_option(out, Option::kEarlier, {});
  if (!heartbeat.deposit.empty()) put_option(out, Option::kDeposit, heartbeat.deposit);
}

std::optional<DownMessage> parse_down_message(const CellularDatagram& datagram) {
  ByteReader in(datagram.body);
  DownMessage message{get_reply(in)};
  if (datagram.kind == Kind::kProbeDown)
    get_each(in, message.probes, 1, [&] { return get_probe(in, datagram); });
  if (datagram.kind == Kind::kAnswerDown) message.answer = get_answer(in, false);
  get_options(in, [&](Option type, ByteView value) {
    if (type == Option::kRevocations) message.reply.revocations = value;
    if (type == Option::kRenewal) message.reply.renewal = value;
    if (type == Option::kDeposit) message.reply.deposit_saved = true;
    if (type == Option::kUnsaved) message.reply.unsaved = true;
    if (type == Option::kUnsaved) message.reply.has_earlier = !value.empty();
    if (type == Option::kEarlier) message.reply.earlier_counts = get_earlier_counts(value);
  });
  return if_ok(in, message);
}

void put_message(ByteWriter& out, const DownMessage& message) {
  put_reply(out, message.reply);
  if (message.kind() == Kind::kProbeDown)
    put_each(out, message.probes, [&](const Probe& each) { put_probe(out, each, false); });
  if (message.answer) put_answer(out, *message.answer, false);
  if (!message.reply.revocations.empty()) put_option(out, Option::kRevocations, message.reply.revocations);
  if (!message.reply.renewal.empty()) put_option(out, Option::kRenewal, message.reply.renewal);
  if (message.reply.deposit_saved) put_option(out, Option::kDeposit, {});
  if (message.reply.unsaved) put_option(out, Option::kUnsaved, Bytes(message.reply.has_earlier ? 1 : 0));
  if (message.reply.earlier_counts.empty()) return;
  Bytes counts;
  ByteWriter value(counts);
  for (const ReportEntry& entry : message.reply.earlier_counts) put_report_entry(value, entry, {});
  put_option(out, Option::kEarlier, counts);
}

double burst_share(CellRoom room) { return room < kRoomHalf ? 0 : std::exp2((room - kRoomFull) / 16.0); }

double uploads_max(CellRoom room) {
  return room < kRoomHalf ? 6 * std::exp2((room - kRoomHalf) / 20.0) : kPacketsMax;
}

Receivers get_receivers(ByteReader& in) {
  Receivers receivers;
  const auto count = in.get<uint8_t>();
  if (count == 0 || count > kReceiversMax) in.reject();
  for (int i = 0; i < count && in.ok(); ++i) {
    const auto receiver = in.get<CarId>();
    if (std::ranges::count(receivers, receiver) != 0) in.reject();
    receivers.push_back(receiver);
  }
  return receivers;
}

void put_receivers(ByteWriter& out, const Receivers& receivers) {
  out.put(static_cast<uint8_t>(receivers.size()));
  for (const CarId receiver : receivers) out.put(receiver);
}

std::optional<Upload> parse_upload(ByteView body) {
  ByteReader in(body);
  Upload upload{.grant = get_grant(in), .packet = in.get_rest()};
  const std::optional<PacketHeader> header = parse_packet(upload.packet);
  if (!header) return {};
  upload.header = *header;
  return if_ok(in, upload);
}

void put_upload(ByteWriter& out, const Grant& grant, ByteView packet) {
  put_grant(out, grant);
  out.put_bytes(packet);
}

std::optional<Release> parse_release(ByteView body) {
  ByteReader in(body);
  Release release{get_grant(in), in.get<FrameNumber>(), get_indexes(in, kPacketsMax)};
  return if_ok(in, release);
}

void put_release(ByteWriter& out, const Release& release) {
  put_grant(out, release.grant);
  out.put(release.frame);
  put_indexes(out, release.packets);
}

}  // namespace sidelink::wire
