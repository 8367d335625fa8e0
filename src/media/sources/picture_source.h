// Where uncompressed pictures come from when we keep the frame clock: a clip, or a road that we draw
// ourselves.
#pragma once

#include <memory>
#include <stop_token>
#include <string>

#include "base/result.h"
#include "media/picture/picture.h"

namespace sidelink::media {

class PictureSource {
 public:
  virtual ~PictureSource() = default;

  // The next picture, valid until the next call.
  virtual Result<const Picture*> read() = 0;
};

// `name` is "road" for the drawn road, or else a file that ffmpeg reads, which loops. Pictures are shrunk to
// fit the format's size, and never enlarged: that would only cost encoding time. A source that gives no first
// picture is an error here. A stop, from any thread, makes a waiting open or read fail.
Result<std::unique_ptr<PictureSource>> open_pictures(const std::string& name, const PictureFormat& format,
                                                     std::stop_token stop = {});

}  // namespace sidelink::media
