// What the checker measures besides the promises. Each function looks at one convoy and adds to the findings.
#pragma once

#include "lab/check/rules.h"

namespace sidelink::lab::check {

void measure_frames(const Convoy& convoy, Findings& findings);
void measure_pictures(const Convoy& convoy, Findings& findings);
void measure_small_frames(const Convoy& convoy, Findings& findings);
void measure_spend(const Convoy& convoy, const SiteFaults& faults, Findings& findings);
void measure_channel(const Convoy& convoy, Findings& findings);
void measure_ceiling(const Convoy& convoy, Findings& findings);

inline constexpr const char* kChannelFull = "channel_full";
inline constexpr const char* kSkipped = "skipped";

// Why a frame that was due was not shown: the first step at which its rescue went wrong.
const char* cause_of_miss(const Convoy& convoy, const Viewing& viewing, const Frame& frame);

}  // namespace sidelink::lab::check
