#include "car/usage/tally.h"

namespace sidelink::car {
namespace {

constexpr size_t kReportsKept = 12;
constexpr size_t kOutagesKept = 16;

// Saved totals are kept a while, because a car that rejoins a stream must go on from them, not from zero.
constexpr size_t kTotalsKept = 128;

}  // namespace

Tally::Tally(Context& context) : context_(context) {
  for (const LedgerEntry& entry : std::exchange(context.config.held_entries, {})) {
    totals_[key_of(entry.key.stream, entry.key.site, entry.key.writer)] = {entry.up, entry.down};
  }
}

EntryKey Tally::key_of(StreamId stream, SiteId site, std::optional<WriterId> writer) const {
  return {context_.id(), stream, site, Side::kCar, writer.value_or(context_.writer)};
}

void Tally::count(StreamId stream, SiteId site, uint64_t up, uint64_t down) {
  Totals& totals = totals_[key_of(stream, site)];
  totals.up += up;
  totals.down += down;
  totals.last_use = ++uses_;
  context_.counters.add(Counter::kCellularBytes, up + down);
}

void Tally::take_back(StreamId stream, SiteId site, uint64_t up) {
  const auto found = totals_.find(key_of(stream, site));
  if (found != totals_.end()) found->second.up -= std::min(up, found->second.up);
}

// The driver may yet drop a repair that is still queued, and the ledger never takes a total back.
uint64_t Tally::droppable(const EntryKey& key) const {
  uint64_t bytes = 0;
  for (const CellularSend& send : context_.output.cellular) {
    if (send.send_by != kNever && send.site == key.site &&
        wire::parse_cellular(send.bytes)->stream == key.stream)
      bytes += send.bytes.size() + context_.policy().overhead_bytes;
  }
  return bytes;
}

std::vector<wire::ReportEntry> Tally::unsaved(StreamId stream, SiteId site, size_t count_max) const {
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

void Tally::begin_outage(SiteId site, wire::Stamp from, Instant now) {
  if (!present_outage_) present_outage_ = {{site, from}, now};
}

void Tally::end_outage(Instant now) {
  if (!present_outage_) return;
  present_outage_->span.length = now - present_outage_->began;
  outages_.push_front(*std::exchange(present_outage_, std::nullopt));
  if (outages_.size() > kOutagesKept) outages_.pop_back();
}

std::vector<wire::Outage> Tally::unsaved_outages(size_t count_max, Instant now) const {
  std::vector<wire::Outage> spans;
  for (const Outage& outage : outages_) {
    if (spans.size() < count_max && now - outage.began <= wire::kOutageLife) spans.push_back(outage.span);
  }
  return spans;
}

void Tally::note_reported(const wire::Heartbeat::Report& report) {
  if (reports_.size() == kReportsKept) reports_.pop_front();
  reports_.push_back(report);
  ++report_number_;
}

void Tally::note_saved(uint16_t report_number) {
  const auto report = std::ranges::find(reports_, report_number, &wire::Heartbeat::Report::number);
  if (report == reports_.end()) return;
  for (const wire::ReportEntry& entry : report->entries) {
    const auto found = totals_.find(key_of(entry.stream, entry.site, entry.writer));
    if (found == totals_.end()) continue;
    found->second.up_saved = std::max(found->second.up_saved, entry.up);
    found->second.down_saved = std::max(found->second.down_saved, entry.down);
  }
  std::erase_if(outages_,
                [&](const Outage& outage) { return std::ranges::count(report->outages, outage.span) > 0; });
  reports_.erase(report);
}

void Tally::trim(const std::vector<StreamId>& live) {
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

std::vector<LedgerEntry> Tally::held() const {
  std::vector<LedgerEntry> entries;
  for (const auto& [key, totals] : totals_) {
    if (!totals.saved()) entries.push_back({key, totals.up, totals.down});
  }
  return entries;
}

}  // namespace sidelink::car
