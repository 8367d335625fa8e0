// One entry of the files that keep the video, which docs/driver-record.md describes.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/time.h"

namespace sidelink::node {

struct PictureEntry {
  int64_t unix_micros = 0;
  std::string output;
  ByteView jpeg;                    // empty if the picture was not kept
  std::optional<std::string> lost;  // the screen was blanked, and had these words
};

std::string write_entry(const PictureEntry& entry);
std::optional<PictureEntry> read_entry(ByteReader& in);  // none at an end, which may be torn

// For how long a file's pictures stood on a screen.
Duration time_shown_in(const std::filesystem::path& file);

}  // namespace sidelink::node
