#include "lab/sim/huge_pages.h"

#include <malloc.h>
#include <sys/mman.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <string>

namespace sidelink::lab::sim {
namespace {

constexpr int kCollapse = 25;                // MADV_COLLAPSE, of Linux 6.1; glibc 2.36 lacks the name
constexpr uintptr_t kArenaBytes = 64 << 20;  // glibc gives each thread heaps of this size and alignment

}  // namespace

void put_heap_on_huge_pages() {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    void* first = nullptr;
    void* last = nullptr;
    if (std::sscanf(line.c_str(), "%p-%p", &first, &last) != 2) continue;
    const uintptr_t size = reinterpret_cast<uintptr_t>(last) - reinterpret_cast<uintptr_t>(first);
    const bool arena = reinterpret_cast<uintptr_t>(first) % kArenaBytes == 0 && size <= kArenaBytes &&
                       line.find("rw-p 00000000 00:00") != std::string::npos;
    if (arena || line.ends_with("[heap]")) madvise(first, size, kCollapse);
  }
}

void take_heap_at_once() {
  constexpr int kBlockBytesMax = 32 << 20;  // the largest that glibc will take from the heap
  constexpr size_t kHugePageBytes = 2 << 20;
  constexpr size_t kHeapBytes = 14 * kHugePageBytes;
  mallopt(M_MMAP_THRESHOLD, kBlockBytesMax);
  mallopt(M_TRIM_THRESHOLD, INT32_MAX);
  mallopt(M_ARENA_MAX, 1);  // its threads take turns
  mallopt(M_MXFAST, 0);     // or each large request would first tidy the small free blocks
  void* heap = std::aligned_alloc(kHugePageBytes, kHeapBytes);
  madvise(heap, kHeapBytes, MADV_HUGEPAGE);
  std::free(heap);
}

}  // namespace sidelink::lab::sim
