// A screen of decoded pictures, for one reader at a time: a display that borrows them from shared memory and
// checks their deadlines itself, or any player that reads YUV4MPEG2 from a named pipe. A slow reader loses
// pictures, and never holds up the decoder. While the view is lost, the pictures say so.
#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "node/car/display/screen.h"

namespace sidelink::node {

// Makes the pipe if there is none. Every picture is scaled to `size`.
Result<std::unique_ptr<Screen>> open_raw_output(const std::filesystem::path& pipe, media::PictureSize size);

}  // namespace sidelink::node
