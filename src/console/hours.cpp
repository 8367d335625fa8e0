#include "console/hours.h"

#include <cmath>

#include "wire/usage.h"

namespace sidelink::console {
namespace {

using std::chrono::floor;
using std::chrono::hours;
using std::chrono::seconds;

// A view's start is known only to the minute, so a shorter part of it is not put in another hour.
constexpr seconds kPartMin = 1min;

// The middle of that minute.
std::optional<WallTime> start_of(const ledger::BillLine& line) {
  if (same_stream(line.stream, wire::kManyStreams) || day_of(line.stream) != line.day) return {};
  if (wire::is_no_stream(line.stream)) return line.day + hours(wire::hour_of_no_stream(line.stream));
  const uint64_t minute = line.video.view_began - kViewBegan;
  return minute < uint64_t{24h / 1min} ? std::optional(line.day + static_cast<int64_t>(minute) * 1min + 30s)
                                       : std::nullopt;
}

// The parts add up to the whole, since each is what the hours so far lack of their share.
void share_out(const Timeline::View& view, std::map<WallTime, Timeline::Hour>& by_hour) {
  const seconds span = view.ended - view.began;
  const seconds margin = std::min(kPartMin, span / 2);
  const WallTime last = floor<hours>(view.ended - margin);
  const WallTime first = std::min<WallTime>(floor<hours>(view.began + margin), last);
  Video given;
  for (WallTime hour = first; hour <= last; hour += 1h) {
    Timeline::Hour& sum = by_hour[hour];
    sum.shared_out |= first != last;
    const double share = hour == last ? 1 : to_seconds(hour + 1h - view.began) / to_seconds(span);
    for (const auto count : kVideoCounts) {
      const auto so_far = static_cast<uint64_t>(std::llround(share * static_cast<double>(view.video.*count)));
      sum.video.*count += so_far - std::exchange(given.*count, so_far);
    }
  }
}

}  // namespace

Timeline timeline_of(const std::vector<ledger::BillLine>& lines) {
  std::map<StreamId, WallTime> streams;
  for (const ledger::BillLine& line : lines) {
    if (const std::optional<WallTime> start = start_of(line)) streams.try_emplace(line.stream, *start);
  }
  Timeline timeline;
  for (const ledger::BillLine& line : lines) {
    const uint64_t time = view_time_of(line.video);
    if (time == 0 && line.video.due == 0) continue;
    std::optional<WallTime> start = start_of(line);
    // A short stay at a site can have frames and none of the time.
    if (!start && time == 0 && streams.contains(line.stream)) start = streams.at(line.stream);
    if (!start) {
      timeline.untimed += line.video;
      continue;
    }
    Timeline::View view{*start, *start + 1h, line.site, {}, line.video};
    if (!wire::is_no_stream(line.stream)) {
      const auto length = floor<seconds>(std::min<uint64_t>(time, 24h / kViewTimeUnit) * kViewTimeUnit);
      view.ended = std::min<WallTime>(*start + length, day_of(*start) + 24h);
      view.stream = line.stream;
    }
    share_out(timeline.views.emplace_back(view), timeline.hours);
  }
  std::ranges::stable_sort(timeline.views, {}, &Timeline::View::began);
  return timeline;
}

}  // namespace sidelink::console
