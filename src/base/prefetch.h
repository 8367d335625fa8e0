// Asks the processor to fetch memory that will soon be used.
#pragma once

#include <cstddef>

namespace sidelink {

inline void prefetch(const void* first, size_t bytes) {
  constexpr size_t kLineBytes = 64;
  for (size_t at = 0; at < bytes; at += kLineBytes) __builtin_prefetch(static_cast<const char*>(first) + at);
  asm volatile("");  // or the compiler drops a function that does nothing else
}

}  // namespace sidelink
