// Follows the cars' picture taps, and gives each frame's comparison and the corner to the live page and to
// video files.
#pragma once

#include <thread>

#include "lab/demo/comparison.h"
#include "lab/demo/live_page.h"
#include "lab/demo/reel.h"
#include "lab/pictures/street_view.h"
#include "lab/run/picture_tap.h"
#include "lab/streets/laps.h"

namespace sidelink::lab::demo {

class Film {
 public:
  static constexpr const char* kFile = "side-by-side.mp4";
  static constexpr const char* kCornerFile = "corner.mp4";

  // Make it once the run has cleared the folder of an earlier one's taps. The references must outlive it.
  Film(std::filesystem::path run_folder, const Scenario& scenario, LivePage& page);

  // Gives how many frames were left out because this machine could not keep up.
  Result<uint64_t> finish();

 private:
  void follow(const std::stop_token& stop);
  std::optional<FrameFate> read(const run::PictureTap& camera, FrameNumber number);
  void publish(const FrameFate& frame);
  void publish_corner(RunTime time);

  std::filesystem::path folder_;
  double fps_;
  LivePage& page_;
  std::optional<run::PictureTap> camera_;
  std::optional<run::PictureTap> receiver_;
  std::optional<run::PictureTap> receiver_on_both_;
  std::optional<run::PictureTap> corner_;
  Comparison comparison_;
  Laps laps_;
  StreetView windscreen_;
  uint64_t left_out_ = 0;
  Reel reel_;
  Reel corner_reel_;
  std::jthread follower_;
};

}  // namespace sidelink::lab::demo
