#include "car/usage/usage_log.h"

namespace sidelink::car {
namespace {

constexpr size_t kReportsKept = 12;

// Saved totals are kept a while, because a car that rejoins a stream must go on from them, not from zero.
constexpr size_t kTotalsKept = 128;

}  // namespace

UsageLog::UsageLog(Context& context) : context_(context) {
  for (const LedgerEntry& entry : std::exchange(context.config.held_entries, {})) {
    totals_[key_of(entry.key.stream, entry.key.site, entry.key.writer)] = {entry.up, entry.down};
  }
}

EntryKey UsageLog::key_of(StreamId stream, SiteId site, std::optional<WriterId> writer) const {
  return {context_.id(), stream, site, Side::kCar, writer.value_or(context_.writer)};
}

void UsageLog::count(StreamId stream, SiteId site, uint64_t up, uint64_t down) {
  Totals& totals = totals_[key_of(stream, site)];
  totals.up += up;
  totals.down += down;
  totals.last_use = ++uses_;
  context_.counters.add(Counter::kCellularBytes, up + down);
}

void UsageLog::count_sent(StreamId stream, SiteId site, size_t datagram_bytes) {
  count(stream, site, datagram_bytes + context_.policy().overhead_bytes, 0);
}

void UsageLog::count_received(StreamId stream, SiteId site, size_t datagram_bytes, wire::DayMark /*day*/) {
  count(stream, site, 0, datagram_bytes + context_.policy().overhead_bytes);
}

void UsageLog::count_handshake_answer(StreamId stream, SiteId site, size_t datagram_bytes,
                                      WallTime /*relay_time*/) {
  count_received(stream, site, datagram_bytes, day_mark());
}

void UsageLog::take_back(StreamId stream, SiteId site, size_t datagram_bytes) {
  const uint64_t up = datagram_bytes + context_.policy().overhead_bytes;
  const auto found = totals_.find(key_of(stream, site));
  if (found != totals_.end()) found->second.up -= std::min(up, found->second.up);
}

// The driver may yet drop a repair that is still queued, and the ledger never takes a total back.
uint64_t UsageLog::droppable(const EntryKey& key) const {
  uint64_t bytes = 0;
  for (const CellularSend& send : context_.output.cellular) {
    if (send.send_by != kNever && send.site == key.site &&
        wire::parse_cellular(send.bytes)->stream == key.stream)
      bytes += send.bytes.size() + context_.policy().overhead_bytes;
  }
  return bytes;
}

std::vector<wire::ReportEntry> UsageLog::unsaved(StreamId stream, SiteId site, size_t count_max) const {
  std::vector<wire::ReportEntry> entries{{stream, site}};
  for (const auto& [key, totals] : totals_) {
    const auto writer = key.writer == context_.writer ? std::nullopt : std::optional(key.writer);
    const wire::ReportEntry entry{key.stream, key.site, writer, totals.up - (writer ? 0 : droppable(key)),
                                  totals.down};
    if (key == key_of(stream, site)) {
      entries.front() = entry;
    } else if (!totals.saved()) {
      entries.push_back(entry);
    }
  }
  std::ranges::stable_partition(entries,
                                [&](const wire::ReportEntry& entry) { return entry.stream == stream; });
  entries.resize(std::min(entries.size(), count_max));
  return entries;
}

wire::UsageReport UsageLog::report(StreamId stream, SiteId site, size_t carrier_bytes,
                                   size_t entries_max) const {
  wire::UsageReport report{report_number_, unsaved(stream, site, entries_max)};
  const uint64_t up_before = report.entries.front().up + carrier_bytes + context_.policy().overhead_bytes;
  // The size of a total depends on its value, so go round until the two agree.
  for (size_t assumed = 0;;) {
    report.entries.front().up = up_before + assumed;
    Bytes bytes;
    ByteWriter out(bytes);
    wire::put_usage_report(out, report, stream);
    if (std::exchange(assumed, bytes.size()) == bytes.size()) return report;
  }
}

void UsageLog::note_reported(const wire::UsageReport& report) {
  if (reports_.size() == kReportsKept) reports_.pop_front();
  reports_.push_back(report);
  ++report_number_;
}

void UsageLog::note_saved(wire::ReportNumber number) {
  const auto report = std::ranges::find(reports_, number, &wire::UsageReport::number);
  if (report == reports_.end()) return;
  for (const wire::ReportEntry& entry : report->entries) {
    const auto found = totals_.find(key_of(entry.stream, entry.site, entry.writer));
    if (found == totals_.end()) continue;
    found->second.up_saved = std::max(found->second.up_saved, entry.up);
    found->second.down_saved = std::max(found->second.down_saved, entry.down);
  }
  reports_.erase(report);
}

void UsageLog::trim(const std::vector<StreamId>& live) {
  while (totals_.size() > kTotalsKept) {
    auto oldest = totals_.end();
    for (auto each = totals_.begin(); each != totals_.end(); ++each) {
      if (!each->second.saved() || std::ranges::count(live, each->first.stream) != 0) continue;
      if (oldest == totals_.end() || each->second.last_use < oldest->second.last_use) oldest = each;
    }
    if (oldest == totals_.end()) return;
    totals_.erase(oldest);
  }
}

std::vector<LedgerEntry> UsageLog::held() const {
  std::vector<LedgerEntry> entries;
  for (const auto& [key, totals] : totals_) {
    if (!totals.saved()) entries.push_back({key, totals.up, totals.down});
  }
  return entries;
}

}  // namespace sidelink::car
