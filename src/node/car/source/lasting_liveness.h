// Judges a camera's pictures, and keeps their sketches on the disk, so that a loop is not new to the next
// stream or the car's next run. They are written on another thread, because video never waits for a disk.
#pragma once

#include <filesystem>
#include <functional>
#include <future>

#include "base/result.h"
#include "media/picture/liveness.h"

namespace sidelink::node {

class LastingLiveness {
 public:
  using Teller = std::function<void(std::string)>;  // of why the files are unread, and then of nothing

  // The file holds bare sketches, oldest first. With half a memory's worth it replaces FILE.old. A damaged
  // sketch resembles no picture, so it needs no checksum.
  explicit LastingLiveness(std::filesystem::path file, Teller tell = {});
  ~LastingLiveness();  // gives the last write a moment, and leaves it behind if the disk has hung

  // No picture is live while the disk's first answer is awaited, since any could be a replay. If the files
  // cannot be read, or not for long, pictures are judged by the rest, and must be marked as unverified.
  media::Life judge(const media::Picture& picture, Instant capture, const media::Provenance& from);
  bool shimmers() const { return liveness_.shimmers(); }
  bool remembers_all() const { return recalled_; }

 private:
  struct Recollection {
    media::LongMemory memory;
    std::string obstacle;  // to reading a file, whose sketches it lacks
  };

  static Recollection recall(const std::filesystem::path& path);
  void begin_to_recall();
  void try_to_recall(Instant now);
  void write();

  std::filesystem::path file_;
  Teller tell_;
  bool recalled_;
  bool answered_ = recalled_;
  Instant awaited_until_ = kNever;
  std::future<Recollection> recalling_;
  Instant recall_at_ = kLongAgo;
  Duration recall_gap_ = 1s;
  std::string obstacle_ = "the disk has not answered yet";
  std::string obstacle_logged_;
  media::Liveness liveness_;
  std::string unwritten_;
  Instant written_at_ = kLongAgo;
  std::future<Result<>> writing_;
  bool warned_ = false;
};

}  // namespace sidelink::node
