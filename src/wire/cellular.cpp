#include "wire/cellular.h"

#include <cmath>

#include "wire/fields.h"
#include "wire/seal.h"

namespace sidelink::wire {
namespace {

static_assert(kUplinkWrapBytes == 17 + kTagBytes && kDownlinkWrapBytes == 15 + kTagBytes);
static_assert(kUplinkWrapBytes + grant_bytes(kReceiversMax) + kPacketHeaderBytes + kPayloadBytesMax +
                  kTagBytes ==
              kDatagramBytesMax);

bool is_handshake(Kind kind) { return kind == Kind::kAttach || kind == Kind::kAttached; }
bool has_session(Kind kind) { return is_uplink(kind) && !is_handshake(kind); }

Grant get_grant(ByteReader& in) { return {in.get<Stamp>(), in.get<Stamp>(), get_receivers(in)}; }

void put_grant(ByteWriter& out, const Grant& grant) {
  out.put(grant.sent);
  out.put(grant.send_by);
  put_receivers(out, grant.receivers);
}

std::optional<Carried> get_carried(ByteReader& in, Kind kind) {
  if (kind == Kind::kHeartbeat || kind == Kind::kReply) return {};
  const Carried carried{in.get<CarId>(), in.get_rest()};
  if (carried.sealed.size() > kPayloadBytesMax) in.reject();
  return carried;
}

void put_carried(ByteWriter& out, const std::optional<Carried>& carried) {
  if (!carried) return;
  out.put(carried->peer);
  out.put_bytes(carried->sealed);
}

template <typename Message>
std::optional<Message> if_ok(const ByteReader& in, Message& message) {
  if (!in.ok()) return {};
  return std::move(message);
}

}  // namespace

std::optional<CellularDatagram> parse_cellular(ByteView datagram) {
  const std::optional<Kind> kind = kind_of(datagram);
  if (!kind || !(is_uplink(*kind) || is_downlink(*kind))) return {};
  ByteReader in(datagram.subspan(1));
  const auto stream_on_day = in.get<StreamId>();
  CellularDatagram parsed{.kind = *kind, .stream = on_day(stream_on_day, {}), .day = day_of(stream_on_day)};
  if (has_session(*kind)) {
    parsed.session = in.get<uint32_t>();
  } else {
    parsed.site = in.get<SiteId>();
  }
  if (!is_handshake(*kind)) parsed.counter = in.get<uint32_t>();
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
  if (has_session(header.kind)) {
    out.put(header.session);
  } else {
    out.put(header.site);
  }
  if (!is_handshake(header.kind)) out.put(header.counter);
  return bytes;
}

std::optional<UpMessage> parse_up_message(const CellularDatagram& datagram) {
  ByteReader in(datagram.body);
  UpMessage message;
  Heartbeat& heartbeat = message.heartbeat;
  bool wants_revocations = false;
  bool has_introduction = false;
  bool has_report = false;
  get_flags(in, heartbeat.sending, heartbeat.reply_wanted, heartbeat.closing, wants_revocations,
            has_introduction, has_report);
  if (wants_revocations) heartbeat.revocations_after = in.get<uint32_t>();
  if (has_introduction) heartbeat.introduction = get_credential(in);
  if (has_report) heartbeat.report = get_usage_report(in, datagram.stream_on_day());
  message.carried = get_carried(in, datagram.kind);
  return if_ok(in, message);
}

void put_message(ByteWriter& out, StreamId stream_on_day, const UpMessage& message) {
  const Heartbeat& heartbeat = message.heartbeat;
  put_flags(out, heartbeat.sending, heartbeat.reply_wanted, heartbeat.closing,
            heartbeat.revocations_after.has_value(), heartbeat.introduction.has_value(),
            heartbeat.report.has_value());
  if (heartbeat.revocations_after) out.put(*heartbeat.revocations_after);
  if (heartbeat.introduction) put_credential(out, *heartbeat.introduction);
  if (heartbeat.report) put_usage_report(out, *heartbeat.report, stream_on_day);
  put_carried(out, message.carried);
}

double burst_share(CellRoom room) { return room < kRoomHalf ? 0 : std::exp2((room - kRoomFull) / 16.0); }

double uploads_max(CellRoom room) {
  return room < kRoomHalf ? 6 * std::exp2((room - kRoomHalf) / 20.0) : kPacketsMax;
}

Reply get_reply(ByteReader& in) {
  Reply reply;
  bool has_saved = false;
  bool has_revocations = false;
  bool has_count = false;
  get_flags(in, reply.unfit, reply.more_revocations, has_saved, has_revocations, has_count);
  reply.echo = in.get<uint16_t>();
  reply.held = in.get<uint16_t>() * kHeldUnit;
  reply.sent = in.get<Stamp>();
  reply.room = in.get<CellRoom>();
  if (has_saved) reply.saved_report = in.get<ReportNumber>();
  if (has_count) reply.down_count = std::min(in.get_varint(), kDownCountMax);
  if (has_revocations) reply.revocations = in.get_bytes(in.get<uint8_t>());
  return reply;
}

void put_reply(ByteWriter& out, const Reply& reply) {
  put_flags(out, reply.unfit, reply.more_revocations, reply.saved_report.has_value(),
            !reply.revocations.empty(), reply.down_count.has_value());
  out.put(reply.echo);
  out.put(static_cast<uint16_t>(std::clamp(reply.held, 0us, kHeldMax) / kHeldUnit));
  out.put(reply.sent);
  out.put(reply.room);
  if (reply.saved_report) out.put(*reply.saved_report);
  if (reply.down_count) out.put_varint(std::min(*reply.down_count, kDownCountMax));
  if (reply.revocations.empty()) return;
  out.put(static_cast<uint8_t>(reply.revocations.size()));
  out.put_bytes(reply.revocations);
}

std::optional<DownMessage> parse_down_message(const CellularDatagram& datagram) {
  ByteReader in(datagram.body);
  DownMessage message{get_reply(in), get_carried(in, datagram.kind)};
  return if_ok(in, message);
}

void put_message(ByteWriter& out, const DownMessage& message) {
  put_reply(out, message.reply);
  put_carried(out, message.carried);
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
