#include "car/usage/view_timer.h"

#include <numeric>

namespace sidelink::car {
namespace {

constexpr Duration kPictureLasts = 200ms;  // a display has blanked by then
constexpr Duration kLookGap = 50ms;

// Each filing lengthens a report or causes a write to the car's disk, so time waits for this long. A car that
// loses power loses that much of it.
constexpr Duration kUnfiledMax = 10s;

// So much time without a picture goes at once under the site where that was. Less is not worth an entry of
// its own, and a driver takes that long to end a view whose stream has ended.
constexpr Duration kDarkMin = 1s;

}  // namespace

void ViewTimer::begin(CarId sender, Instant now, const Sight& sight) {
  views_.try_emplace(sender, View{sight, now, now});
}

void ViewTimer::note_asked_earlier(CarId sender, Duration by) {
  View& view = views_.at(sender);
  view.unfiled.at(std::ranges::find(kViewTimes, &Video::dark_display) - kViewTimes.begin()) += by;
}

void ViewTimer::note_handed_over(CarId sender, Instant now) {
  View& view = views_.at(sender);
  count_until(view, now);
  view.handed_at = now;
}

void ViewTimer::note_outcome(const FrameOutcome& outcome) {
  const auto found = views_.find(outcome.sender);
  if (found == views_.end()) return;
  View& view = found->second;
  view.refused_by_display = !outcome.shown;
  if (outcome.shown) view.lit_until = view.handed_at + kPictureLasts;
}

bool ViewTimer::wants_look(CarId sender, bool ended, Instant now) const {
  const auto found = views_.find(sender);
  if (found == views_.end()) return false;
  return now - found->second.looked_at >= kLookGap || (ended && found->second.sight.stream);
}

void ViewTimer::count_until(View& view, Instant now) {
  now = std::max(now, view.counted_until);
  // A computer that has slept wanted no view meanwhile.
  view.counted_until = std::max(view.counted_until, now - 2 * kUnfiledMax);
  const auto count = [&](Count cause, Instant until) {
    until = std::clamp(until, view.counted_until, now);
    view.unfiled.at(std::ranges::find(kViewTimes, cause) - kViewTimes.begin()) += until - view.counted_until;
    view.counted_until = until;
  };
  count(&Video::view_shown, view.lit_until);
  if (view.refused_by_display) count(&Video::dark_display, view.handed_at + kPictureLasts);
  count(view.sight.cause, view.sight.until);
  count(&Video::dark_unheard, now);
}

void ViewTimer::file(View& view, StreamId stream, Duration rounding, Instant now) {
  Video video;
  for (size_t i = 0; i < kViewTimes.size(); ++i) {
    const int64_t units = (view.unfiled.at(i) + rounding) / kViewTimeUnit;
    view.unfiled.at(i) -= units * Duration(kViewTimeUnit);
    video.*kViewTimes.at(i) = static_cast<uint64_t>(units);
  }
  view.filed_at = now;
  if (video != Video{}) usage_.count_video(stream, video);
}

void ViewTimer::look(CarId sender, const Sight& sight, Instant now) {
  View& view = views_.at(sender);
  count_until(view, now);
  view.looked_at = now;
  const std::optional<StreamId> last = std::exchange(view.sight, sight).stream;
  if (last && last != sight.stream) return file(view, *last, 0us, now);
  static_assert(kViewTimes.front() == &Video::view_shown);
  const Duration dark = std::reduce(view.unfiled.begin() + 1, view.unfiled.end());
  if (now - view.filed_at >= kUnfiledMax || (sight.stream && dark >= kDarkMin))
    file(view, sight.stream.value_or(wire::kManyStreams), 0us, now);
}

void ViewTimer::end(CarId sender, std::optional<StreamId> stream, Instant now) {
  auto ended = views_.extract(sender);
  if (!ended) return;
  View& view = ended.mapped();
  count_until(view, now);
  if (stream || std::reduce(view.unfiled.begin(), view.unfiled.end()) >= kDarkMin)
    file(view, stream.value_or(wire::kManyStreams), kViewTimeUnit / 2, now);
}

Instant ViewTimer::next_wakeup() const {
  Instant next = kNever;
  for (const auto& [sender, view] : views_)
    next = std::min(next, std::max(view.filed_at + kUnfiledMax, view.looked_at + kLookGap));
  return next;
}

}  // namespace sidelink::car
