// For a system call whose failure has no Result to go into, as in a constructor.
#pragma once

#include <cerrno>
#include <system_error>

namespace sidelink {

// A shortage of descriptors, memory or threads is no broken invariant. So this throws errno, as std::thread
// does, and the part that made the call fails alone.
inline void require_call(bool succeeded, const char* otherwise) {
  if (!succeeded) throw std::system_error(errno, std::generic_category(), otherwise);
}

}  // namespace sidelink
