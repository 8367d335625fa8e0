// What cars tell relays about the bytes that they used. docs/development/protocol.md has the layouts.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/calendar.h"
#include "base/car_standing.h"
#include "base/ledger_entry.h"
#include "base/tariff.h"

namespace sidelink::wire {

inline constexpr WallTime kWallTimeMax{std::chrono::seconds{UINT32_MAX}};
WallTime get_wall_time(ByteReader& in);
void put_wall_time(ByteWriter& out, WallTime time);

uint64_t get_total(ByteReader& in);
Tariff get_tariff(ByteReader& in);
void put_tariff(ByteWriter& out, const Tariff& tariff);

// One of the car's own totals, or a relay's count of downlinks that the car passes on. The car is not named:
// it is the one that holds the session.
struct ReportEntry {
  StreamId stream{};  // on the day of its bytes
  SiteId site{};
  std::optional<WriterId> writer;  // none: the run that holds the session. Otherwise an earlier run
  uint64_t up = 0;
  uint64_t down = 0;
  Video video{};
  Side side = Side::kCar;  // a relay's count has a writer and `down`, and nothing else

  LedgerEntry of(CarId car, WriterId run) const {
    return {{car, stream, site, side, writer.value_or(run)}, up, down, video};
  }
};
inline constexpr size_t kReportEntriesMax = 16;

// Names the video of the streams that a car has had to count together, and undated time outside any.
inline constexpr StreamId kManyStreams = make_stream_id(Day{}, UINT64_MAX);
// Other time outside any stream is kept apart for each hour of the UTC day.
constexpr StreamId no_stream_in(int64_t hour) { return StreamId{raw(kManyStreams) - 24 + hour}; }
constexpr int64_t hour_of_no_stream(StreamId stream) {
  return raw(on_day(stream, Day{})) - raw(no_stream_in(0));
}
constexpr bool is_no_stream(StreamId stream) { return on_day(stream, Day{}) >= no_stream_in(0); }

using ReportNumber = uint16_t;
inline constexpr ReportNumber kReportNumbers = 0x8000;  // relays of 0.5.0 refuse a higher one

// What a car has found by comparing its clock with its peer's and its relay's.
struct ClockCheck {
  WallTime agreed{};
  bool own_is_wrong = false;
};

struct UsageReport {
  ReportNumber number = 0;
  std::vector<ReportEntry> entries;
  std::optional<ClockCheck> clock{};
  std::optional<CarStanding> standing{};  // only its serial, expiry and version travel
};
// `stream` is that of the datagram that carries the report, on that datagram's day.
ReportEntry get_report_entry(ByteReader& in, StreamId stream);
void put_report_entry(ByteWriter& out, const ReportEntry& entry, StreamId stream);
UsageReport get_usage_report(ByteReader& in, StreamId stream);
void put_usage_report(ByteWriter& out, const UsageReport& report, StreamId stream);

}  // namespace sidelink::wire
