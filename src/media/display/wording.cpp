#include "media/display/wording.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <mutex>

namespace sidelink::media {
namespace {

constexpr size_t kLettersMax = 80;

constexpr auto kPhrases = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"view_lost", "VIEW LOST"},
    {"unverified", "UNVERIFIED: CAMERA MAY BE FROZEN"},
    {"camera_frozen", "CAMERA FROZEN"},
    {"camera_sees_nothing", "CAMERA SEES NOTHING"},
    {"channel_full", "CHANNEL FULL"},
    {"about_to_end", "THIS VIEW IS ABOUT TO END"},
    {"radio_too_slow", "RADIO TOO SLOW"},
    {"radio_trouble", "TROUBLE WITH THE RADIO"},
    {"other_car_trouble", "TROUBLE IN THE OTHER CAR"},
    {"no_position", "NO POSITION"},
    {"no_other_position", "NO POSITION FROM THE OTHER CAR"},
    {"no_camera_ahead", "NO CAMERA AHEAD"},
    {"looking", "LOOKING FOR THE CAR AHEAD"},
    {"car_ahead", "CAR {car}, {metres} m AHEAD"},
    {"turned_left", "THIS CAR HAS TURNED LEFT"},
    {"turned_right", "THIS CAR HAS TURNED RIGHT"},
    {"no_corner", "NO CAMERA AT A CORNER"},
    {"not_ahead", "NOT THE ROAD AHEAD"},
    {"looking_left", "CORNER VIEW, LOOKING LEFT"},
    {"looking_right", "CORNER VIEW, LOOKING RIGHT"},
    {"car", "CAR {car}"},
    {"roadside_camera", "ROADSIDE CAMERA {car}"},
    {"at_corner", "AT THE CORNER"},
    {"left_of_corner", "{metres} m LEFT OF THE CORNER"},
    {"right_of_corner", "{metres} m RIGHT OF THE CORNER"},
    {"reduced", "REDUCED DETAIL"},
    {"interference", "radio interference"},
    {"slow_radio", "slow radio"},
    {"shared_channel", "shared channel"},
    {"half_rate", "full channel, half rate"},
    {"slow_computer", "slow computer"},
    {"too_much_detail", "too much detail"},
});

// Hebrew to Myanmar, and Khmer, whose letters must be joined or reordered.
bool needs_shaping(char32_t letter) {
  return (letter >= 0x590 && letter < 0x10a0) || (letter >= 0x1780 && letter < 0x1800);
}

Result<> check(const std::string& text, const std::vector<std::string>& blanks, const Font* font) {
  const std::u32string letters = letters_of(text);
  if (text.find_first_not_of(' ') == std::string::npos || letters.size() > kLettersMax)
    return fail("needs from 1 to {} letters", kLettersMax);
  for (const std::string& blank : blanks)
    if (text.find(blank) == std::string::npos) return fail("lacks {}", blank);
  if (std::ranges::count(text, '{') != std::ssize(blanks))
    return fail("has braces that the English does not");
  for (const char32_t letter : letters) {
    const auto number = static_cast<uint32_t>(letter);
    if (needs_shaping(letter)) return fail("U+{:04X} is of a script that sidelink cannot lay out", number);
    if (font == nullptr && (letter < ' ' || letter > '~'))
      return fail("U+{:04X} is not in the built-in font, so name a font", number);
    if (font != nullptr && !font->has(letter)) return fail("the font has no U+{:04X}", number);
  }
  return {};
}

struct InUse {
  std::mutex mutex;
  std::shared_ptr<const Wording> wording;
};

// It is never destroyed, since a view may draw while the process ends.
InUse& the_one() {
  static auto& one = *new InUse;
  return one;
}

}  // namespace

Wording::Wording(const TomlTable& table, std::unique_ptr<Font> font) : font_(std::move(font)) {
  for (const auto& [key, english] : kPhrases) {
    Translation translation{table.text(key, english)};
    for (const char* blank : {"{car}", "{metres}"})
      if (english.find(blank) != std::string_view::npos) translation.blanks.emplace_back(blank);
    if (const Result<> sound = check(translation.text, translation.blanks, font_.get()); !sound)
      table.reject(key, sound.error().message);
    by_english_[absl::StrReplaceAll(std::string(english), {{"{car}", "#"}, {"{metres}", "#"}})] = translation;
  }
}

void Wording::use(std::shared_ptr<const Wording> wording) {
  const std::scoped_lock lock(the_one().mutex);
  the_one().wording = std::move(wording);
}

std::shared_ptr<const Wording> Wording::in_use() {
  const std::scoped_lock lock(the_one().mutex);
  return the_one().wording;
}

// A line is one phrase, or several with full stops or colons between them.
std::string Wording::translate(std::string_view english) const {
  std::string pattern;
  std::vector<std::string> numbers;
  for (const char letter : english) {
    const bool digit = letter >= '0' && letter <= '9';
    if (digit && (numbers.empty() || !pattern.ends_with('#'))) {
      pattern += '#';
      numbers.emplace_back();
    }
    (digit ? numbers.back() : pattern) += letter;
  }
  if (const auto found = by_english_.find(pattern);
      found != by_english_.end() && numbers.size() == found->second.blanks.size()) {
    std::string text = found->second.text;
    for (size_t i = 0; i < numbers.size(); ++i)
      text = absl::StrReplaceAll(text, {{found->second.blanks[i], numbers[i]}});
    return text;
  }
  for (const char* joint : {". ", ": "})
    if (const size_t at = english.find(joint); at != std::string_view::npos)
      return translate(english.substr(0, at)) + joint + translate(english.substr(at + 2));
  return std::string(english);
}

}  // namespace sidelink::media
