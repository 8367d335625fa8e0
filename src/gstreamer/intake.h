// A network source, or any with do-timestamp, stamps what it reads, however long that has waited. Later
// elements may stamp it again. So its backlogs are looked for where its pictures come in.
#pragma once

#include <optional>

#include "upstream.h"

namespace sidelink::gstreamer {

// Whether it gives one picture again and again, each time with a new stamp.
bool holds_a_still(const Way& way);

// Leaves out the ways whose pictures come more seldom than any camera's, if together they fill no more than a
// quarter of the rows.
std::vector<Way> without_overlays(const std::vector<Way>& ways);

// The latest that a picture with that stamp can have come in by that way, which is watched from the first
// call on. None if it may have been part of a backlog, a repeat, or damaged by a lost packet. Times are the
// library's.
std::optional<int64_t> came_in_by(const Way& way, int64_t stamp_ns);

}  // namespace sidelink::gstreamer
