// Writes pictures to an mp4 that browsers play, through the ffmpeg command.
#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "media/picture/picture.h"

namespace sidelink::media {

class Ffmpeg;

class MovieWriter {
 public:
  MovieWriter(std::filesystem::path path, double fps);
  ~MovieWriter();

  // The first picture sets the size. Blocks while ffmpeg is behind, so keep it off a thread that has
  // deadlines.
  Result<> write(const Picture& picture);

  // The file is whole once this has succeeded.
  Result<> finish();

 private:
  Error named(const Error& error) const;

  std::filesystem::path path_;
  double fps_;
  PictureSize size_;
  std::unique_ptr<Ffmpeg> ffmpeg_;
};

}  // namespace sidelink::media
