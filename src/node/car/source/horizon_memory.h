// Keeps what has been learnt of the horizon in a file, so that a car's next run need not begin unsure.
#pragma once

#include "media/codec/horizon_finder.h"
#include "node/io/kept_note.h"

namespace sidelink::node {

class HorizonMemory {
 public:
  // The finder begins anew with the file's rows, if it has any.
  HorizonMemory(std::filesystem::path file, media::HorizonFinder& finder);

  // Call it with each picture. It writes only rows that have changed, and at most every few seconds.
  void keep(Instant now);

 private:
  KeptNote note_;
  const media::HorizonFinder& finder_;
  media::HorizonRows kept_;
};

}  // namespace sidelink::node
