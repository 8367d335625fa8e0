// Draws what one car or camera of a drive truly sees: the streets, the houses that hide them, the other cars,
// and a red lorry on the next road that has no camera.
#pragma once

#include "lab/streets/drive.h"
#include "media/picture/picture.h"

namespace sidelink::lab {

class StreetView {
 public:
  explicit StreetView(media::PictureSize size);

  const media::Picture& draw(const Drive& drive, size_t actor, double seconds);  // valid until the next

 private:
  struct Vehicle;
  struct Column;

  void survey(const Drive& drive);
  double from_road(const Offset& place) const;  // metres from the middle of the nearest
  void draw_ground(Column& column);
  double draw_house(Column& column);
  void draw_vehicle(Column& column, const Vehicle& vehicle, double hidden_from);

  std::optional<uint64_t> surveyed_;  // that drive's seed
  std::vector<float> distances_;
  std::vector<uint32_t> pixels_;
  media::Picture picture_;
  uint64_t noise_ = 1;
};

}  // namespace sidelink::lab
