#include "node/car/notes.h"

#include <fmt/core.h>

#include <cmath>

namespace sidelink::node {
namespace {

std::string caption_for(CarId sender, std::optional<double> metres) {
  if (!metres) return "";
  return fmt::format("CAR {}, {:.0f} m {}", raw(sender), std::abs(*metres), *metres < 0 ? "BEHIND" : "AHEAD");
}

std::string warning_for(SenderTrouble trouble) {
  if (trouble == SenderTrouble::kRepeatedPictures) return "CAMERA MAY BE FROZEN";
  return trouble == SenderTrouble::kYielding ? "CHANNEL FULL: THIS VIEW IS ABOUT TO END" : "";
}

std::string lost_reason_for(SenderTrouble trouble) {
  switch (trouble) {
    case SenderTrouble::kNone:
    case SenderTrouble::kRepeatedPictures:
      return "";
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

Notes notes_for(CarId sender, std::optional<double> metres_ahead, SenderTrouble trouble) {
  return {caption_for(sender, metres_ahead), warning_for(trouble), lost_reason_for(trouble)};
}

}  // namespace sidelink::node
