#include "car/sending/reference_choice.h"

#include <bit>

namespace sidelink::car {
namespace {

constexpr Duration kAcknowledgerSilenceMax = 1s;

// A wish for a key frame that was sent before the last one could have arrived is already met.
constexpr Duration kKeyFrameFlight = 55ms;

// A receiver that has none of the last eight frames has none that an encoder still keeps.
constexpr uint32_t kRecentFrames = 8;
constexpr Duration kTrailingMax = 250ms;  // which is as long as those take at 30 frames a second

bool is_heard(const Watcher& watcher, Instant now) {
  return now - watcher.last_heard <= kAcknowledgerSilenceMax;
}

}  // namespace

void ReferenceChoice::note_frame(const SourceFrame& frame, uint64_t count, Instant now) {
  frame_count_ = count;
  newest_ = frame.number;
  presumption_.note_frame(frame, now);
  if (!frame.reference) last_key_capture_ = frame.capture;
}

bool ReferenceChoice::waits_for_key(const Watcher& watcher, Instant capture) const {
  return is_heard(watcher, capture) && watcher.key_wanted_at - last_key_capture_ > kKeyFrameFlight;
}

bool ReferenceChoice::key_wanted(Instant capture) const {
  const auto waits = [&](const Watcher& watcher) { return waits_for_key(watcher, capture); };
  return frame_count_ == 0 || granter_.chain_broken() || std::ranges::any_of(audience_.watchers(), waits);
}

uint64_t ReferenceChoice::decoded_by(const Watcher& watcher) const {
  const uint32_t behind = watcher.decoded ? newest_ - watcher.decoded->newest : UINT32_MAX;
  if (behind >= 64) return 0;
  const uint64_t told = uint64_t{watcher.decoded->mask} << behind;
  if (!watcher.decoded->complains || !is_presumed(source_.codec)) return told;
  return presumption_.extend(told, watcher.decoded_heard_at, newest_judged_);
}

bool ReferenceChoice::has_none_of_last(const Watcher& watcher, uint32_t frames) const {
  return static_cast<uint32_t>(std::countr_zero(decoded_by(watcher))) >= frames;
}

// A receiver that has none of so many frames is behind. Among other streams, acknowledgements are further
// apart, and one may be lost. All acknowledge the same frames, so it is also judged against the foremost.
uint32_t ReferenceChoice::frames_behind(Instant capture) {
  const uint32_t per_feedback = context_.channel.frames_per_feedback(context_.channel.period(), capture);
  const auto trailing = std::max<uint32_t>(per_feedback, kTrailingMax / context_.channel.period());
  uint32_t frames = kRecentFrames + 2 * (per_feedback - 1);
  for (const Watcher& watcher : audience_.watchers()) {
    if (is_heard(watcher, capture))
      frames = std::min<uint32_t>(frames, std::countr_zero(decoded_by(watcher)) + trailing + 1);
  }
  return frames;
}

// Says since when frames have been built for a receiver that only now proves to lag.
Instant ReferenceChoice::review_lags(Instant capture) {
  const Duration period = context_.channel.period();
  const uint32_t frames = frames_behind(capture);
  Instant since = kNever;
  for (Watcher& watcher : audience_.watchers()) {
    const bool sound = is_heard(watcher, capture) && watcher.state.burst_loss == 0;
    if (!sound) watcher.lag.note_excused();
    // Over cellular it acknowledges once a round, which at a slow camera is only a few frames.
    const bool mute = capture - watcher.last_direct > kAcknowledgerSilenceMax;
    if (watcher.lag.note(sound && (mute || has_none_of_last(watcher, frames)), period, capture))
      since = std::min(since, watcher.lag.since() - kRecentFrames * period);
  }
  return since;
}

void ReferenceChoice::choose(ReferenceState& state, Instant capture, bool newest_sent) {
  newest_judged_ = newest_sent && capture >= context_.channel.complaints_due();
  const Instant lagging_since = review_lags(capture);
  const auto& watchers = audience_.watchers();
  const auto heard = [&](const Watcher& watcher) { return is_heard(watcher, capture); };
  // Nothing is known of one that is not heard. If others are, it makes do with a key frame now and then.
  const bool doubts_silent =
      std::ranges::none_of(watchers, heard) || capture - last_key_capture_ > kAcknowledgerSilenceMax;
  const auto keeps_up = [&](const Watcher& watcher) {
    return heard(watcher) && watcher.state.burst_loss == 0 && !watcher.lag.lags();
  };
  // Such a one makes a frame a key frame, or nearly as dear. Only where those do the others harm is that
  // rationed.
  const auto holds_back = [&](const Watcher& watcher) {
    if (!heard(watcher)) return doubts_silent;
    return watcher.lag.lags() || (!keeps_up(watcher) && (has_none_of_last(watcher, kRecentFrames) ||
                                                         waits_for_key(watcher, capture)));
  };
  const bool burdens_others = is_acknowledged(source_.codec) && !source_.chained &&
                              std::ranges::any_of(watchers, keeps_up) &&
                              std::ranges::any_of(watchers, holds_back);
  if (burdens_others && lagging_since != kNever) granter_.ration().note_unasked(lagging_since, capture);
  const bool spares_others = burdens_others && !granter_.may_burden_others(capture);
  state.key_wanted = granter_.chain_broken();
  state.newest = newest_;
  state.decoded = frame_count_ < 64 ? (uint64_t{1} << frame_count_) - 1 : UINT64_MAX;
  for (const Watcher& watcher : watchers) {
    if (holds_back(watcher) ? spares_others : !heard(watcher)) continue;
    state.key_wanted |= waits_for_key(watcher, capture);
    state.decoded &= heard(watcher) ? decoded_by(watcher) : 0;
  }
  state.whole_wanted = granter_.ration().wants_whole(capture);
}

}  // namespace sidelink::car
