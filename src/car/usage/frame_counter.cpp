#include "car/usage/frame_counter.h"

namespace sidelink::car {
namespace {

// At up to 120 frames a second, one that is further behind the newest is past its deadline.
constexpr FrameNumber kFramesInFlightMax = 7;

constexpr size_t kAwaitedMax = 256;  // behind so many, a screen has hung, and its frame is missed

constexpr Duration kLookGap = 30ms;
// If no notice comes for this long, the last one has to do.
constexpr Duration kExplanationWaitMax = 1s;

}  // namespace

FrameCounter::Progress& FrameCounter::progress_of(CarId sender, StreamId stream, FrameNumber counted) {
  const auto [found, is_new] = senders_.try_emplace(sender);
  Progress& progress = found->second;
  if (!is_new && progress.stream == stream) return progress;
  miss_through(progress, progress.newest);
  explain(progress);
  return progress = {stream, counted, counted};
}

void FrameCounter::miss_through(Progress& progress, FrameNumber last) {
  if (wire::ahead(last, progress.counted) > 0)
    count(progress, {.due = last - std::exchange(progress.counted, last)});
}

void FrameCounter::count(Progress& progress, Video video) {
  // At half rate, each frame follows a picture that was skipped, and so has no number.
  const uint64_t skipped = progress.narrowing == Narrowing::kHalfRate ? video.due : 0;
  context_.counters.add(Counter::kFramesDue, video.due + skipped);
  context_.counters.add(Counter::kFramesShown, video.shown);
  context_.counters.add(Counter::kFramesRescued, video.rescued);
  if (const uint64_t missed = video.due - video.shown; missed > 0) {
    const MissCause cause = plain_cause(progress.circumstances, progress.narrowing);
    video += missed_for(cause, missed);
    if (progress.unexplained == 0) progress.unexplained_since = progress.looked_at;
    if (cause == MissCause::kNone) progress.unexplained += missed;
  }
  video += {.due = skipped, .missed_full_channel = skipped};
  usage_.count_video(progress.stream, video);
}

void FrameCounter::explain(Progress& progress) {
  if (const uint64_t frames = std::exchange(progress.unexplained, 0); frames > 0)
    usage_.count_video(progress.stream, missed_for(repair_cause(progress.circumstances), frames));
}

bool FrameCounter::wants_circumstances(CarId sender, Instant now) const {
  const auto found = senders_.find(sender);
  return found != senders_.end() && now - found->second.looked_at >= kLookGap;
}

void FrameCounter::note_circumstances(CarId sender, const Circumstances& circumstances, Instant now) {
  const auto found = senders_.find(sender);
  if (found == senders_.end()) return;
  Progress& progress = found->second;
  progress.circumstances = circumstances;
  progress.looked_at = now;
  if (circumstances.told_at > progress.unexplained_since ||
      now - progress.unexplained_since > kExplanationWaitMax)
    explain(progress);
}

void FrameCounter::note_handed_over(const ReceivedFrame& frame, Instant now) {
  Progress& progress = progress_of(frame.sender, frame.stream, frame.number - 1);
  // An encoder that follows acknowledgements would have chosen another reference. Other sources cannot.
  const bool chained = frame.reference && !is_acknowledged(frame.codec);
  progress.chain_repaired = frame.repaired || (chained && progress.chain_repaired);
  miss_through(progress, now <= frame.deadline ? frame.number - 1 : frame.number);
  progress.narrowing = frame.coverage.cause;
  if (wire::ahead(frame.number, progress.counted) <= 0) return;
  progress.counted = frame.number;
  if (awaited_.size() == kAwaitedMax) note_outcome(FrameOutcome(awaited_.front().frame));
  awaited_.push_back({{frame.sender, frame.stream, frame.number},
                      {.due = 1,
                       .shown = 1,
                       .rescued = progress.chain_repaired ? 1U : 0U,
                       .narrow = frame.coverage.whole() ? 0U : 1U}});
}

void FrameCounter::note_outcome(const FrameOutcome& outcome) {
  const auto found = std::ranges::find_if(awaited_, [&](const Awaited& each) {
    return each.frame.stream == outcome.stream && each.frame.number == outcome.number &&
           each.frame.sender == outcome.sender;
  });
  if (found == awaited_.end()) return;
  Progress ended{outcome.stream};
  Progress& current = senders_.at(outcome.sender);
  count(current.stream == outcome.stream ? current : ended,
        outcome.shown ? found->if_shown : Video{.due = 1});
  explain(ended);
  awaited_.erase(found);
}

void FrameCounter::note_newest(CarId sender, StreamId stream, FrameNumber number) {
  Progress& progress = progress_of(sender, stream, number - 1);
  progress.newest = number;
  miss_through(progress, number - kFramesInFlightMax);
}

void FrameCounter::note_repairs_needless(CarId sender) {
  if (const auto found = senders_.find(sender); found != senders_.end()) found->second.chain_repaired = false;
}

void FrameCounter::note_silent(CarId sender) {
  const auto found = senders_.find(sender);
  if (found == senders_.end()) return;
  miss_through(found->second, found->second.newest);
  explain(found->second);
}

void FrameCounter::forget(CarId sender) {
  for (const Awaited& each : std::vector(awaited_))
    if (each.frame.sender == sender) note_outcome(each.frame);
  note_silent(sender);
  senders_.erase(sender);
}

}  // namespace sidelink::car
