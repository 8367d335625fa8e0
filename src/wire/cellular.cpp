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

// The day's mark takes the top of the counter's word.
constexpr int kCounterBits = 30;
constexpr uint32_t kCounterMax = (uint32_t{1} << kCounterBits) - 1;

bool is_handshake(Kind kind) {
  return kind == Kind::kAttach || kind == Kind::kAttached || kind == Kind::kKnock ||
         kind == Kind::kKnockAnswer;
}
bool has_session(Kind kind) { return is_uplink(kind) && !is_handshake(kind); }

Grant get_grant(ByteReader& in) { return {in.get<Stamp>(), in.get<Stamp>(), get_receivers(in)}; }

void put_grant(ByteWriter& out, const Grant& grant) {
  out.put(grant.sent);
  out.put(grant.send_by);
  put_receivers(out, grant.receivers);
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
  CellularDatagram parsed{.kind = *kind, .stream = in.get<StreamId>()};
  if (has_session(*kind)) {
    parsed.session = in.get<uint32_t>();
  } else {
    parsed.site = in.get<SiteId>();
  }
  if (!is_handshake(*kind)) {
    const auto word = in.get<uint32_t>();
    parsed.counter = word & kCounterMax;
    parsed.day = DayMark{static_cast<uint8_t>(word >> kCounterBits)};
  }
  const size_t tag_bytes = is_handshake(*kind) ? 0 : kTagBytes;
  if (!in.ok() || in.remaining() <= tag_bytes) return {};
  parsed.header = datagram.first(datagram.size() - in.remaining());
  parsed.body = in.get_bytes(in.remaining() - tag_bytes);
  return parsed;
}

Bytes begin_cellular(const CellularDatagram& header, Bytes bytes) {
  bytes.reserve(header.kind == Kind::kUpload || header.kind == Kind::kRepair ? kDatagramBytesMax : 128);
  ByteWriter out(bytes);
  out.put(first_byte(header.kind));
  out.put(header.stream);
  if (has_session(header.kind)) {
    out.put(header.session);
  } else {
    out.put(header.site);
  }
  if (!is_handshake(header.kind)) out.put(header.counter | uint32_t{raw(header.day)} << kCounterBits);
  return bytes;
}

Bytes encode(const Attach& attach) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(attach.writer);
  out.put(attach.peer_site);
  put_car_clocks(out, attach.clocks);
  return bytes;
}

std::optional<Attach> parse_attach(ByteView payload) {
  ByteReader in(payload);
  Attach attach{in.get<WriterId>(), in.get<SiteId>(), get_car_clocks(in)};
  return if_ok(in, attach);
}

Bytes encode(const Attached& attached) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(attached.session);
  out.put(attached.sent);
  put_flags(out, attached.status.draining, attached.status.isolated, attached.status.peer_missing);
  out.put(attached.revocation_version);
  put_wall_time(out, attached.time);
  return bytes;
}

std::optional<Attached> parse_attached(ByteView payload) {
  ByteReader in(payload);
  Attached attached{.session = in.get<uint32_t>(), .sent = in.get<Stamp>()};
  get_flags(in, attached.status.draining, attached.status.isolated, attached.status.peer_missing);
  attached.revocation_version = in.get<uint32_t>();
  attached.time = get_wall_time(in);
  return if_ok(in, attached);
}

std::optional<Heartbeat> parse_heartbeat(const CellularDatagram& datagram) {
  ByteReader in(datagram.body);
  Heartbeat heartbeat;
  bool has_binding = false;
  bool failover = false;
  bool has_report = false;
  bool wants_revocations = false;
  get_flags(in, has_binding, failover, has_report, wants_revocations, heartbeat.closing);
  if (has_binding) {
    heartbeat.binding = Heartbeat::Binding{in.get<CarId>(), static_cast<uint32_t>(in.get_varint()), failover};
  }
  if (wants_revocations) heartbeat.revocations_after = in.get<uint32_t>();
  if (has_report) heartbeat.report = get_usage_report(in, datagram.stream);
  return if_ok(in, heartbeat);
}

void put_heartbeat(ByteWriter& out, StreamId stream, const Heartbeat& heartbeat) {
  put_flags(out, heartbeat.binding.has_value(), heartbeat.binding && heartbeat.binding->failover,
            heartbeat.report.has_value(), heartbeat.revocations_after.has_value(), heartbeat.closing);
  if (heartbeat.binding) {
    out.put(heartbeat.binding->sender);
    out.put_varint(heartbeat.binding->move);
  }
  if (heartbeat.revocations_after) out.put(*heartbeat.revocations_after);
  if (heartbeat.report) put_usage_report(out, *heartbeat.report, stream);
}

double burst_share(Room room) { return room < kRoomHalf ? 0 : std::exp2((room - kRoomFull) / 16.0); }

double uploads_max(Room room) {
  return room < kRoomHalf ? 6 * std::exp2((room - kRoomHalf) / 20.0) : kPacketsMax;
}

std::optional<Reply> parse_reply(ByteView body) {
  ByteReader in(body);
  Reply reply;
  bool has_saved = false;
  bool has_revocations = false;
  get_flags(in, reply.status.draining, reply.status.isolated, reply.status.peer_missing, reply.bound,
            has_saved, has_revocations);
  reply.echo = in.get<uint16_t>();
  reply.sent = in.get<Stamp>();
  reply.room = in.get<Room>();
  if (has_saved) reply.saved_report = in.get<uint16_t>();
  if (has_revocations) reply.revocations = in.get_rest();
  return if_ok(in, reply);
}

void put_reply(ByteWriter& out, const Reply& reply) {
  put_flags(out, reply.status.draining, reply.status.isolated, reply.status.peer_missing, reply.bound,
            reply.saved_report.has_value(), !reply.revocations.empty());
  out.put(reply.echo);
  out.put(reply.sent);
  out.put(reply.room);
  if (reply.saved_report) out.put(*reply.saved_report);
  out.put_bytes(reply.revocations);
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
  Release release{get_grant(in), in.get<SiteId>(), in.get<FrameNumber>(), get_indexes(in, kPacketsMax)};
  return if_ok(in, release);
}

void put_release(ByteWriter& out, const Release& release) {
  put_grant(out, release.grant);
  out.put(release.cache_site);
  out.put(release.frame);
  put_indexes(out, release.packets);
}

std::optional<Carried> parse_carried(const CellularDatagram& datagram) {
  ByteReader in(datagram.body);
  Carried carried{.peer = in.get<CarId>()};
  if (is_downlink(datagram.kind)) {
    carried.sent = in.get<Stamp>();
    carried.room = in.get<Room>();
  }
  carried.sealed = in.get_rest();
  if (carried.sealed.size() > kPayloadBytesMax) return {};
  return if_ok(in, carried);
}

void put_carried(ByteWriter& out, Kind kind, const Carried& carried) {
  out.put(carried.peer);
  if (is_downlink(kind)) {
    out.put(carried.sent);
    out.put(carried.room);
  }
  out.put_bytes(carried.sealed);
}

}  // namespace sidelink::wire
