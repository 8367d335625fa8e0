#include "wire/usage.h"

#include <algorithm>

#include "wire/fields.h"
#include "wire/format.h"

namespace sidelink::wire {
namespace {

// Far above any real total, and low enough that sums of totals cannot overflow.
constexpr uint64_t kTotalMax = uint64_t{1} << 44;

// The byte that follows a report's number.
constexpr int kCountMask = 0x1f;
constexpr int kHasClock = 0x80;
constexpr int kOwnClockWrong = 0x40;
constexpr int kHasStanding = 0x20;

// An entry of 0.3.0 with this flag has more fields, which must not be read as the next entry's totals.
constexpr int kRetiredEntryFlag = 0x40;

// The frames missed travel in place of those shown, because they are fewer.
Video swap_shown_and_missed(Video video) {
  video.shown = video.due - video.shown;
  return video;
}

Video get_reported_video(ByteReader& in) {
  const Video video = swap_shown_and_missed(get_video(in));
  const auto too_large = [&](const auto count) { return video.*count > kTotalMax; };
  if (std::ranges::any_of(kVideoCounts, too_large) || video.shown > video.due ||
      std::max(video.rescued, video.narrow) > video.shown)
    in.reject();
  return video;
}

CarStanding get_standing(ByteReader& in) {
  const uint64_t serial = in.get_varint();
  const WallTime expiry = get_wall_time(in);
  const uint64_t version = in.get_varint();
  if (serial > UINT32_MAX || version >> kVersionBits != 0) in.reject();
  return {
      .serial = static_cast<uint32_t>(serial), .expiry = expiry, .version = static_cast<Version>(version)};
}

void put_standing(ByteWriter& out, const CarStanding& standing) {
  out.put_varint(standing.serial);
  put_wall_time(out, standing.expiry);
  out.put_varint(raw(standing.version));
}

}  // namespace

ReportEntry get_report_entry(ByteReader& in, StreamId stream) {
  bool has_stream = false;
  bool has_writer = false;
  bool has_day = false;
  bool has_video = false;
  bool is_relays = false;
  if ((ByteReader(in).get<uint8_t>() & kRetiredEntryFlag) != 0) in.reject();
  get_flags(in, has_stream, has_writer, has_day, has_video, is_relays);
  if (has_stream) stream = in.get<StreamId>();
  if (has_day) stream = on_day(stream, Day{std::chrono::days{in.get<uint16_t>()}});
  ReportEntry entry{.stream = stream, .site = in.get<SiteId>()};
  if (has_writer) entry.writer = in.get<WriterId>();
  entry.up = get_total(in);
  entry.down = get_total(in);
  if (has_video) entry.video = get_reported_video(in);
  if (is_relays) {
    entry.side = Side::kRelay;
    if (!has_writer || entry.up > 0 || entry.video != Video{}) in.reject();
  }
  return entry;
}

void put_report_entry(ByteWriter& out, const ReportEntry& entry, StreamId stream) {
  const bool has_stream = !same_stream(entry.stream, stream);
  const bool has_day = !has_stream && entry.stream != stream;
  put_flags(out, has_stream, entry.writer.has_value(), has_day, entry.video != Video{},
            entry.side == Side::kRelay);
  if (has_stream) out.put(entry.stream);
  if (has_day) out.put(static_cast<uint16_t>(day_of(entry.stream).time_since_epoch().count()));
  out.put(entry.site);
  if (entry.writer) out.put(*entry.writer);
  out.put_varint(entry.up);
  out.put_varint(entry.down);
  if (entry.video != Video{}) put_video(out, swap_shown_and_missed(entry.video));
}

uint64_t get_total(ByteReader& in) {
  const uint64_t total = in.get_varint();
  if (total > kTotalMax) in.reject();
  return total;
}

Tariff get_tariff(ByteReader& in) {
  const Tariff tariff{in.get_varint(), in.get_varint()};
  if (std::max(tariff.header_bytes, tariff.mtu) > 2 * kDatagramBytesMax) in.reject();
  return tariff;
}

void put_tariff(ByteWriter& out, const Tariff& tariff) {
  out.put_varint(tariff.header_bytes);
  out.put_varint(tariff.mtu);
}

WallTime get_wall_time(ByteReader& in) { return WallTime{std::chrono::seconds{in.get<uint32_t>()}}; }

void put_wall_time(ByteWriter& out, WallTime time) {
  out.put(static_cast<uint32_t>(std::clamp(time, WallTime{}, kWallTimeMax).time_since_epoch().count()));
}

UsageReport get_usage_report(ByteReader& in, StreamId stream) {
  UsageReport report{.number = in.get<ReportNumber>()};
  const auto count_and_flags = in.get<uint8_t>();
  const int count = count_and_flags & kCountMask;
  if (report.number >= kReportNumbers || count > int{kReportEntriesMax}) in.reject();
  if ((count_and_flags & kHasClock) != 0)
    report.clock = {get_wall_time(in), (count_and_flags & kOwnClockWrong) != 0};
  if ((count_and_flags & kHasStanding) != 0) report.standing = get_standing(in);
  for (int i = 0; i < count && in.ok(); ++i) report.entries.push_back(get_report_entry(in, stream));
  return report;
}

void put_usage_report(ByteWriter& out, const UsageReport& report, StreamId stream) {
  out.put(report.number);
  const int flags = !report.clock ? 0 : kHasClock | (report.clock->own_is_wrong ? kOwnClockWrong : 0);
  out.put(static_cast<uint8_t>(report.entries.size() | flags | (report.standing ? kHasStanding : 0)));
  if (report.clock) put_wall_time(out, report.clock->agreed);
  if (report.standing) put_standing(out, *report.standing);
  for (const ReportEntry& entry : report.entries) put_report_entry(out, entry, stream);
}

}  // namespace sidelink::wire
