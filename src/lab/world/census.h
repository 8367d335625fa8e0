// Counts the streams on one shared channel from the video that is put on the air, for the checker.
#pragma once

#include <array>

#include "lab/link/propagation.h"
#include "lab/record/metered.h"

namespace sidelink::lab {

// Cars are numbered as in Propagation.
class Census {
 public:
  // The references must outlive it.
  Census(const Group& group, const Propagation& propagation);

  void note_video(uint32_t car, size_t bytes) { slots_[car].front() += bytes; }

  // What that car has had around it in the last second. The caller fills in the time and the car's id.
  record::Crowd around(uint32_t car) const;
  void next_slot();  // every record::kCrowdSlot

 private:
  using Slots = std::array<uint64_t, 1s / record::kCrowdSlot>;  // bytes of video datagrams, the newest first

  const Group& group_;
  const Propagation& propagation_;
  std::vector<Slots> slots_;
};

}  // namespace sidelink::lab
