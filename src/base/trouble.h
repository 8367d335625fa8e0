// Why there is no video, in the one byte that each end of a stream tells the other.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace sidelink {

// A mishap is a trouble once it has kept happening for 2 s.
class Recurring {
 public:
  void note(Instant now) {
    if (now - last_ > kGapMax) since_ = now;
    last_ = now;
  }
  bool lasts(Instant now) const { return now - last_ <= kGapMax && last_ - since_ >= 2s; }

 private:
  static constexpr Duration kGapMax = 700ms;

  Instant since_ = kLongAgo;
  Instant last_ = kLongAgo;
};

enum class SenderTrouble : uint8_t {
  kNone,
  kCamera,
  kFrameRate,
  kTooOld,
  kNoKeyFrames,
  kKeyFramesTooLarge,
  kRadio,
  kFrozenCamera,
  kRepeatedPictures,
  kEmptyPicture,
  kChannelFull,
  kYielding
};
enum class ViewTrouble : uint8_t {
  kNone,
  kNothingArrives,
  kIncomplete,
  kNoKeyFrame,
  kLate,
  kUndecoded,
  kOutput,
  kHeld,
  kSlowDecoder,
  kNoPlayer,
  kSlowPlayer,
  kUnlabelled
};

constexpr std::string_view describe(SenderTrouble trouble) {
  switch (trouble) {
    case SenderTrouble::kNone:
      return "";
    case SenderTrouble::kCamera:
      return "its camera's pictures are missing or damaged";
    case SenderTrouble::kFrameRate:
      return "it cannot keep its frame rate";
    case SenderTrouble::kTooOld:
      return "its frames are too old before they leave";
    case SenderTrouble::kNoKeyFrames:
      return "its camera sends no key frame";
    case SenderTrouble::kKeyFramesTooLarge:
      return "its key frames are too large to cross the radio in time";
    case SenderTrouble::kRadio:
      return "its radio is too slow for the stream";
    case SenderTrouble::kFrozenCamera:
      return "its camera has frozen";
    case SenderTrouble::kRepeatedPictures:
      return "its camera repeats one picture, and may have frozen";
    case SenderTrouble::kEmptyPicture:
      return "its camera's picture is empty, and shows no road";
    case SenderTrouble::kChannelFull:
      return "the radio channel is full, and its stream waits for a place";
    case SenderTrouble::kYielding:
      return "its stream is about to give up its place on a full radio channel";
  }
  return "it has a trouble that this version does not know";
}

constexpr std::string_view describe(ViewTrouble trouble) {
  switch (trouble) {
    case ViewTrouble::kNone:
      return "";
    case ViewTrouble::kNothingArrives:
      return "no video arrives";
    case ViewTrouble::kIncomplete:
      return "frames are not whole by their deadline";
    case ViewTrouble::kNoKeyFrame:
      return "frames arrive, but no key frame to build on comes in time";
    case ViewTrouble::kLate:
      return "frames are past their deadline before they can be shown";
    case ViewTrouble::kUndecoded:
      return "the decoder or player waits for a key frame, or fails on the frames";
    case ViewTrouble::kOutput:
      return "its output cannot show the frames";
    case ViewTrouble::kHeld:
      return "video comes late and in bursts, as when a radio is in power save";
    case ViewTrouble::kSlowDecoder:
      return "frames come in time, but the decoder or the screen is too slow for them";
    case ViewTrouble::kNoPlayer:
      return "no player reads the output";
    case ViewTrouble::kSlowPlayer:
      return "the player does not take the pictures in time";
    case ViewTrouble::kUnlabelled:
      return "the video is unverified, and its player is not known to label it so: use sidelink-play, or "
             "reencode = true in the sender";
  }
  return "it has a trouble that this version does not know";
}

}  // namespace sidelink
