// One violation of `no_path_before_joining`, for whoever seeks its cause.
#pragma once

#include "lab/record/events.h"

namespace sidelink::lab::check {

struct LateJoin {
  CarId sender{};
  CarId receiver{};
  Instant from;  // it asked to watch a stream that had begun
  Instant due;   // it should have had a round trip by then, or sooner
  SIDELINK_FIELDS(sender, receiver, from, due)
};

}  // namespace sidelink::lab::check
