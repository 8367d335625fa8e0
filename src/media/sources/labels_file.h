// Reads a file of translated labels, such as examples/config/labels-de.toml, and the font that it names.
#pragma once

#include <filesystem>

#include "media/display/wording.h"

namespace sidelink::media {

Result<std::shared_ptr<const Wording>> load_labels(const std::filesystem::path& path);

}  // namespace sidelink::media
