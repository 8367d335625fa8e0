#include "lab/record/meter.h"

#include "wire/cellular.h"
#include "wire/joining.h"

namespace sidelink::lab::record {
namespace {

using wire::Kind;

void add_packets(std::vector<PacketRange>& ranges, FrameNumber frame, std::span<const uint16_t> packets) {
  for (const uint16_t packet : packets) {
    if (ranges.empty() || ranges.back().frame != frame || ranges.back().last + 1 != packet)
      ranges.push_back({frame, packet, packet});
    ranges.back().last = packet;
  }
}

std::vector<PacketRange> requested_in(const wire::Feedback& feedback) {
  std::vector<PacketRange> ranges;
  for (const wire::Request& request : feedback.requests) {
    if (request.whole) ranges.push_back({request.frame, 0, PacketRange::kToTheEnd});
    add_packets(ranges, request.frame, request.packets);
    if (request.rest) ranges.back().last = PacketRange::kToTheEnd;
  }
  return ranges;
}

void read_report(const wire::UsageReport& report, MeteredDatagram& record) {
  record.report = report.number;
  for (const wire::ReportEntry& entry : report.entries) {
    if (entry.side == Side::kCar)
      record.entries.push_back({entry.writer, {entry.stream, entry.site, entry.up, entry.down}});
  }
}

void add_exchange(CarId receiver, uint16_t exchange, MeteredDatagram& record) {
  record.receivers.push_back(receiver);
  if (record.exchange) record.further_exchanges.push_back(exchange);
  record.exchange = record.exchange.value_or(exchange);
}

void read_requests(const wire::Probe& probe, MeteredDatagram& record) {
  if (const auto feedback = wire::parse_feedback(probe.feedback))
    std::ranges::copy(requested_in(*feedback), std::back_inserter(record.packets));
}

void read_uplink(const wire::UpMessage& message, MeteredDatagram& record) {
  if (message.heartbeat.report) read_report(*message.heartbeat.report, record);
  if (message.probe) {
    record.exchange = static_cast<uint16_t>(message.probe->counter);
    read_requests(*message.probe, record);
  }
  for (const wire::Answer& answer : message.answers)
    if (answer.echo) add_exchange(answer.car, *answer.echo, record);
}

void read_downlink(const wire::DownMessage& message, MeteredDatagram& record) {
  record.report = message.reply.saved_report;
  if (message.answer) record.exchange = message.answer->echo;
  for (const wire::Probe& probe : message.probes) {
    add_exchange(probe.car, static_cast<uint16_t>(probe.counter), record);
    read_requests(probe, record);
  }
}

void read_message(const wire::CellularDatagram& datagram, MeteredDatagram& record) {
  if (record.direction == Direction::kDown) {
    if (const auto message = wire::parse_down_message(datagram)) read_downlink(*message, record);
  } else if (const auto message = wire::parse_up_message(datagram)) {
    read_uplink(*message, record);
  }
}

void read_repair(const wire::CellularDatagram& datagram, MeteredDatagram& record) {
  const auto add_packet = [&](const wire::PacketHeader& header) {
    record.packets.push_back({header.frame, header.index, header.index});
  };
  const auto add_receivers = [&](const wire::Grant& grant) {
    record.receivers.assign(grant.receivers.begin(), grant.receivers.end());
  };
  if (datagram.kind == Kind::kRepair) {
    if (const auto header = wire::parse_packet(datagram.body)) add_packet(*header);
  } else if (datagram.kind == Kind::kUpload) {
    const auto upload = wire::parse_upload(datagram.body);
    if (!upload) return;
    add_packet(upload->header);
    add_receivers(upload->grant);
  } else if (const auto release = wire::parse_release(datagram.body)) {
    add_packets(record.packets, release->frame, release->packets);
    add_receivers(release->grant);
  }
}

CellularKind classify(Kind kind) {
  switch (kind) {
    case Kind::kAttach:
    case Kind::kAttached:
      return CellularKind::kHandshake;
    case Kind::kHeartbeat:
    case Kind::kReply:
      return CellularKind::kHeartbeat;
    case Kind::kProbeUp:
    case Kind::kProbeDown:
      return CellularKind::kFeedback;
    case Kind::kAnswerUp:
    case Kind::kAnswerDown:
      return CellularKind::kNotice;
    case Kind::kUpload:
      return CellularKind::kUpload;
    case Kind::kRelease:
      return CellularKind::kRelease;
    case Kind::kRepair:
      return CellularKind::kRepair;
    default:
      return CellularKind::kOther;
  }
}

}  // namespace

DirectReading read_direct(ByteView datagram) {
  DirectReading reading;
  const auto direct = wire::parse_direct(datagram);
  if (!direct) return reading;
  reading.stream = direct->stream;
  if (direct->kind == Kind::kResend) {
    reading.kind = DirectKind::kResend;
    if (const auto header = wire::parse_packet(direct->body))
      reading.packets.push_back({header->frame, header->index, header->index});
  } else if (direct->kind == Kind::kVideo) {
    if (const auto header = wire::parse_packet(direct->body))
      reading.video = {direct->stream, header->frame, header->index,
                       static_cast<uint16_t>(header->count_least()), datagram.size()};
  } else if (direct->kind == Kind::kOffer) {
    reading.kind = DirectKind::kOffer;
    if (const auto offer = wire::parse_offer(datagram))
      reading.standing = Standing{raw(offer->claim.standing)};
  } else if (direct->kind == Kind::kNotice || direct->kind == Kind::kWelcome) {
    reading.kind = direct->kind == Kind::kNotice ? DirectKind::kNotice : DirectKind::kWelcome;
    reading.to = direct->receiver;
  } else if (direct->kind == Kind::kJoin) {
    reading.kind = DirectKind::kJoin;
  } else if (direct->kind == Kind::kFeedback) {
    const wire::Feedback feedback = wire::parse_feedback(direct->body).value_or(wire::Feedback{});
    reading.packets = requested_in(feedback);
    if (feedback.resends && feedback.resends->helper != CarId{}) reading.to = feedback.resends->helper;
    reading.kind = reading.packets.empty() ? DirectKind::kFeedback : DirectKind::kRequest;
  }
  return reading;
}

void read_cellular(ByteView datagram, MeteredDatagram& record) {
  const auto parsed = wire::parse_cellular(datagram);
  if (!parsed || wire::is_uplink(parsed->kind) != (record.direction == Direction::kUp)) return;
  record.stream = parsed->stream;
  record.kind = classify(parsed->kind);
  if (wire::carries_heartbeat(parsed->kind) || wire::carries_reply(parsed->kind)) {
    read_message(*parsed, record);
  } else if (parsed->kind == Kind::kUpload || parsed->kind == Kind::kRelease ||
             parsed->kind == Kind::kRepair) {
    read_repair(*parsed, record);
  }
}

}  // namespace sidelink::lab::record
