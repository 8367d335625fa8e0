#include "media/codec/settings.h"

#include <sched.h>

#include <algorithm>

namespace sidelink::media {

int cores_allowed() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

int suitable_threads(int wanted) { return std::clamp(cores_allowed() / 2, 1, wanted); }

}  // namespace sidelink::media
