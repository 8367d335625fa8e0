// A video file that is written on a thread of its own, so that a slow ffmpeg holds up nobody.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "media/sources/movie_writer.h"

namespace sidelink::lab::demo {

class Reel {
 public:
  Reel(std::filesystem::path file, double fps);

  bool add(std::shared_ptr<const media::Picture> picture);  // False if too many wait already.
  Result<> finish();

 private:
  void write(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any queued_;
  std::deque<std::shared_ptr<const media::Picture>> queue_;
  media::MovieWriter movie_;
  Result<> written_;
  std::jthread writer_;
};

}  // namespace sidelink::lab::demo
