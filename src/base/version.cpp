#include "base/version.h"

#include <fmt/core.h>

#include "base/ids.h"

namespace sidelink {

Version this_version() { return Version{SIDELINK_MAJOR << 16 | SIDELINK_MINOR << 8 | SIDELINK_PATCH}; }

std::string to_string(Version version) {
  return fmt::format("{}.{}.{}", raw(version) >> 16, raw(version) >> 8 & 0xff, raw(version) & 0xff);
}

}  // namespace sidelink
