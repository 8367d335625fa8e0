#include "media/display/drawing.h"

#include <libyuv/planar_functions.h>
#include <libyuv/scale.h>
#include <stb/stb_easy_font.h>

#include <algorithm>
#include <array>

#include "media/display/wording.h"

namespace sidelink::media {
namespace {

Box inside(const Picture& canvas, Box box) {
  const int left = std::clamp(box.x, 0, canvas.width());
  const int top = std::clamp(box.y, 0, canvas.height());
  return {left, top, std::clamp(box.x + box.width, left, canvas.width()) - left,
          std::clamp(box.y + box.height, top, canvas.height()) - top};
}

}  // namespace

void fill(Picture& canvas, Box box, Colour colour) {
  box = inside(canvas, box);
  if (box.width == 0 || box.height == 0) return;
  libyuv::I420Rect(canvas.row(0, 0), canvas.width(0), canvas.row(1, 0), canvas.width(1), canvas.row(2, 0),
                   canvas.width(2), box.x, box.y, box.width, box.height, colour.y, colour.u, colour.v);
}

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

Picture scaled_with_bars(const Picture& view, PictureSize size) {
  Picture canvas(size);
  draw_scaled(canvas, {0, 0, size.width, size.height}, view);
  return canvas;
}

Text::Text(std::string_view text, int scale)
    : wording_(Wording::in_use()), letters_(text), scale_(std::max(1, scale)) {
  if (wording_) letters_ = wording_->translate(text);
  if (wording_ && wording_->font() != nullptr) {
    unscaled_width_ = wording_->font()->width(letters_);
    return;
  }
  std::ranges::replace_if(
      letters_, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  unscaled_width_ = stb_easy_font_width(letters_.data());
}

Text Text::fitted(int width_max) const {
  Text smaller = *this;
  smaller.scale_ = std::clamp(width_max / std::max(1, unscaled_width_), 1, scale_);
  return smaller;
}

void Text::draw(Picture& canvas, Box box, int x, uint8_t brightness) const {
  const int y = box.y + (box.height - kLetterHeight * scale_) / 2;
  box = inside(canvas, box);
  if (wording_ && wording_->font() != nullptr)
    return wording_->font()->draw(canvas, box, x, y + kLetterHeight * scale_, letters_, scale_, brightness);
  struct Corner {
    float x, y, z;
    uint32_t colour;
  };
  constexpr size_t kStrokesPerLetterMax = 16;
  std::string letters = letters_;
  std::vector<std::array<Corner, 4>> strokes(letters.size() * kStrokesPerLetterMax);
  strokes.resize(stb_easy_font_print(0, 0, letters.data(), nullptr, strokes.data(),
                                     static_cast<int>(std::span(strokes).size_bytes())));

  const auto column = [&](float at) { return std::clamp<int>(x + at * scale_, box.x, box.x + box.width); };
  const auto row = [&](float at) { return std::clamp<int>(y + at * scale_, box.y, box.y + box.height); };
  for (const auto& stroke : strokes)
    for (int line = row(stroke[0].y); line < row(stroke[2].y); ++line)
      std::fill(canvas.row(0, line) + column(stroke[0].x), canvas.row(0, line) + column(stroke[2].x),
                brightness);
}

void Text::draw_centred(Picture& canvas, Box box, uint8_t brightness) const {
  const Text fitting = fitted(box.width);
  fitting.draw(canvas, box, box.x + (box.width - fitting.width()) / 2, brightness);
}

}  // namespace sidelink::media
