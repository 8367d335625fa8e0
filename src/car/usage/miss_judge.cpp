#include "car/usage/miss_judge.h"

#include <array>

namespace sidelink::car {
namespace {

MissCause cause_of(SenderTrouble trouble) {
  switch (trouble) {
    case SenderTrouble::kNone:
      return MissCause::kNone;
    case SenderTrouble::kRadio:
    case SenderTrouble::kChannelFull:
    case SenderTrouble::kYielding:
      return MissCause::kFullChannel;
    default:
      return MissCause::kCamera;
  }
}

MissCause cause_of(PathState path) {
  switch (path) {
    case PathState::kOff:
    case PathState::kThin:
    case PathState::kLimited:
      return MissCause::kRepairsOff;
    case PathState::kWaiting:
    case PathState::kSearching:
    case PathState::kOffline:
      return MissCause::kNoRelay;
    case PathState::kSlow:
      return MissCause::kSlowCell;
    default:
      return MissCause::kNone;
  }
}

}  // namespace

MissCause plain_cause(const Circumstances& now, Narrowing narrowing) {
  if (now.trouble != SenderTrouble::kNone) return cause_of(now.trouble);
  if (now.channel_full || narrowing == Narrowing::kSharedChannel || narrowing == Narrowing::kHalfRate ||
      narrowing == Narrowing::kSlowRadio)
    return MissCause::kFullChannel;
  return cause_of(now.path);
}

Video missed_for(MissCause cause, uint64_t frames) {
  constexpr std::array kCounts{&Video::missed_cap,      &Video::missed_slow_cell,
                               &Video::missed_no_relay, &Video::missed_full_channel,
                               &Video::missed_camera,   &Video::missed_repairs_off};
  Video video;
  // Any other cause is from a later release.
  if (cause != MissCause::kNone && raw(cause) <= kCounts.size()) video.*kCounts.at(raw(cause) - 1) = frames;
  return video;
}

MissCause repair_cause(const Circumstances& after) {
  if (after.refusal != MissCause::kNone) return after.refusal;
  return after.large_refused ? MissCause::kCap : MissCause::kSlowCell;
}

}  // namespace sidelink::car
