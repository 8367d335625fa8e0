// Keeps what has been learnt of the horizon in a file, so that a car's next run need not begin unsure. The
// file is written on another thread, because video never waits for a disk.
#pragma once

#include <filesystem>
#include <future>

#include "base/time.h"
#include "media/codec/horizon_finder.h"

namespace sidelink::node {

class HorizonMemory {
 public:
  // The finder begins anew with the file's rows, if it has any.
  HorizonMemory(std::filesystem::path file, media::HorizonFinder& finder);
  ~HorizonMemory();  // gives a write a moment, and leaves it behind if the disk has hung

  // Call it with each picture. It writes only rows that have changed, and at most every few seconds.
  void keep(Instant now);

 private:
  std::filesystem::path file_;
  const media::HorizonFinder& finder_;
  media::HorizonRows kept_;
  Instant kept_at_ = kLongAgo;
  std::future<void> writing_;
};

}  // namespace sidelink::node
