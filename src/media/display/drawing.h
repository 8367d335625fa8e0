// Flat boxes and lines of text on a picture.
#pragma once

#include <string>

#include "media/picture/picture.h"

namespace sidelink::media {

// In pixels, all even.
struct Box {
  int x = 0;
  int y = 0;
  int width = 0;
  int height = 0;
};

struct Colour {
  uint8_t y = 0;
  uint8_t u = 128;
  uint8_t v = 128;
};
inline constexpr Colour kSlate{42, 134, 123};
inline constexpr uint8_t kWhite = 235;

constexpr int even(int value) { return value & ~1; }

// Whatever lies outside the picture is left out.
void fill(Picture& canvas, Box box, Colour colour);

// Keeps the view's shape, so that bars may be left at two sides of the box.
void draw_scaled(Picture& canvas, Box box, const Picture& view);
Picture scaled_with_bars(const Picture& view, PictureSize size);  // the same, on a canvas of its own

class Wording;

// One line, in the wording that is in use. Unless that has a font, it is in stb's built-in one, which needs
// no file, so that "view lost" can always be said.
class Text {
 public:
  static constexpr int kLetterHeight = 7;

  Text(std::string_view text, int scale);

  // The same words, made smaller if they are wider than that.
  Text fitted(int width_max) const;
  int width() const { return unscaled_width_ * scale_; }

  // It stands midway down the box, and is cut off at the box's sides.
  void draw(Picture& canvas, Box box, int x, uint8_t brightness) const;
  void draw_centred(Picture& canvas, Box box, uint8_t brightness) const;

 private:
  std::shared_ptr<const Wording> wording_;
  std::string letters_;
  int unscaled_width_ = 0;
  int scale_;
};

}  // namespace sidelink::media
