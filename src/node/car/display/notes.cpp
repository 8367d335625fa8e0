#include "node/car/display/notes.h"

#include <fmt/format.h>

#include "media/display/display.h"
#include "media/display/overlay.h"

namespace sidelink::node {
namespace {

constexpr double kAtCorner = 6;  // metres
constexpr double kAsideDegrees = 45;

std::string name_of(CarId sender, bool roadside) {
  return fmt::format("{} {}", roadside ? "ROADSIDE CAMERA" : "CAR", raw(sender));
}

std::string caption_for(CarId sender, const Vantage& vantage) {
  if (vantage.ahead) return fmt::format("CAR {}, {:.0f} m AHEAD", raw(sender), vantage.ahead->metres);
  if (!vantage.corner) return "";
  const car::Sighting& seen = *vantage.corner;
  const std::string who = name_of(sender, seen.roadside);
  if (std::abs(seen.to_corner) < kAtCorner) return who + ": AT THE CORNER";
  return fmt::format("{}: {:.0f} m {} OF THE CORNER", who, std::abs(seen.to_corner),
                     seen.camera.east < 0 ? "LEFT" : "RIGHT");
}

// No warning hides another.
std::string warning_for(CarId sender, const Vantage& vantage, SenderTrouble trouble, bool unverified) {
  const car::Whereabouts::Turn turn = vantage.ahead.value_or(car::Whereabouts{}).turn;
  std::vector<std::string> all;
  if (unverified) all.emplace_back(media::kUnverifiedText);
  if (vantage.aside != Aside::kNone)
    all.push_back("NOT THE ROAD AHEAD: " + name_of(sender, vantage.aside == Aside::kRoadside));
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

Aside aside_of(const Pose& camera, const Pose& own) {
  if (camera.roadside) return Aside::kRoadside;
  if (!camera.heading || !own.heading) return Aside::kNone;
  const double apart = std::abs(turn_between(*own.heading, *camera.heading));
  return apart > kAsideDegrees + own.heading_error + camera.heading_error ? Aside::kCar : Aside::kNone;
}

Notes notes_for(CarId sender, const Vantage& vantage, SenderTrouble trouble, bool unverified) {
  Notes notes{caption_for(sender, vantage), warning_for(sender, vantage, trouble, unverified),
              lost_reason_for(trouble)};
  if (const auto& seen = vantage.corner)
    notes.corner = {seen->us, seen->turned, seen->camera, seen->looks, seen->corner};
  notes.elsewhere = vantage.corner || vantage.aside != Aside::kNone ||
                    (vantage.ahead && vantage.ahead->turn != car::Whereabouts{}.turn);
  return notes;
}

Notes notes_for(car::CarAhead::Doubt doubt) {
  using Doubt = car::CarAhead::Doubt;
  if (doubt == Doubt::kOwnPosition) return {.lost_reason = "NO POSITION"};
  if (doubt == Doubt::kPositionLost) return {.lost_reason = "NO POSITION FROM THE OTHER CAR"};
  if (doubt == Doubt::kNone) return {};
  return {.lost_reason =
              std::string(doubt == Doubt::kNobodyAhead ? media::kNoCameraAheadText : media::kLookingText)};
}

Notes notes_for(car::CornerView::Doubt doubt) {
  if (doubt == car::CornerView::Doubt::kOwnPosition) return notes_for(car::CarAhead::Doubt::kOwnPosition);
  return {.lost_reason = std::string(media::kNoCornerText)};
}

Notes notes_for_radio_trouble() { return {.lost_reason = "TROUBLE WITH THE RADIO"}; }

}  // namespace sidelink::node
