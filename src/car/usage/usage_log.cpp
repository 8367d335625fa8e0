#include "car/usage/usage_log.h"

namespace sidelink::car {
namespace {

constexpr size_t kReportsKept = 12;
constexpr size_t kStreamsKept = 16;

// Saved totals are kept a while, because a car that rejoins a stream must go on from them, not from zero.
constexpr size_t kTotalsKept = 128;

// What is counted without a date is placed in time to within this.
constexpr Duration kUndatedSpan = 2s;

bool is_undated(const EntryKey& key) { return day_of(key.stream) == wire::kNoDay; }

// It grows whenever any of the totals does.
uint64_t sum_of(const auto& totals) {
  return totals.up + totals.down + totals.video.due + totals.video.shown + totals.video.stream_bytes +
         totals.video.stream_spend;
}

void add_to(auto& totals, const LedgerEntry& entry) {
  totals.up += entry.up;
  totals.down += entry.down;
  totals.video += entry.video;
}

// The key of the relay's entry for the same leg.
EntryKey relays(const EntryKey& own, WriterId session) {
  return {own.car, own.stream, own.site, Side::kRelay, session};
}

}  // namespace

UsageLog::UsageLog(Context& context) : context_(context) {
  for (const LedgerEntry& entry : std::exchange(context.config.held_entries, {})) {
    if (entry.key.side == Side::kRelay) {
      relay_counts_.restore(entry);
    } else {
      // What was stored without a date is filed under this run's first day.
      is_undated(entry.key) ? undated_.push_back({kNever, entry}) : file(entry);
    }
  }
  undated_on_disk_ = undated_being_stored_ = !undated_.empty();
}

void UsageLog::advance(Instant now) {
  now_ = now;
  follow_calendar();
}

void UsageLog::follow_calendar() {
  context_.calendar.update(context_.wall, now_);
  const std::optional<WallTime> time = context_.calendar.time();
  if (!time) return;
  if (!std::exchange(today_, day_of(*time))) {
    for (auto& [from, entry] : undated_) {
      const auto age = std::chrono::floor<std::chrono::seconds>(std::max(now_ - from, 0us));
      entry.key.stream = on_day(entry.key.stream, day_of(std::max(*time - age, WallTime{})));
    }
  }
  // What is still queued may yet be taken back.
  if (undated_on_disk_ || !context_.output.cellular.empty()) return;
  for (const Undated& each : std::exchange(undated_, {})) file(each.entry);
}

// A reading that is carried forward drifts, so our own clock is used while the two agree.
Day UsageLog::day_by(const RemoteClock& relay) const {
  const WallTime told = relay.read(now_);
  return day_of(clocks_agree(context_.wall, told) ? context_.wall : told);
}

EntryKey UsageLog::key_of(StreamId stream_on_day, SiteId site) const {
  return {context_.id(), stream_on_day, site, Side::kCar, context_.writer};
}

EntryKey UsageLog::key_of(const CellularSend& send) const {
  return key_of(wire::parse_cellular(send.bytes)->stream_on_day(), send.site);
}

void UsageLog::file(const LedgerEntry& entry) {
  Totals& totals = totals_[entry.key];
  add_to(totals, entry);
  totals.last_use = ++uses_;
}

void UsageLog::add(const LedgerEntry& entry) {
  context_.counters.add(Counter::kCellularBytes, entry.up + entry.down);
  if (!is_undated(entry.key)) return file(entry);
  for (auto each = undated_.rbegin(); each != undated_.rend() && now_ - each->from < kUndatedSpan; ++each) {
    if (each->entry.key == entry.key) return add_to(each->entry, entry);
  }
  undated_.push_back({now_, entry});
}

void UsageLog::count_sent(const CellularSend& send) {
  add({.key = key_of(send), .up = billed(send.bytes.size())});
}

void UsageLog::count_received(const wire::CellularDatagram& parsed, size_t datagram_bytes, WriterId session,
                              std::optional<uint64_t> relays_count) {
  const EntryKey key = key_of(parsed.stream_on_day(), parsed.site);
  add({.key = key, .down = billed(datagram_bytes)});
  relay_counts_.note_received(relays(key, session), {parsed.counter, billed(datagram_bytes), relays_count},
                              now_);
}

void UsageLog::count_handshake_answer(const wire::CellularDatagram& parsed, size_t datagram_bytes,
                                      WriterId session, WallTime relay_time) {
  context_.calendar.note_relay_time(relay_time, now_);
  follow_calendar();
  count_received(parsed, datagram_bytes, session, std::nullopt);
}

void UsageLog::take_back(const CellularSend& send) {
  const EntryKey key = key_of(send);
  const auto lower = [&](uint64_t& up) { up -= std::min<uint64_t>(billed(send.bytes.size()), up); };
  if (const auto found = totals_.find(key); found != totals_.end()) return lower(found->second.up);
  // It may have been given a date since it was queued.
  for (auto each = undated_.rbegin(); each != undated_.rend(); ++each) {
    if (key_of(on_day(each->entry.key.stream, wire::kNoDay), each->entry.key.site) == key)
      return lower(each->entry.up);
  }
}

void UsageLog::count_video(StreamId stream, const Video& video) {
  if (!context_.policy().repair) return;  // it never reports
  const auto last =
      std::ranges::find_if(reported_to_, [&](const auto& each) { return same_stream(each.first, stream); });
  const SiteId site = last == reported_to_.end() ? home_ : last->second;
  if (site != kNoSite) add({.key = key_of(on_day(stream, today()), site), .video = video});
}

// The driver may yet drop a repair that is still queued, and the ledger never takes a total back.
uint64_t UsageLog::droppable(const EntryKey& key) const {
  uint64_t bytes = 0;
  for (const CellularSend& send : context_.output.cellular) {
    if (send.send_by != kNever && key == key_of(send)) bytes += billed(send.bytes.size());
  }
  return bytes;
}

// After the first come those that are unacknowledged: the same stream's, and then the oldest days'.
std::vector<wire::ReportEntry> UsageLog::unsaved(const EntryKey& first, size_t count_max,
                                                 std::optional<WriterId> staying_in) const {
  std::vector<wire::ReportEntry> entries{{first.stream, first.site}};
  for (const auto& [key, totals] : totals_) {
    if (key != first && sum_of(totals) <= totals.saved) continue;
    const auto writer = key.writer == context_.writer ? std::nullopt : std::optional(key.writer);
    (key == first ? entries.front() : entries.emplace_back()) = {
        key.stream, key.site, writer, totals.up - droppable(key), totals.down, totals.video};
  }
  relay_counts_.add_unsaved(entries, staying_in, now_);
  std::ranges::stable_partition(
      entries, [&](const wire::ReportEntry& entry) { return same_stream(entry.stream, first.stream); });
  entries.resize(std::min(entries.size(), count_max));
  return entries;
}

wire::UsageReport UsageLog::report(StreamId stream_on_day, SiteId site, size_t carrier_bytes,
                                   size_t entries_max, std::optional<WriterId> staying_in) const {
  wire::UsageReport report{report_number_, unsaved(key_of(stream_on_day, site), entries_max, staying_in)};
  const uint64_t up_before = report.entries.front().up + billed(carrier_bytes);
  // The size of a total depends on its value, so go round until the two agree.
  for (size_t assumed = 0;;) {
    report.entries.front().up = up_before + assumed;
    Bytes bytes;
    ByteWriter out(bytes);
    wire::put_usage_report(out, report, stream_on_day);
    if (std::exchange(assumed, bytes.size()) == bytes.size()) return report;
  }
}

void UsageLog::note_reported(const wire::UsageReport& report) {
  ++report_number_;
  if (report.entries.empty()) return;
  if (reports_.size() == kReportsKept) reports_.pop_front();
  reports_.push_back(report);

  const wire::ReportEntry& first = report.entries.front();
  std::erase_if(reported_to_, [&](const auto& each) { return same_stream(each.first, first.stream); });
  if (reported_to_.size() == kStreamsKept) reported_to_.pop_back();
  reported_to_.emplace_front(first.stream, first.site);
}

void UsageLog::note_saved(wire::ReportNumber number) {
  const auto report = std::ranges::find(reports_, number, &wire::UsageReport::number);
  if (report == reports_.end()) return;
  for (const wire::ReportEntry& entry : report->entries) {
    const EntryKey key{context_.id(), entry.stream, entry.site, entry.side,
                       entry.writer.value_or(context_.writer)};
    relay_counts_.note_saved(key, entry.down);
    const auto found = totals_.find(key);
    if (found != totals_.end()) found->second.saved = std::max(found->second.saved, sum_of(entry));
  }
  reports_.erase(report);
}

void UsageLog::trim(const std::vector<StreamId>& live) {
  const auto may_grow = [&](const EntryKey& key) {
    return std::ranges::any_of(live, [&](StreamId stream) { return same_stream(stream, key.stream); });
  };
  while (totals_.size() > kTotalsKept) {
    auto oldest = totals_.end();
    for (auto each = totals_.begin(); each != totals_.end(); ++each) {
      if (sum_of(each->second) > each->second.saved || may_grow(each->first)) continue;
      if (oldest == totals_.end() || each->second.last_use < oldest->second.last_use) oldest = each;
    }
    if (oldest == totals_.end()) return;
    totals_.erase(oldest);
  }
}

std::vector<LedgerEntry> UsageLog::held() const {
  std::map<EntryKey, LedgerEntry> sums;
  for (const auto& [from, entry] : undated_)
    add_to(sums.try_emplace(entry.key, LedgerEntry{entry.key}).first->second, entry);
  for (const auto& [key, totals] : totals_) {
    if (sum_of(totals) > totals.saved || sums.contains(key))
      add_to(sums.try_emplace(key, LedgerEntry{key}).first->second,
             {key, totals.up, totals.down, totals.video});
  }
  std::vector<LedgerEntry> entries;
  entries.reserve(sums.size());
  for (const auto& [key, entry] : sums) entries.push_back(entry);
  relay_counts_.add_held(entries);
  return entries;
}

std::vector<LedgerEntry> UsageLog::to_store(bool last_stored) {
  if (last_stored) undated_on_disk_ = undated_being_stored_;
  undated_being_stored_ = !today_ && !undated_.empty();
  undated_on_disk_ = undated_on_disk_ || undated_being_stored_;
  return held();
}

}  // namespace sidelink::car
