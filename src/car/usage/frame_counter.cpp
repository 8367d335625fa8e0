#include "car/usage/frame_counter.h"

namespace sidelink::car {
namespace {

// At up to 120 frames a second, one that is further behind the newest is past its deadline.
constexpr FrameNumber kFramesInFlightMax = 7;

}  // namespace

FrameCounter::Progress& FrameCounter::progress_of(CarId sender, StreamId stream, FrameNumber counted) {
  const auto [found, is_new] = senders_.try_emplace(sender);
  Progress& progress = found->second;
  if (!is_new && progress.stream == stream) return progress;
  count(progress, progress.newest, {});
  return progress = {stream, counted, counted};
}

void FrameCounter::count(Progress& progress, FrameNumber through, Video video) {
  if (wire::ahead(through, progress.counted) <= 0) return;
  video.due = through - std::exchange(progress.counted, through);
  context_.counters.add(Counter::kFramesDue, video.due);
  context_.counters.add(Counter::kFramesShown, video.shown);
  context_.counters.add(Counter::kFramesRescued, video.rescued);
  usage_.count_video(progress.stream, video);
}

void FrameCounter::note_handed_over(const ReceivedFrame& frame, Instant now) {
  Progress& progress = progress_of(frame.sender, frame.stream, frame.number - 1);
  // An encoder that follows acknowledgements would have chosen another reference. Other sources cannot.
  const bool chained = frame.reference && !is_acknowledged(frame.codec);
  progress.chain_repaired = frame.repaired || (chained && progress.chain_repaired);
  bool shown = now <= frame.deadline;
  if (shown && progress.not_shown > 0) {
    --progress.not_shown;
    shown = false;
  }
  count(progress, frame.number,
        {.shown = shown ? 1U : 0U, .rescued = shown && progress.chain_repaired ? 1U : 0U});
}

void FrameCounter::note_newest(CarId sender, StreamId stream, FrameNumber number) {
  Progress& progress = progress_of(sender, stream, number - 1);
  progress.newest = number;
  count(progress, number - kFramesInFlightMax, {});
}

void FrameCounter::note_not_shown(CarId sender) {
  if (const auto found = senders_.find(sender); found != senders_.end()) ++found->second.not_shown;
}

void FrameCounter::note_silent(CarId sender) {
  if (const auto found = senders_.find(sender); found != senders_.end())
    count(found->second, found->second.newest, {});
}

void FrameCounter::forget(CarId sender) {
  note_silent(sender);
  senders_.erase(sender);
}

}  // namespace sidelink::car
