// Any element may give an old picture a new stamp, as a mixer does, and a pad's offset may move one. So no
// stamp that comes to the sink is taken at its word. Each picture is followed back to where it came in, by
// what has passed each input on its way.
#pragma once

#include <optional>

#include "upstream.h"

namespace sidelink::gstreamer {

// In running time.
struct Origin {
  bool drawn = true;        // a mixer may have had no picture from that way
  int64_t first_ns = 0;     // the timestamp with which it came in
  int64_t earliest_ns = 0;  // of all that it has had
};

// Of the picture that is at that way's end, with that timestamp. None if it cannot be followed, as at the
// first call, which begins to watch the way.
std::optional<Origin> origin_of(const Way& way, GstClockTime pts, int64_t running_ns);

bool has_pictures(GstPad* input);
// None if it is not stamped, or its pad has no segment.
std::optional<int64_t> running_time_at(GstPad* input, const GstBuffer& buffer);

}  // namespace sidelink::gstreamer
