// Once v4l2src has had a picture that is 10 s old, it takes every picture for one frame old, until it is
// restarted. It does not say so.
#pragma once

#include "upstream.h"

namespace sidelink::gstreamer {

// If that way's source is a v4l2src, it is from now on restarted after each long gap, and gives nothing
// meanwhile. False if this call began that. The first gap counts from `started_ns`, a time of the library's.
bool is_kept_sound(const Way& way, int64_t started_ns);

}  // namespace sidelink::gstreamer
