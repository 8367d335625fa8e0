// Judges a camera's pictures, and keeps their sketches on the disk, so that a loop is not new to the next
// stream or the car's next run. They are written on another thread, because video never waits for a disk.
#pragma once

#include <filesystem>
#include <future>

#include "base/result.h"
#include "media/picture/liveness.h"

namespace sidelink::node {

class LastingLiveness {
 public:
  // The file holds bare sketches, oldest first. With half a memory's worth it replaces FILE.old. A damaged
  // sketch resembles no picture, so it needs no checksum.
  explicit LastingLiveness(std::filesystem::path file);
  ~LastingLiveness();  // gives the last write a moment, and leaves it behind if the disk has hung

  // No picture is live until the file has been read, since any could be a replay.
  media::Life judge(const media::Picture& picture, Instant capture, const media::Provenance& from);

 private:
  void begin_to_recall();
  void try_to_recall(Instant now);
  void write();

  std::filesystem::path file_;
  bool recalled_;
  std::future<Result<media::LongMemory>> recalling_;
  Instant failed_at_ = kLongAgo;
  std::string obstacle_ = "the disk has not answered yet";
  std::string obstacle_logged_;
  media::Liveness liveness_;
  std::string unwritten_;
  Instant written_at_ = kLongAgo;
  std::future<Result<>> writing_;
  bool warned_ = false;
};

}  // namespace sidelink::node
