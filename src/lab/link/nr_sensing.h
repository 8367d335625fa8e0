// What one NR-V2X radio knows of the others' reservations, and how it picks a resource around them
// (TS 38.214, 8.1.4). It knows only what it has decoded.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "lab/scenario/draw.h"

namespace sidelink::lab {

// Neighbouring subchannels in one slot.
struct NrResource {
  int64_t slot = 0;
  uint32_t first = 0;
  uint32_t width = 0;

  uint32_t overlap(const NrResource& other) const;  // in subchannels
};

class NrSensing {
 public:
  struct Announcement {
    NrResource resource;
    double power = 0;  // in each subchannel
    bool safety = false;
  };
  struct Wish {
    int64_t slot_first = 0;
    int64_t slot_last = 0;
    uint32_t width = 0;
    uint32_t subchannels = 0;            // of the pool
    std::span<const int64_t> own_slots;  // a radio sends one block at a time
  };

  explicit NrSensing(double threshold_dbm);

  void note(const Announcement& heard, int64_t slot_now);

  // None if the radio itself sends in every slot of the window.
  std::optional<NrResource> select(const Wish& wish, Dice dice) const;
  bool is_taken(const NrResource& resource, bool only_by_safety) const;

 private:
  double threshold_;
  std::vector<Announcement> heard_;
};

}  // namespace sidelink::lab
