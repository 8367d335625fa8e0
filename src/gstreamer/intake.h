// A network source, or any with do-timestamp, stamps what it reads, however long that has waited. Later
// elements may stamp it again. So its backlogs are looked for where its pictures come in.
#pragma once

#include <optional>

#include "trail.h"

namespace sidelink::gstreamer {

// Whether it gives one picture again and again, each time with a new stamp.
bool holds_a_still(const Way& way);

// Leaves out the ways whose pictures come more seldom than any camera's, if together they fill no more than a
// quarter of the rows.
std::vector<Way> without_overlays(const std::vector<Way>& ways);

// When that picture came in, less any time for which it had waited before that. The way is watched from the
// first call on. None if it may have been part of a backlog, a repeat, or damaged by a lost packet.
// `delay_ns` is the config's. The answer is in running time, which is `lead_ns` ahead of the library's.
std::optional<int64_t> came_in_by(const Way& way, const std::optional<Origin>& origin, int64_t lead_ns,
                                  int64_t delay_ns);

}  // namespace sidelink::gstreamer
