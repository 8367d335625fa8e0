#include "media/display/side_by_side.h"

#include <algorithm>

#include "media/display/overlay.h"

namespace sidelink::media {
namespace {

constexpr int kStripHeight = 44;
constexpr int kGutter = 4;
constexpr int kMargin = 12;
constexpr uint8_t kGrey = 180;

void draw_view(Picture& canvas, Box box, const Picture* view) {
  if (view != nullptr) return draw_scaled(canvas, box, *view);
  draw_scaled(canvas, box, lost_view({box.width, box.height}));
}

void draw_strip(Picture& canvas, Box box, const Panel& panel) {
  fill(canvas, box, kSlate);
  const int scale = std::max(1, box.width / 200);
  Text(panel.label, std::min(scale, 3)).draw(canvas, box, box.x + kMargin, kWhite);
  const Text note(panel.note, std::clamp(scale - 1, 1, 2));
  note.draw(canvas, box, box.x + box.width - kMargin - note.width(), kGrey);
}

}  // namespace

Picture full_view(const Picture* picture, PictureSize size) {
  Picture canvas(size);
  draw_view(canvas, {0, 0, size.width, size.height}, picture);
  return canvas;
}

Picture side_by_side(const std::vector<Panel>& panels, PictureSize view) {
  SIDELINK_ASSERT(!panels.empty());
  Picture canvas(
      {static_cast<int>(panels.size()) * (view.width + kGutter) - kGutter, kStripHeight + view.height});
  int x = 0;
  for (const Panel& panel : panels) {
    draw_strip(canvas, {x, 0, view.width, kStripHeight}, panel);
    draw_view(canvas, {x, kStripHeight, view.width, view.height}, panel.picture);
    x += view.width + kGutter;
  }
  return canvas;
}

}  // namespace sidelink::media
