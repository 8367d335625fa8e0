// Files to hand to ffmpeg and take back, and ffmpeg run to its end.
#pragma once

#include <gtest/gtest.h>

#include <fstream>

#include "media/sources/ffmpeg.h"
#include "support/scratch_folder.h"

namespace sidelink::media {

class Scratch {
 public:
  std::string path(const std::string& name) const { return folder_ / name; }

  std::string write(const std::string& name, ByteView bytes) const {
    std::ofstream(path(name)) << std::string(bytes.begin(), bytes.end());
    return path(name);
  }

  Bytes read(const std::string& name) const {
    std::ifstream file(path(name));
    return {std::istreambuf_iterator<char>(file), {}};
  }

 private:
  ScratchFolder folder_;
};

inline void run_ffmpeg(const std::vector<std::string>& arguments) {
  const Result<> finished = Ffmpeg::start(arguments).value()->finish();
  ASSERT_TRUE(finished) << finished.error().message;
}

}  // namespace sidelink::media
