#include "media/display/font.h"

#define STBTT_STATIC
#ifndef __clang_analyzer__
#define STB_TRUETYPE_IMPLEMENTATION
#endif
#include <stb/stb_truetype.h>

#include <algorithm>
#include <cmath>
#include <locale>

namespace sidelink::media {
namespace {

constexpr float kEm = 9.5;  // pixels

// stb_truetype checks no bounds, and a file may have been cut short.
bool has_whole_tables(ByteView file, size_t start) {
  ByteReader in(file.subspan(std::min(start, file.size())));
  in.get<uint32_t>();
  const auto tables = in.get<uint16_t>();
  in.get_bytes(6);
  for (int table = 0; table < tables; ++table) {
    in.get<uint64_t>();
    const uint64_t offset = in.get<uint32_t>();
    if (offset + in.get<uint32_t>() > file.size()) return false;
  }
  return in.ok();
}

}  // namespace

struct Font::Face {
  std::string bytes;
  stbtt_fontinfo info{};
  float pixels_per_unit = 0;
};

std::u32string letters_of(std::string_view utf8) {
  using Converter = std::codecvt<char32_t, char8_t, std::mbstate_t>;
  const std::u8string bytes(utf8.begin(), utf8.end());
  std::u32string letters(bytes.size(), 0);
  std::mbstate_t state{};
  const char8_t* read = nullptr;
  char32_t* written = nullptr;
  std::use_facet<Converter>(std::locale::classic())
      .in(state, bytes.data(), bytes.data() + bytes.size(), read, letters.data(),
          letters.data() + letters.size(), written);
  letters.resize(written - letters.data());
  return letters;
}

Font::Font() : face_(std::make_unique<Face>()) {}
Font::~Font() = default;

Result<std::unique_ptr<Font>> Font::of(std::string file) {
  std::unique_ptr<Font> font(new Font);
  Face& face = *font->face_;
  face.bytes = std::move(file);
  const ByteView bytes = bytes_of(face.bytes);
  constexpr size_t kHeaderBytes = 16;
  const int start = bytes.size() < kHeaderBytes ? -1 : stbtt_GetFontOffsetForIndex(bytes.data(), 0);
  if (start < 0 || !has_whole_tables(bytes, start) || stbtt_InitFont(&face.info, bytes.data(), start) == 0)
    return fail("it is not a whole TrueType or OpenType font");
  face.pixels_per_unit = stbtt_ScaleForMappingEmToPixels(&face.info, kEm);
  return font;
}

bool Font::has(char32_t letter) const {
  return stbtt_FindGlyphIndex(&face_->info, static_cast<int>(letter)) != 0;
}

double Font::advance(char32_t letter) const {
  int units = 0;
  stbtt_GetCodepointHMetrics(&face_->info, static_cast<int>(letter), &units, nullptr);
  return static_cast<double>(face_->pixels_per_unit) * units;
}

int Font::width(std::string_view text) const {
  double all = 0;
  for (const char32_t letter : letters_of(text)) all += advance(letter);
  return static_cast<int>(std::ceil(all));
}

const Font::Glyph& Font::glyph(char32_t letter, int scale) const {
  const std::scoped_lock lock(mutex_);
  const auto [found, is_new] = glyphs_.try_emplace({letter, scale});
  if (!is_new) return found->second;
  auto& [box, cover] = found->second;
  const float size = face_->pixels_per_unit * static_cast<float>(scale);
  const auto code = static_cast<int>(letter);
  stbtt_GetCodepointBitmapBox(&face_->info, code, size, size, &box.x, &box.y, &box.width, &box.height);
  box.width -= box.x;
  box.height -= box.y;
  cover.resize(static_cast<size_t>(box.width) * box.height);
  stbtt_MakeCodepointBitmap(&face_->info, cover.data(), box.width, box.height, box.width, size, size, code);
  return found->second;
}

void Font::draw(Picture& canvas, Box box, int x, int base, std::string_view text, int scale,
                uint8_t brightness) const {
  double pen = x;
  for (const char32_t letter : letters_of(text)) {
    const auto& [at, cover] = glyph(letter, scale);
    const int left = static_cast<int>(std::lround(pen)) + at.x;
    const int top = base + at.y;
    for (int row = std::max(top, box.y); row < std::min(top + at.height, box.y + box.height); ++row) {
      for (int column = std::max(left, box.x); column < std::min(left + at.width, box.x + box.width);
           ++column) {
        uint8_t& luma = canvas.row(0, row)[column];
        luma += (brightness - luma) * cover[(row - top) * at.width + column - left] / 255;
      }
    }
    pen += advance(letter) * scale;
  }
}

}  // namespace sidelink::media
