#include "relay/lookahead.h"

#include "base/prefetch.h"

namespace sidelink::relay {

void Lookahead::add(const wire::CellularDatagram& datagram) {
  // The packets of one frame all need the same.
  if (datagram.session == 0 || datagram.session == std::exchange(session_last_, datagram.session)) return;
  ends_.push_back({.stream = datagram.stream, .from = datagram.session});
  if (datagram.kind == wire::Kind::kUpload) {
    const auto upload = wire::parse_upload(datagram.body);
    if (!upload) return;
    for (const CarId car : upload->grant.receivers) ends_.push_back({.stream = datagram.stream, .to = car});
  } else if (datagram.kind == wire::Kind::kFeedbackUp || datagram.kind == wire::Kind::kNoticeUp) {
    const auto message = wire::parse_up_message(datagram);
    if (message && message->carried)
      ends_.push_back({.stream = datagram.stream, .to = message->carried->peer});
  } else {
    ends_.back().answered = datagram.kind == wire::Kind::kHeartbeat;
  }
}

void Lookahead::fetch() {
  for (End& end : ends_) {
    end.session = end.from != 0 ? sessions_.find(end.from) : sessions_.find(end.to);
    if (end.session != nullptr) prefetch(end.session, sizeof(Session));
  }
  for (const End& end : ends_) {
    if (end.session == nullptr) continue;
    accounts_.prefetch(end.session->payer(), on_day(end.stream, end.session->day));
    if (end.from != 0) end.session->channel.prefetch_to_open();
    if (end.from != 0 && !end.answered) continue;
    end.session->channel.prefetch_to_seal();
  }
  ends_.clear();
  session_last_ = 0;
}

}  // namespace sidelink::relay
