// A TrueType font, for labels that are not in ASCII. Letters stand side by side, from left to right.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/result.h"
#include "media/display/drawing.h"

namespace sidelink::media {

std::u32string letters_of(std::string_view utf8);  // which must be valid

class Font {
 public:
  // The file is trusted, as the config file that names it is.
  static Result<std::unique_ptr<Font>> of(std::string file);
  ~Font();

  bool has(char32_t letter) const;
  // At a scale of 1, a capital is about as high as one of Text's built-in font.
  int width(std::string_view text) const;
  // It stands on the row `base`, and is cut off at the box, which must lie within the canvas.
  void draw(Picture& canvas, Box box, int x, int base, std::string_view text, int scale,
            uint8_t brightness) const;

 private:
  struct Face;
  struct Glyph {
    Box box;  // from the pen
    Bytes cover;
  };

  Font();
  double advance(char32_t letter) const;
  const Glyph& glyph(char32_t letter, int scale) const;

  std::unique_ptr<Face> face_;
  mutable std::mutex mutex_;
  mutable std::map<std::pair<char32_t, int>, Glyph> glyphs_;
};

}  // namespace sidelink::media
