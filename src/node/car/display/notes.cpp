#include "node/car/display/notes.h"

#include <fmt/format.h>

#include "media/display/display.h"
#include "media/display/overlay.h"

namespace sidelink::node {
namespace {

std::string caption_for(CarId sender, const std::optional<car::Whereabouts>& ahead) {
  return ahead ? fmt::format("CAR {}, {:.0f} m AHEAD", raw(sender), ahead->metres) : "";
}

// No warning hides another.
std::string warning_for(SenderTrouble trouble, bool unverified, car::Whereabouts::Turn turn) {
  std::vector<std::string_view> all;
  if (unverified) all.push_back(media::kUnverifiedText);
  if (turn == car::Whereabouts::Turn::kLeft) all.emplace_back("THIS CAR HAS TURNED LEFT");
  if (turn == car::Whereabouts::Turn::kRight) all.emplace_back("THIS CAR HAS TURNED RIGHT");
  if (trouble == SenderTrouble::kYielding) all.emplace_back("CHANNEL FULL: THIS VIEW IS ABOUT TO END");
  return fmt::format("{}", fmt::join(all, ". "));
}

std::string lost_reason_for(SenderTrouble trouble) {
  switch (trouble) {
    case SenderTrouble::kNone:
      return "";
    case SenderTrouble::kRepeatedPictures:
      return std::string(media::kUnverifiedText);
    case SenderTrouble::kFrozenCamera:
      return "CAMERA FROZEN";
    case SenderTrouble::kEmptyPicture:
      return "CAMERA SEES NOTHING";
    case SenderTrouble::kChannelFull:
    case SenderTrouble::kYielding:
      return "CHANNEL FULL";
    case SenderTrouble::kRadio:
      return "RADIO TOO SLOW";
    default:
      return "TROUBLE IN THE OTHER CAR";
  }
}

}  // namespace

Notes notes_for(CarId sender, std::optional<car::Whereabouts> ahead, SenderTrouble trouble, bool unverified) {
  return {caption_for(sender, ahead),
          warning_for(trouble, unverified, ahead.value_or(car::Whereabouts{}).turn),
          lost_reason_for(trouble)};
}

Notes notes_for(car::CarAhead::Doubt doubt, bool radio_in_trouble) {
  using Doubt = car::CarAhead::Doubt;
  if (radio_in_trouble) return {.lost_reason = "TROUBLE WITH THE RADIO"};
  if (doubt == Doubt::kOwnPosition) return {.lost_reason = "NO POSITION"};
  if (doubt == Doubt::kPositionLost) return {.lost_reason = "NO POSITION FROM THE OTHER CAR"};
  if (doubt == Doubt::kNone) return {};
  return {.lost_reason =
              std::string(doubt == Doubt::kNobodyAhead ? media::kNoCameraAheadText : media::kLookingText)};
}

}  // namespace sidelink::node
