#include "console/hours.h"

#include <cmath>

#include "wire/usage.h"

namespace sidelink::console {
namespace {

using std::chrono::floor;
using std::chrono::hours;
using std::chrono::seconds;

// A view's middle is known only to the minute, so a shorter part of it is not put in another hour.
constexpr seconds kPartMin = 1min;

// Its minutes count from 1, and each stands for its own middle.
std::optional<WallTime> middle_of(const Video& video, Day day) {
  const uint64_t time = view_time_of(video);
  if (time == 0 || video.view_minutes < time || video.view_minutes > time * (24h / 1min)) return {};
  return day +
         seconds(std::llround(60 * static_cast<double>(video.view_minutes) / static_cast<double>(time)) - 30);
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
  std::map<std::pair<Day, StreamId>, Video> streams;
  for (const ledger::BillLine& line : lines) streams[{line.day, line.stream}] += line.video;
  Timeline timeline;
  for (const ledger::BillLine& line : lines) {
    const uint64_t time = view_time_of(line.video);
    if (time == 0 && line.video.due == 0) continue;
    // A short stay at a site can have frames and none of the time.
    const auto middle = middle_of(time > 0 ? line.video : streams.at({line.day, line.stream}), line.day);
    if (!middle || day_of(line.stream) != line.day || same_stream(line.stream, wire::kManyStreams)) {
      timeline.untimed += line.video;
      continue;
    }
    Timeline::View view{.site = line.site, .video = line.video};
    if (wire::is_no_stream(line.stream)) {
      view.began = floor<hours>(*middle);
      view.ended = view.began + 1h;
    } else {
      const seconds half = std::min<seconds>(floor<seconds>(time * kViewTimeUnit / 2), 12h);
      view.began = std::max<WallTime>(*middle - half, line.day);
      view.ended = std::min<WallTime>(*middle + half, line.day + 24h);
      view.stream = line.stream;
    }
    share_out(timeline.views.emplace_back(view), timeline.hours);
  }
  std::ranges::stable_sort(timeline.views, {}, &Timeline::View::began);
  return timeline;
}

}  // namespace sidelink::console
