// A network source, or any with do-timestamp, stamps what it reads, however long that has waited. Later
// elements may stamp it again. So its backlogs are looked for where its pictures come in.
#pragma once

#include <optional>

#include "upstream.h"

namespace sidelink::gstreamer {

// Whether that way's source says that it gives fewer pictures than any camera, as an overlay's may.
bool is_too_slow_for_a_camera(const Way& way);

// The latest that a picture with that stamp can have come in by that way, which is watched from the first
// call on. None if it may have been part of a backlog. Times are the library's.
std::optional<int64_t> came_in_by(const Way& way, int64_t stamp_ns);

}  // namespace sidelink::gstreamer
