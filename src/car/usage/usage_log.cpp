#include "car/usage/usage_log.h"

namespace sidelink::car {
namespace {

constexpr size_t kReportsKept = 12;
constexpr size_t kStreamsKept = 16;

// The agreed time goes in one of this many reports, and in the first report to each site.
constexpr wire::ReportNumber kClockCheckEvery = 8;

// No datagram names a day that ended this long ago, so its saved totals can be forgotten.
constexpr Duration kSavedKeptFor = 48h;
constexpr Duration kPruneGap = 1h;

// A car that holds this many totals counts further streams' frames together, so that its state stays small.
constexpr size_t kTotalsWithVideoMax = 4096;

// A car's standing is reported this often, and also at once when it changes.
constexpr Duration kStandingGap = 1h;

// Another stream's leg that was used this recently is left to that stream's own reports.
constexpr Duration kInUseFor = 1s;

// Each is longer than a working path takes: a round, and a busy relay's time between two saves.
constexpr Duration kUnansweredMax = 850ms;
constexpr Duration kUnacknowledgedMax = 3s;

// A search that takes longer has met a dead relay, or lost its sender.
constexpr Duration kTriesTellAfter = 250ms;

// Yesterday's totals take a third of a report at most, and about 100 bytes.
constexpr size_t kRetoldPerReportMax = 3;

// Each adds about nine bytes to a try, which a search's credit must pay for.
constexpr size_t kOtherDaysLegsMax = 2;

// It grows whenever any of the totals does.
uint64_t sum_of(const auto& totals) {
  uint64_t sum = totals.up + totals.down;
  for (const auto count : kVideoCounts) sum += totals.video.*count;
  return sum;
}

Video without_times(Video video) {
  for (const auto count : kViewTimes) video.*count = 0;
  video.view_began = 0;
  return video;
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

void put_first(std::deque<std::pair<StreamId, SiteId>>& sites, StreamId stream, SiteId site) {
  std::erase_if(sites, [&](const auto& each) { return same_stream(each.first, stream); });
  if (sites.size() == kStreamsKept) sites.pop_back();
  sites.emplace_front(stream, site);
}

}  // namespace

UsageLog::UsageLog(Context& context) : context_(context) {
  restore(std::exchange(context.config.held_entries, {}));
}

void UsageLog::restore(const std::vector<LedgerEntry>& entries) {
  for (const LedgerEntry& entry : entries) {
    if (entry.key.side == Side::kRelay) {
      relay_counts_.restore(entry);
    } else {
      Totals& totals = totals_[entry.key];
      totals.up = std::max(totals.up, entry.up);
      totals.down = std::max(totals.down, entry.down);
      for (const auto count : kVideoCounts)
        totals.video.*count = std::max(totals.video.*count, entry.video.*count);
    }
  }
}

void UsageLog::set_home(SiteId site) {
  if (std::exchange(home_, site) != site) served_at_.clear();
}

void UsageLog::note_serving(StreamId stream, SiteId site) {
  if (std::ranges::find(served_at_, std::pair(stream, site)) == served_at_.end())
    put_first(served_at_, stream, site);
}

void UsageLog::advance(Instant now) {
  now_ = now;
  context_.calendar.update(context_.wall, now);
  if (today() != kNoDay) file_waiting_video();
  if (unanswered() || now - kUnacknowledgedMax > unacknowledged_since_) stranded_ = true;
  for (const auto& [site, since] : attaching_since_) stranded_ |= now - kUnansweredMax > since;
}

bool UsageLog::unanswered() const { return now_ - kUnansweredMax > unanswered_since_; }

void UsageLog::note_relay_time(WallTime time) {
  context_.calendar.note_relay_time(time, now_);
  advance(now_);
}

void UsageLog::file_waiting_video() {
  for (const auto& [stream, video] : waiting_video_) file_video(stream, video);
  waiting_video_.clear();
}

EntryKey UsageLog::key_of(StreamId stream_on_day, SiteId site) const {
  return {context_.id(), stream_on_day, site, Side::kCar, context_.writer};
}

EntryKey UsageLog::key_of(const wire::ReportEntry& entry) const {
  return entry.of(context_.id(), context_.writer).key;
}

void UsageLog::file(const LedgerEntry& entry) {
  if (auto saved = saved_.extract(entry.key)) totals_.insert(std::move(saved));
  const auto totals = totals_.try_emplace(entry.key).first;
  add_to(totals->second, entry);
  totals->second.last_use = now_;
  put_away(totals);
}

void UsageLog::put_away(std::map<EntryKey, Totals>::iterator totals) {
  if (sum_of(totals->second) > totals->second.saved) return;
  saved_.insert(totals_.extract(totals));
  if (now_ - saved_pruned_at_ < kPruneGap) return;
  saved_pruned_at_ = now_;
  std::erase_if(saved_, [&](const auto& each) {
    const Day day = day_of(each.first.stream);
    return now_ - each.second.last_use > kSavedKeptFor && day != today() && day != kNoDay;
  });
}

void UsageLog::add(const LedgerEntry& entry) {
  context_.counters.add(Counter::kCellularBytes, entry.up + entry.down);
  file(entry);
}

Charge UsageLog::charge_for(SiteId site, ByteView datagram) {
  ++unsettled_;
  const auto parsed = wire::parse_cellular(datagram);
  if (parsed->kind == wire::Kind::kAttach) attaching_since_.try_emplace(site, now_);
  return {parsed->stream_on_day(), site, context_.tariff_up(site).billed(datagram.size()), now_};
}

void UsageLog::settle(const Charge& charge, bool left) {
  --unsettled_;
  if (!left) return;
  add({.key = key_of(charge.stream, charge.site), .up = charge.bytes});
  unanswered_since_ = std::min(unanswered_since_, now_);
  unacknowledged_since_ = std::min(unacknowledged_since_, now_);
}

uint64_t UsageLog::count_received(const wire::CellularDatagram& parsed, size_t datagram_bytes,
                                  WriterId session, std::optional<uint64_t> relays_count) {
  const uint64_t billed = context_.tariff_down(parsed.site).billed(datagram_bytes);
  const EntryKey key = key_of(parsed.stream_on_day(), parsed.site);
  add({.key = key, .down = billed});
  unanswered_since_ = kNever;
  attaching_since_.erase(parsed.site);
  relay_counts_.note_received(relays(key, session), {parsed.counter, billed, relays_count}, now_);
  return billed;
}

uint64_t UsageLog::counted_up(StreamId stream_on_day, SiteId site) const {
  const Totals* totals = find(key_of(stream_on_day, site));
  return totals == nullptr ? 0 : totals->up;
}

const UsageLog::Totals* UsageLog::find(const EntryKey& key) const {
  for (const auto* each : {&totals_, &saved_})
    if (const auto found = each->find(key); found != each->end()) return &found->second;
  return nullptr;
}

void UsageLog::count_video(StreamId stream, const Video& video) {
  if (today() != kNoDay) return file_video(stream, video);
  waiting_video_[stream] += video;
}

EntryKey UsageLog::video_key_of(StreamId stream) const {
  const auto last =
      std::ranges::find_if(served_at_, [&](const auto& each) { return same_stream(each.first, stream); });
  return key_of(on_day(stream, today()), last == served_at_.end() ? home_ : last->second);
}

std::optional<wire::ReportEntry> UsageLog::unsaved_video(StreamId stream) const {
  const auto found = totals_.find(video_key_of(stream));
  return found == totals_.end() ? std::nullopt : std::optional(entry_of(found->first, found->second));
}

void UsageLog::file_video(StreamId stream, Video video) {
  const WallTime time = context_.calendar.agreed().value_or(context_.wall);
  const bool is_timed = day_of(time) == today() && view_time_of(video) > 0;
  if (is_timed && stream == wire::kManyStreams) stream = wire::no_stream_in((time - today()) / 1h);
  const EntryKey key = video_key_of(stream);
  const Totals* known = find(key);
  const bool own_leg = totals_.size() < kTotalsWithVideoMax || known != nullptr;
  if (is_timed && own_leg && !wire::is_no_stream(stream) &&
      (known == nullptr || known->video.view_began == 0)) {
    const auto began = time - today() - static_cast<int64_t>(view_time_of(video)) * kViewTimeUnit;
    video.view_began = kViewBegan + std::max<int64_t>(began / 1min, 0);
  }
  add({.key = own_leg ? key : key_of(on_day(wire::kManyStreams, today()), key.site), .video = video});
}

wire::ReportEntry UsageLog::entry_of(const EntryKey& key, const Totals& totals) const {
  const auto writer = key.writer == context_.writer ? std::nullopt : std::optional(key.writer);
  Video video = view_time_of(totals.video) == totals.times_saved ? without_times(totals.video) : totals.video;
  video.view_began = totals.video.view_began - totals.began_saved;
  return {key.stream, key.site, writer, totals.up, totals.down, video};
}

// Those that are unacknowledged, and that the relay of `first` has not been told in that session.
uint64_t UsageLog::news_bytes(const EntryKey& key, const Totals& totals, const EntryKey& first,
                              std::optional<WriterId> session) const {
  const bool in_use = key.writer == context_.writer && now_ - totals.last_use < kInUseFor;
  if (key == first || (in_use && !same_stream(key.stream, first.stream))) return 0;
  const auto told = totals.told.find(first.site);
  const bool in_session = told != totals.told.end() && told->second.session == session;
  const uint64_t bytes = totals.up + totals.down;
  return bytes - std::min(bytes, std::max(totals.bytes_saved, in_session ? told->second.bytes : 0));
}

size_t UsageLog::news_count(StreamId stream_on_day, SiteId site, WriterId session) const {
  const EntryKey first = key_of(stream_on_day, site);
  return std::ranges::count_if(
      totals_, [&](const auto& each) { return news_bytes(each.first, each.second, first, session) > 0; });
}

// Gives the entries for a report. `first` leads, then comes the news, and then the other unacknowledged
// entries. Each group has those of the same stream, and then those of the oldest days. A report that
// cannot hold all the news takes the largest.
std::vector<wire::ReportEntry> UsageLog::unsaved(const EntryKey& first, size_t count_max,
                                                 std::optional<WriterId> staying_in) const {
  std::vector<wire::ReportEntry> entries{{first.stream, first.site}};
  if (const Totals* totals = find(first)) entries.front() = entry_of(first, *totals);
  std::vector<wire::ReportEntry> others;
  for (const auto& [key, totals] : totals_) {
    if (key != first && sum_of(totals) > totals.saved)
      (news_bytes(key, totals, first, staying_in) > 0 ? entries : others).push_back(entry_of(key, totals));
  }
  relay_counts_.add_unsaved(others, staying_in, now_);
  const auto of_stream = [&](const wire::ReportEntry& entry) {
    return same_stream(entry.stream, first.stream);
  };
  if (entries.size() > count_max) {
    std::ranges::stable_sort(entries.begin() + 1, entries.end(), std::greater{},
                             [&](const wire::ReportEntry& entry) {
                               const EntryKey key = key_of(entry);
                               return news_bytes(key, totals_.at(key), first, staying_in);
                             });
  }
  std::ranges::stable_partition(entries, of_stream);
  std::ranges::stable_partition(others, of_stream);
  entries.insert(entries.end(), others.begin(), others.end());
  entries.resize(std::min(entries.size(), count_max));
  return entries;
}

std::vector<wire::ReportEntry> UsageLog::newest_unsaved_bytes() const {
  std::vector<wire::ReportEntry> entries;
  for (const auto& [key, totals] : totals_) {
    if (totals.up + totals.down > totals.bytes_saved)
      entries.push_back(entry_of(key, {totals.up, totals.down}));
  }
  std::ranges::stable_sort(entries, std::greater{}, [&](const wire::ReportEntry& entry) {
    return totals_.at(key_of(entry)).last_use;
  });
  relay_counts_.add_unsaved(entries, {}, now_);
  entries.resize(std::min(entries.size(), wire::kReportEntriesMax));
  return entries;
}

wire::UsageReport UsageLog::report(StreamId stream_on_day, SiteId site, size_t carrier_bytes,
                                   size_t entries_max, std::optional<WriterId> staying_in) const {
  wire::UsageReport report{report_number_, unsaved(key_of(stream_on_day, site), entries_max, staying_in)};
  const bool new_site = std::ranges::count(reported_to_, std::pair(stream_on_day, site)) == 0;
  const std::optional<WallTime> agreed = context_.calendar.agreed();
  const size_t with_retold = report.entries.size() + std::min(entries_max / 3, kRetoldPerReportMax);
  if (agreed && staying_in) spares_.add_due(report.entries, std::min(with_retold, entries_max), *agreed);
  for (wire::ReportEntry& entry : report.entries) {
    if (entry.writer == context_.writer) entry.writer.reset();
    if (staying_in && (seeking_ || entries_max < wire::kReportEntriesMax))
      entry.video = without_times(entry.video);
  }
  if (agreed && (new_site || report_number_ % kClockCheckEvery == 0))
    report.clock = {*agreed, std::chrono::abs(context_.wall - *agreed) > kClockWrongBeyond};
  const wire::Credential& own = context_.config.identity.credential;
  const CarStanding standing{.serial = own.serial, .expiry = own.expiry, .version = this_version()};
  if (standing != standing_saved_ || now_ - standing_saved_at_ > kStandingGap) report.standing = standing;
  count_carrier(report, carrier_bytes);
  return report;
}

std::optional<wire::UsageReport> UsageLog::report_of_other_days(StreamId stream_on_day, SiteId site,
                                                                size_t carrier_bytes) const {
  if (!stranded_) return {};
  std::vector<wire::ReportEntry> entries;
  for (const auto& [key, totals] : totals_) {
    if (key.writer == context_.writer && same_stream(key.stream, stream_on_day) &&
        key.stream != stream_on_day && totals.up + totals.down > totals.bytes_saved)
      entries.push_back(entry_of(key, {totals.up, totals.down}));
  }
  if (entries.empty()) return {};
  std::ranges::stable_sort(entries, std::greater{}, [&](const wire::ReportEntry& entry) {
    return std::pair(entry.site == site, entry.up + entry.down - totals_.at(key_of(entry)).bytes_saved);
  });
  entries.resize(std::min(entries.size(), kOtherDaysLegsMax));
  entries.insert(entries.begin(), entry_of(key_of(stream_on_day, site), {counted_up(stream_on_day, site)}));
  wire::UsageReport report{report_number_, std::move(entries)};
  count_carrier(report, carrier_bytes);
  return report;
}

// Adds the datagram that will carry the report to its first entry.
void UsageLog::count_carrier(wire::UsageReport& report, size_t carrier_bytes) const {
  wire::ReportEntry& first = report.entries.front();
  const uint64_t up_before = first.up;
  const Tariff tariff = context_.tariff_up(first.site);
  // The size of a total depends on its value, so go round until the two agree.
  for (size_t assumed = 0;;) {
    first.up = up_before + tariff.billed(carrier_bytes + assumed);
    Bytes bytes;
    ByteWriter out(bytes);
    wire::put_usage_report(out, report, first.stream);
    if (std::exchange(assumed, bytes.size()) == bytes.size()) return;
  }
}

void UsageLog::note_reported(const wire::UsageReport& report, WriterId session, ByteView deposit) {
  report_number_ = (report_number_ + 1) % wire::kReportNumbers;
  if (report.entries.empty()) return;
  if (reports_.size() == kReportsKept) reports_.pop_front();
  reports_.push_back({report, Bytes(deposit.begin(), deposit.end())});
  const wire::ReportEntry& first = report.entries.front();
  for (const wire::ReportEntry& entry : report.entries) {
    const auto found = totals_.find(key_of(entry));
    if (found == totals_.end()) continue;
    Told& told = found->second.told[first.site];
    told.session = session;
    told.bytes = entry.up + entry.down;
  }
  put_first(reported_to_, first.stream, first.site);
}

// The latest go first, so in a sweep each try tells of the two before it.
void UsageLog::add_other_legs(wire::Origin& origin, StreamId stream_on_day, SiteId site) const {
  if (now_ - kTriesTellAfter <= unanswered_since_) return;
  std::vector<std::tuple<size_t, Duration, SiteId, uint64_t>> legs;
  for (const auto& [key, totals] : totals_) {
    if (key.site == site || key != key_of(stream_on_day, key.site)) continue;
    const uint64_t up = totals.up;
    const auto knows = [up](const auto& each) { return each.second.up >= up; };
    const auto here = totals.told.find(site);
    if (up == 0 || up + totals.down <= totals.bytes_saved || (here != totals.told.end() && knows(*here)))
      continue;
    legs.emplace_back(std::ranges::count_if(totals.told, knows), now_ - totals.last_use, key.site, up);
  }
  std::ranges::sort(legs);
  for (const auto& [relays_told, age, other, up] : legs) {
    if (origin.others.size() >= (relays_told < wire::kOtherLegsMax ? wire::kOtherLegsMax : 1)) return;
    origin.others.push_back({static_cast<uint16_t>(raw(other) ^ raw(site)), up});
  }
}

void UsageLog::note_told(const wire::Origin& origin, StreamId stream_on_day, SiteId site) {
  for (const wire::OtherLeg& other : origin.others)
    totals_.at(key_of(stream_on_day, other.site(site))).told[site].up = other.up;
}

void UsageLog::note_taken(const wire::Reply& reply, ByteView deposit) {
  stranded_ = reply.unsaved;
  unacknowledged_since_ = kNever;
  attaching_since_.clear();
  spares_.note_handed_in(deposit, reply.deposit_saved, now_);
}

void UsageLog::note_reply(const wire::Reply& reply) {
  if (reply.unsaved) stranded_ = true;
  for (const wire::ReportEntry& entry : reply.earlier_counts)
    relay_counts_.restore(entry.of(context_.id(), context_.writer));
  if (reply.saved_report) note_saved(reply);
}

void UsageLog::note_closed(StreamId stream, SiteId site) {
  const EntryKey last = key_of(on_day(stream, today()), site);
  for (const auto& [key, totals] : totals_) {
    if (same_stream(key.stream, stream) && news_bytes(key, totals, last, {}) > 0) stranded_ = true;
  }
}

void UsageLog::note_saved(const wire::Reply& reply) {
  const auto report = std::ranges::find(reports_, *reply.saved_report, &wire::UsageReport::number);
  if (report == reports_.end()) return;
  note_taken(reply, report->deposit);
  for (const wire::ReportEntry& entry : report->entries) {
    spares_.note_acknowledged(entry.of(context_.id(), context_.writer),
                              context_.calendar.agreed().value_or(context_.wall));
    const EntryKey key = key_of(entry);
    relay_counts_.note_saved(key, entry.down);
    const auto found = totals_.find(key);
    if (found == totals_.end()) continue;
    const uint64_t times = view_time_of(entry.video);
    found->second.times_saved = std::max(found->second.times_saved, times);
    found->second.began_saved = std::max(found->second.began_saved, entry.video.view_began);
    const uint64_t left_out =
        found->second.times_saved - times + found->second.began_saved - entry.video.view_began;
    found->second.saved = std::max(found->second.saved, sum_of(entry) + left_out);
    found->second.bytes_saved = std::max(found->second.bytes_saved, entry.up + entry.down);
    put_away(found);
  }
  if (report->standing) {
    standing_saved_ = *report->standing;
    standing_saved_at_ = now_;
  }
  reports_.erase(report);
}

std::vector<LedgerEntry> UsageLog::held() const {
  std::vector<LedgerEntry> entries;
  for (const auto& [key, totals] : totals_) {
    if (sum_of(totals) > totals.saved) entries.push_back({key, totals.up, totals.down, totals.video});
  }
  for (const auto& [stream, video] : waiting_video_)
    entries.push_back({.key = key_of(on_day(stream, kNoDay), home_), .video = video});
  relay_counts_.add_held(entries);
  return entries;
}

std::vector<LedgerEntry> UsageLog::to_store() {
  file_waiting_video();
  return held();
}

}  // namespace sidelink::car
