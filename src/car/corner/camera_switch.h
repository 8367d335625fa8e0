// Moves one screen from camera to camera as the choice at a corner changes. The camera that is shown stays
// until a better one has given a picture, so there is no blank between the two.
#pragma once

#include "car/corner/corner_view.h"

namespace sidelink::car {

class CameraSwitch {
 public:
  struct Screen {
    std::optional<CarId> camera;
    bool has_picture = false;
    bool takes_choice = true;  // It could show the chosen camera's video, with its labels.
  };

  // Call it after each update of the view. Gives the camera that the screen is to have now.
  std::optional<CarId> look(CornerView& view, const Screen& screen, Instant now);
  // A better camera, whose stream is to be joined meanwhile.
  std::optional<CarId> awaited() const { return awaited_; }
  // Call it when that camera's first picture has come. True if the screen is to pass to it.
  bool take_over(const CornerView& view, std::optional<CarId> shown, Instant now);

 private:
  void await(std::optional<CarId> camera, Instant now);

  std::optional<CarId> awaited_;
  Instant awaited_since_;  // a picture of that, or else of the one that is shown
};

}  // namespace sidelink::car
