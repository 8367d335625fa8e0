#include "wire/usage.h"

#include <algorithm>

#include "wire/fields.h"

namespace sidelink::wire {
namespace {

// Far above any real total, and low enough that sums of totals cannot overflow.
constexpr uint64_t kTotalMax = uint64_t{1} << 44;

ReportEntry get_entry(ByteReader& in, StreamId stream) {
  bool has_stream = false;
  bool has_writer = false;
  get_flags(in, has_stream, has_writer);
  ReportEntry entry{.stream = has_stream ? in.get<StreamId>() : stream, .site = in.get<SiteId>()};
  if (has_writer) entry.writer = in.get<WriterId>();
  entry.up = in.get_varint();
  entry.down = in.get_varint();
  if (entry.up > kTotalMax || entry.down > kTotalMax) in.reject();
  return entry;
}

void put_entry(ByteWriter& out, const ReportEntry& entry, StreamId stream) {
  put_flags(out, entry.stream != stream, entry.writer.has_value());
  if (entry.stream != stream) out.put(entry.stream);
  out.put(entry.site);
  if (entry.writer) out.put(*entry.writer);
  out.put_varint(entry.up);
  out.put_varint(entry.down);
}

}  // namespace

WallTime get_wall_time(ByteReader& in) { return WallTime{std::chrono::seconds{in.get<uint32_t>()}}; }

void put_wall_time(ByteWriter& out, WallTime time) {
  out.put(static_cast<uint32_t>(std::clamp<int64_t>(time.time_since_epoch().count(), 0, UINT32_MAX)));
}

CarClocks get_car_clocks(ByteReader& in) {
  CarClocks clocks{.own = get_wall_time(in)};
  if (const WallTime witness = get_wall_time(in); witness != WallTime{}) clocks.witness = witness;
  clocks.day = DayMark{static_cast<uint8_t>(in.get<uint8_t>() & 3)};
  return clocks;
}

void put_car_clocks(ByteWriter& out, const CarClocks& clocks) {
  put_wall_time(out, clocks.own);
  put_wall_time(out, clocks.witness.value_or(WallTime{}));
  out.put(clocks.day);
}

UsageReport get_usage_report(ByteReader& in, StreamId stream) {
  UsageReport report{.number = in.get<ReportNumber>()};
  const auto count = in.get<uint8_t>();
  if (count > kReportEntriesMax) in.reject();
  for (int i = 0; i < count && in.ok(); ++i) report.entries.push_back(get_entry(in, stream));
  return report;
}

void put_usage_report(ByteWriter& out, const UsageReport& report, StreamId stream) {
  out.put(report.number);
  out.put(static_cast<uint8_t>(report.entries.size()));
  for (const ReportEntry& entry : report.entries) put_entry(out, entry, stream);
}

}  // namespace sidelink::wire
