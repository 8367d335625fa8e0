// Decides which process runs each convoy and each car.
#pragma once

#include <vector>

#include "lab/scenario/plan.h"

namespace sidelink::lab::run {

enum class Seating : uint8_t {
  kAuto,    // own in a small run, packed in a large one
  kOwn,     // a process for each car
  kSplit,   // for each street, one process of senders and one of receivers
  kPacked,  // inside the street's process, the direct link too
};

inline constexpr uint32_t kSmallRunCarsMax = 16;

struct StreetPlan {
  Seating seating = Seating::kPacked;  // never kAuto
  std::vector<uint32_t> convoys;
};

// It is killed or paused at some time, which takes a process of its own.
bool has_process_fault(const CarPlan& car);

bool runs_codec(const Scenario& scenario, const ConvoyPlan& convoy);

// `streets` = 0 chooses by the load and the cores. Whatever is asked, a convoy's cars get their own processes
// if one of them has a process fault, or if they run a codec, which would hold up the others for
// milliseconds. The convoys of a shared channel stay together.
std::vector<StreetPlan> plan_streets(const Scenario& scenario, const std::vector<uint32_t>& convoys,
                                     Seating seating, uint32_t streets, uint32_t cores);

}  // namespace sidelink::lab::run
