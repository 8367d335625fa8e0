// How the API writes dates, bytes and what became of video. The names are those of `sidelink ledger`.
#pragma once

#include <nlohmann/json.hpp>

#include "ledger/billing/statement.h"

namespace sidelink::console {

using Json = nlohmann::ordered_json;

struct Usage {
  uint64_t bytes = 0;
  Video video{};

  Usage& operator+=(const Usage& more);
};
inline Usage usage_of(const ledger::BillLine& line) { return {line.billed.total(), line.video}; }
Usage without(Usage whole, const Usage& part);

inline uint64_t frames_missed(const Video& video) { return video.due - std::min(video.shown, video.due); }
inline uint64_t view_wanted(const Video& video) { return view_time_of(video) - video.nobody_ahead; }

struct Cause {
  const char* name;
  uint64_t Video::*count;
};
inline constexpr std::array kMissCauses{
    Cause{"cap", &Video::missed_cap},           Cause{"slow_cell", &Video::missed_slow_cell},
    Cause{"no_relay", &Video::missed_no_relay}, Cause{"full_channel", &Video::missed_full_channel},
    Cause{"camera", &Video::missed_camera},     Cause{"repairs_off", &Video::missed_repairs_off}};

Json object_of(const std::vector<std::string>& columns, const std::vector<ledger::Cell>& cells);
Json video_figures(const Video& video);
Json usage_figures(const Usage& usage, std::optional<double> price_per_gb);  // the bytes and their cost too
std::string text_of(WallTime time);                                          // as in RFC 3339

// Of objects with the same keys. A list's items are joined by semicolons.
std::string csv_of(const Json& rows);

// What stands beside any figure.
struct Sureness {
  WallTime as_of{};
  std::vector<std::string> doubts{};  // whole sentences

  Json json() const { return {{"as_of", text_of(as_of)}, {"sure", doubts.empty()}, {"doubts", doubts}}; }
};

// `head`, and then the keys of `more`.
inline Json joined(Json head, const Json& more) {
  head.update(more);
  return head;
}

template <typename T>
Json or_null(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

}  // namespace sidelink::console
