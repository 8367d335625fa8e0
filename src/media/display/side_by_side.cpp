#include "media/display/side_by_side.h"

#include <libyuv/planar_functions.h>
#include <libyuv/scale.h>
#include <stb/stb_easy_font.h>

#include <algorithm>

#include "media/display/display.h"

namespace sidelink::media {
namespace {

constexpr int kStripHeight = 44;
constexpr int kGutter = 4;
constexpr int kMargin = 12;
constexpr int kLetterHeight = 7;

struct Box {
  int x, y, width, height;
};

struct Colour {
  uint8_t y, u, v;
};
constexpr Colour kSlate{42, 134, 123};
constexpr Colour kDarkRed{32, 120, 152};
constexpr uint8_t kWhite = 235;
constexpr uint8_t kGrey = 180;

int even(int value) { return value & ~1; }

void fill(Picture& canvas, Box box, Colour colour) {
  libyuv::I420Rect(canvas.row(0, 0), canvas.width(0), canvas.row(1, 0), canvas.width(1), canvas.row(2, 0),
                   canvas.width(2), box.x, box.y, box.width, box.height, colour.y, colour.u, colour.v);
}

// One line in stb's built-in font, which needs no file, so that "view lost" can always be said.
class Text {
 public:
  Text(std::string_view text, int scale) : letters_(text), scale_(scale) {
    std::ranges::replace_if(
        letters_, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  }

  int width() { return stb_easy_font_width(letters_.data()) * scale_; }

  // Starts at `x`, midway down the box, and is cut off at its sides.
  void draw(Picture& canvas, Box box, int x, uint8_t brightness) {
    struct Corner {
      float x, y, z;
      uint32_t colour;
    };
    constexpr size_t kStrokesPerLetterMax = 16;
    std::vector<std::array<Corner, 4>> strokes(letters_.size() * kStrokesPerLetterMax);
    strokes.resize(stb_easy_font_print(0, 0, letters_.data(), nullptr, strokes.data(),
                                       static_cast<int>(std::span(strokes).size_bytes())));
    const int y = box.y + (box.height - kLetterHeight * scale_) / 2;
    const auto column = [&](float at) { return std::clamp<int>(x + at * scale_, box.x, box.x + box.width); };
    const auto row = [&](float at) { return std::clamp<int>(y + at * scale_, box.y, box.y + box.height); };
    for (const auto& stroke : strokes)
      for (int line = row(stroke[0].y); line < row(stroke[2].y); ++line)
        std::fill(canvas.row(0, line) + column(stroke[0].x), canvas.row(0, line) + column(stroke[2].x),
                  brightness);
  }

 private:
  std::string letters_;
  int scale_;
};

void draw_scaled(Picture& canvas, Box box, const Picture& view) {
  const int width = even(std::clamp(box.height * view.width() / view.height(), 2, box.width));
  const int height = even(std::clamp(box.width * view.height() / view.width(), 2, box.height));
  const int x = box.x + even((box.width - width) / 2);
  const int y = box.y + even((box.height - height) / 2);
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const int step = plane == 0 ? 1 : 2;
    libyuv::ScalePlane(view.row(plane, 0), view.width(plane), view.width(plane), view.height(plane),
                       canvas.row(plane, y / step) + x / step, canvas.width(plane), width / step,
                       height / step, libyuv::kFilterBox);
  }
}

void draw_view(Picture& canvas, Box box, const Picture* view) {
  if (view != nullptr) return draw_scaled(canvas, box, *view);
  fill(canvas, box, kDarkRed);
  Text words(kViewLostText, std::max(1, box.width / 100));
  words.draw(canvas, box, box.x + (box.width - words.width()) / 2, kWhite);
}

void draw_strip(Picture& canvas, Box box, const Panel& panel) {
  fill(canvas, box, kSlate);
  const int scale = std::max(1, box.width / 200);
  Text(panel.label, std::min(scale, 3)).draw(canvas, box, box.x + kMargin, kWhite);
  Text note(panel.note, std::clamp(scale - 1, 1, 2));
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
