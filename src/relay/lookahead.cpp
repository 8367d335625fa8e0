#include "relay/lookahead.h"

#include "base/prefetch.h"

namespace sidelink::relay {

void Lookahead::add(const wire::CellularDatagram& datagram) {
  // The packets of one frame all need the same.
  if (datagram.kind == wire::Kind::kAttach || (!ways_.empty() && ways_.back().stream == datagram.stream))
    return;
  sessions_.prefetch_members(datagram.stream);
  ways_.emplace_back().stream = datagram.stream;
  wire::Receivers& receivers = ways_.back().receivers;
  if (datagram.kind == wire::Kind::kProbeUp) {
    receivers = {datagram.car};
  } else if (datagram.kind == wire::Kind::kUpload) {
    if (const auto upload = wire::parse_upload(datagram.body)) receivers = upload->grant.receivers;
  } else if (datagram.kind == wire::Kind::kAnswerUp) {
    if (const auto message = wire::parse_up_message(datagram)) receivers = {message->answer->car};
  }
}

void Lookahead::fetch() {
  for (const Way& way : ways_) {
    for (const Sessions::Member& member : sessions_.members(way.stream)) {
      if (member.car != member.sender && std::ranges::count(way.receivers, member.car) == 0) continue;
      prefetch(member.session, sizeof(Session));
      ends_.push_back(member.session);
    }
  }
  for (const Session* session : ends_) {
    if (!session->channel) continue;
    accounts_.prefetch(session->payer(), on_day(session->stream, session->day));
    session->channel->prefetch_to_open();
    session->channel->prefetch_to_seal();
  }
  ways_.clear();
  ends_.clear();
}

}  // namespace sidelink::relay
