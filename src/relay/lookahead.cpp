#include "relay/lookahead.h"

#include "base/prefetch.h"

namespace sidelink::relay {
namespace {

void prefetch_until(const Session* session, const void* part) {
  prefetch(session, static_cast<const char*>(part) - reinterpret_cast<const char*>(session));
}

}  // namespace

void Lookahead::add(const wire::CellularDatagram& datagram) {
  // The packets of one frame all need the same.
  if (datagram.kind == wire::Kind::kAttach || (!ways_.empty() && ways_.back().stream == datagram.stream))
    return;
  sessions_.prefetch_members(datagram.stream);
  Way& way = ways_.emplace_back(datagram.stream, datagram.kind);
  if (datagram.kind == wire::Kind::kProbeUp) {
    way.receivers = {datagram.car};
  } else if (datagram.kind == wire::Kind::kUpload) {
    ByteReader in(datagram.body);
    in.get_bytes(2 * sizeof(wire::Timestamp));
    way.receivers = wire::get_receivers(in);
  } else if (datagram.kind == wire::Kind::kAnswerUp) {
    if (const auto message = wire::parse_up_message(datagram))
      for (const wire::Answer& answer : message->answers) way.receivers.push_back(answer.car);
  }
}

void Lookahead::fetch() {
  for (const Way& way : ways_) {
    const bool probe = way.kind == wire::Kind::kProbeUp;
    const bool replied_to = probe || way.kind == wire::Kind::kHeartbeat;
    for (const Sessions::Member& member : sessions_.members(way.stream)) {
      const bool is_seat = member.car != member.sender;
      if (is_seat && std::ranges::count(way.receivers, member.car) == 0) continue;
      const Session* session = member.session;
      wire::is_grant(way.kind) ? prefetch_until(session, &session->echo)
                               : prefetch_until(session, &session->credential);
      ends_.push_back({session, replied_to && is_seat == probe});
    }
  }
  for (const auto& [session, reports] : ends_) {
    if (!session->channel) continue;
    const StreamId stream = on_day(session->stream, session->day);
    accounts_.prefetch(session->payer(), stream);
    if (reports) accounts_.prefetch_reported(session->car, stream);
  }
  ways_.clear();
  ends_.clear();
}

}  // namespace sidelink::relay
