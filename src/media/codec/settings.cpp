#include "media/codec/settings.h"

#include <sched.h>

#include <algorithm>

namespace sidelink::media {

int suitable_threads(int wanted) {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return 1;
  return std::clamp(CPU_COUNT(&cores) / 2, 1, wanted);
}

}  // namespace sidelink::media
