// The words on a driver's screen, in the driver's language. Everything else, the driver's record too, keeps
// the English, which is translated as it is drawn. Like a locale, a wording holds for the whole process.
#pragma once

#include <map>
#include <memory>

#include "base/toml_table.h"
#include "media/display/font.h"

namespace sidelink::media {

class Wording {
 public:
  // A phrase that the table lacks stays English, and one that could not be drawn is rejected there.
  Wording(const TomlTable& table, std::unique_ptr<Font> font);

  static void use(std::shared_ptr<const Wording> wording);  // null: English
  static std::shared_ptr<const Wording> in_use();

  std::string translate(std::string_view english) const;
  const Font* font() const { return font_.get(); }  // null: the built-in one, which has only ASCII

 private:
  struct Translation {
    std::string text;
    std::vector<std::string> blanks;  // such as "{car}", in the order of the English
  };

  std::map<std::string, Translation> by_english_;  // with # for each number
  std::unique_ptr<Font> font_;
};

}  // namespace sidelink::media
