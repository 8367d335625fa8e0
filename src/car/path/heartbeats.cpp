#include "car/path/heartbeats.h"

namespace sidelink::car {
namespace {

constexpr size_t kBeatsKept = 16;

}  // namespace

// A report's totals include the heartbeat that carries it.
Bytes Heartbeats::encode(StreamId stream, wire::Heartbeat& heartbeat, size_t entries_max, Instant now) const {
  std::vector<wire::ReportEntry> entries;
  if (entries_max > 0) entries = tally_.unsaved(stream, sessions_.current()->site, entries_max);
  Bytes body;
  // The size of a total depends on its value, so go round until the two agree.
  for (size_t assumed = 0;; assumed = body.size()) {
    if (!entries.empty()) {
      heartbeat.report = {tally_.next_report_number(), entries,
                          tally_.unsaved_outages(std::min(entries_max, wire::kReportOutagesMax), now)};
      heartbeat.report->entries.front().up += context_.billed_up(assumed);
    }
    body.clear();
    ByteWriter out(body);
    wire::put_heartbeat(out, stream, heartbeat);
    if (body.size() == assumed || entries.empty()) return body;
  }
}

void Heartbeats::send(StreamId stream, const wire::Heartbeat& heartbeat, ByteView body, Instant now) {
  const RelaySession& session = *sessions_.current();
  if (beats_.size() == kBeatsKept) beats_.erase(beats_.begin());
  beats_.push_back({static_cast<uint16_t>(session.channel.counter()), session.id, now, heartbeat.closing});
  if (heartbeat.report) tally_.note_reported(*heartbeat.report);
  sessions_.send(wire::Kind::kHeartbeat, stream, body);
}

const Heartbeats::Beat* Heartbeats::find(const RelaySession& session, uint16_t echo) const {
  const auto found = std::ranges::find_if(
      beats_, [&](const Beat& beat) { return beat.session == session.id && beat.counter == echo; });
  return found == beats_.end() ? nullptr : &*found;
}

}  // namespace sidelink::car
