#include "car/path/heartbeats.h"

namespace sidelink::car {
namespace {

constexpr size_t kBeatsKept = 16;

}  // namespace

Bytes Heartbeats::encode(StreamId stream, wire::Heartbeat& heartbeat, size_t entries_max,
                         Instant /*now*/) const {
  Bytes body;
  ByteWriter out(body);
  wire::put_heartbeat(out, stream, heartbeat);
  if (entries_max == 0) return body;
  heartbeat.report =
      usage_.report(stream, sessions_.current()->site, wire::kUplinkWrapBytes + body.size(), entries_max);
  body.clear();
  wire::put_heartbeat(out, stream, heartbeat);
  return body;
}

void Heartbeats::send(StreamId stream, const wire::Heartbeat& heartbeat, ByteView body, Instant now) {
  const RelaySession& session = *sessions_.current();
  if (beats_.size() == kBeatsKept) beats_.erase(beats_.begin());
  beats_.push_back({static_cast<uint16_t>(session.channel.counter()), session.id, now, heartbeat.closing});
  if (heartbeat.report) usage_.note_reported(*heartbeat.report);
  sessions_.send(wire::Kind::kHeartbeat, stream, body);
}

const Heartbeats::Beat* Heartbeats::find(const RelaySession& session, uint16_t echo) const {
  const auto found = std::ranges::find_if(
      beats_, [&](const Beat& beat) { return beat.session == session.id && beat.counter == echo; });
  return found == beats_.end() ? nullptr : &*found;
}

}  // namespace sidelink::car
