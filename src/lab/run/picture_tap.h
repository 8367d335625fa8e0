// Lets a viewer see what the cars of a run see. Each view has a file in the run's folder, which the car's
// process and the viewer both map. It holds the last few pictures, and the car never waits for the viewer.
#pragma once

#include <filesystem>
#include <optional>

#include "base/frame.h"
#include "lab/run/shared_memory.h"
#include "media/picture/picture.h"

namespace sidelink::lab::run {

// What `car` shows of `sender`. A car's view of itself is its camera.
struct ViewId {
  CarId car{};
  CarId sender{};

  std::filesystem::path file(const std::filesystem::path& run_folder) const;
};

class PictureTap {
 public:
  static constexpr uint32_t kPicturesKept = 8;

  static Result<PictureTap> create(const std::filesystem::path& file, media::PictureSize size);
  static Result<PictureTap> open(const std::filesystem::path& file);  // fails until the view's first picture

  // A picture of another size is left out.
  void publish(FrameNumber number, const media::Picture& picture, bool repaired = false);

  std::optional<FrameNumber> newest() const;
  // Nothing if that frame was not shown, or is no longer kept.
  std::optional<media::Picture> read(FrameNumber number) const;
  bool repaired(FrameNumber number) const;  // of a frame that is still kept

 private:
  struct Header;

  explicit PictureTap(SharedMemory memory) : memory_(std::move(memory)) {}
  Header& header() const;
  std::span<uint8_t> pixels(FrameNumber number) const;

  SharedMemory memory_;
};

}  // namespace sidelink::lab::run
