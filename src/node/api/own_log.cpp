// spdlog's default logger belongs to the program that links us, and may wait for a disk. So the linker sends
// the library's own calls for it here (see CMakeLists.txt), and none can be forgotten.
#include <spdlog/spdlog.h>

#include "node/service/log.h"

namespace sidelink::api {

[[gnu::used]] spdlog::logger* own_logger() asm("__wrap__ZN6spdlog18default_logger_rawEv");

spdlog::logger* own_logger() {
  // It is never destroyed, since a car may outlive the statics.
  static const auto* const kLogger = [] {
    const std::shared_ptr<spdlog::logger> given = spdlog::get("sidelink");
    return new std::shared_ptr(given ? given : node::background_logger());
  }();
  return kLogger->get();
}

}  // namespace sidelink::api
