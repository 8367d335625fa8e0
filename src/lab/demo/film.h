// Follows the cars' picture taps, and gives each frame's comparison to the live page and to a video file.
// One thread reads the taps and another feeds ffmpeg, so that a slow ffmpeg does not hold up the page.
#pragma once

#include <deque>
#include <thread>

#include "lab/demo/comparison.h"
#include "lab/demo/live_page.h"
#include "lab/run/picture_tap.h"
#include "media/sources/movie_writer.h"

namespace sidelink::lab::demo {

class Film {
 public:
  static constexpr const char* kFile = "side-by-side.mp4";

  // Make it once the run has cleared the folder of an earlier one's taps. The page must outlive it.
  Film(std::filesystem::path run_folder, double fps, LivePage& page);

  // Gives how many frames were left out because this machine could not keep up.
  Result<uint64_t> finish();

 private:
  void follow(const std::stop_token& stop);
  std::optional<FrameFate> read(const run::PictureTap& camera, FrameNumber number);
  void publish(const FrameFate& frame);
  void write(const std::stop_token& stop);

  std::filesystem::path folder_;
  LivePage& page_;
  std::optional<run::PictureTap> camera_;
  std::optional<run::PictureTap> receiver_;
  std::optional<run::PictureTap> receiver_on_both_;
  Comparison comparison_;
  uint64_t left_out_ = 0;

  std::mutex mutex_;
  std::condition_variable_any queued_;
  std::deque<std::shared_ptr<const media::Picture>> queue_;

  media::MovieWriter movie_;
  Result<> written_;
  std::jthread writer_;
  std::jthread follower_;
};

}  // namespace sidelink::lab::demo
