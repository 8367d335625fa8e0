// A screen that is a named pipe of YUV4MPEG2 pictures. Readers may come and go, one at a time. A slow one
// loses pictures, is given no stale one, and never holds up the decoder. While the view is lost, the pictures
// say so.
#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "node/car/display/screen.h"

namespace sidelink::node {

// Makes the pipe if there is none. Every picture is scaled to `size`.
Result<std::unique_ptr<Screen>> open_raw_output(const std::filesystem::path& pipe, media::PictureSize size);

}  // namespace sidelink::node
