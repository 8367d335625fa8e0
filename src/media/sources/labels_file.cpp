#include "media/sources/labels_file.h"

#include "base/file.h"

namespace sidelink::media {

Result<std::shared_ptr<const Wording>> load_labels(const std::filesystem::path& path) {
  constexpr size_t kFontBytesMax = 40'000'000;
  const Result<TomlTable> file = TomlTable::load(path);
  if (!file) return fail(file.error());
  Result<std::unique_ptr<Font>> font;
  if (file->has("font"))
    font = read_file(file->path("font", TomlTable::kRequired), kFontBytesMax).and_then(Font::of);
  if (!font) file->reject("font", font.error().message);
  auto wording = std::make_shared<const Wording>(*file, font ? std::move(*font) : nullptr);
  return file->finish().map([&] { return wording; });
}

}  // namespace sidelink::media
