// Names of things, as distinct types so that one cannot stand in for another.
#pragma once

#include <chrono>
#include <cstdint>
#include <type_traits>

namespace sidelink {

enum class CarId : uint32_t {};
enum class SiteId : uint16_t {};

// 48 random bits, which alone tell streams apart. The 16 above them are zero, except in the ledger and on
// cellular, where they are the UTC day under which bytes are filed.
enum class StreamId : uint64_t {};

// One run of one process, drawn at random when it starts. A relay's is also called its incarnation.
enum class WriterId : uint64_t {};

template <typename Id>
requires std::is_enum_v<Id>
constexpr auto raw(Id id) { return static_cast<std::underlying_type_t<Id>>(id); }

inline constexpr SiteId kNoSite{0xffff};

constexpr StreamId make_stream_id(std::chrono::sys_days day, uint64_t random) {
  return StreamId{static_cast<uint64_t>(day.time_since_epoch().count()) << 48 | random >> 16};
}

constexpr std::chrono::sys_days day_of(StreamId stream) {
  return std::chrono::sys_days{std::chrono::days{raw(stream) >> 48}};
}

constexpr StreamId on_day(StreamId stream, std::chrono::sys_days day) {
  return make_stream_id(day, raw(stream) << 16);
}

constexpr bool same_stream(StreamId a, StreamId b) { return raw(a) << 16 == raw(b) << 16; }

}  // namespace sidelink
