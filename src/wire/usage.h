// What cars and relays tell each other about bytes used, and about the date that they are filed under.
// docs/protocol.md has the layouts.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/calendar.h"
#include "base/ledger_entry.h"

namespace sidelink::wire {

// Stands for the day of what a car counts before it knows the date.
inline constexpr Day kNoDay{std::chrono::days{0xffff}};

// What a car says of the date when it first reaches a relay.
struct CarClocks {
  WallTime own{};
  std::optional<WallTime> witness;  // what another car's clock read at the same moment
};

CarClocks get_car_clocks(ByteReader& in);
void put_car_clocks(ByteWriter& out, const CarClocks& clocks);

inline constexpr size_t kWallTimeBytes = 4;
inline constexpr WallTime kWallTimeMax{std::chrono::seconds{UINT32_MAX}};
WallTime get_wall_time(ByteReader& in);
void put_wall_time(ByteWriter& out, WallTime time);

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
};
inline constexpr size_t kReportEntriesMax = 16;

using ReportNumber = uint16_t;

struct UsageReport {
  ReportNumber number = 0;
  std::vector<ReportEntry> entries;
};
// `stream` is that of the datagram that carries the report, on that datagram's day.
UsageReport get_usage_report(ByteReader& in, StreamId stream);
void put_usage_report(ByteWriter& out, const UsageReport& report, StreamId stream);

}  // namespace sidelink::wire
