#include "lab/pictures/side_by_side.h"

#include <algorithm>

#include "media/display/overlay.h"

namespace sidelink::lab {
namespace {

constexpr int kStripHeight = 44;
constexpr int kGutter = 4;
constexpr int kMargin = 12;
constexpr uint8_t kGrey = 180;

void draw_view(media::Picture& canvas, media::Box box, const media::Picture* view) {
  if (view != nullptr) return media::draw_scaled(canvas, box, *view);
  media::draw_scaled(canvas, box, media::lost_view({box.width, box.height}));
}

void draw_strip(media::Picture& canvas, media::Box box, const Panel& panel) {
  media::fill(canvas, box, media::kSlate);
  const int scale = std::max(1, box.width / 200);
  media::Text(panel.label, std::min(scale, 3)).draw(canvas, box, box.x + kMargin, media::kWhite);
  const media::Text note(panel.note, std::clamp(scale - 1, 1, 2));
  note.draw(canvas, box, box.x + box.width - kMargin - note.width(), kGrey);
}

}  // namespace

media::Picture side_by_side(const std::vector<Panel>& panels, media::PictureSize view) {
  SIDELINK_ASSERT(!panels.empty());
  media::Picture canvas(
      {static_cast<int>(panels.size()) * (view.width + kGutter) - kGutter, kStripHeight + view.height});
  int x = 0;
  for (const Panel& panel : panels) {
    draw_strip(canvas, {x, 0, view.width, kStripHeight}, panel);
    draw_view(canvas, {x, kStripHeight, view.width, view.height}, panel.picture);
    x += view.width + kGutter;
  }
  return canvas;
}

}  // namespace sidelink::lab
