#include "car/corner/camera_switch.h"

#include <utility>

namespace sidelink::car {
namespace {

// A camera that gives no picture for this long makes way for another at the same corner.
constexpr Duration kPatience = 800ms;

}  // namespace

void CameraSwitch::await(std::optional<CarId> camera, Instant now) {
  if (std::exchange(awaited_, camera) != camera) awaited_since_ = now;
}

std::optional<CarId> CameraSwitch::look(CornerView& view, const Screen& screen, Instant now) {
  const std::optional<CarId> best = view.choice();
  const bool usable = best && screen.takes_choice;
  const bool shows = screen.camera && screen.has_picture && view.sighting(*screen.camera);
  // A camera that is being joined stays so if the one that is shown goes first.
  await(usable && best != screen.camera && (shows || best == awaited_) ? best : std::nullopt, now);
  if (!awaited_ && (shows || best != screen.camera)) awaited_since_ = now;
  if (best && (!usable || now - awaited_since_ > kPatience)) view.pass_over(*best, now);
  if (shows && best) return screen.camera;
  return usable ? best : std::nullopt;
}

bool CameraSwitch::take_over(const CornerView& view, std::optional<CarId> shown, Instant now) {
  if (!awaited_ || !shown || awaited_ == shown || !view.sighting(*awaited_)) return false;
  await(std::nullopt, now);
  return true;
}

}  // namespace sidelink::car
