// A large simulation hops between thousands of small objects, and spends a quarter of its time translating
// their addresses unless the heap is on huge pages.
#pragma once

namespace sidelink::lab::sim {

// Asks the kernel to move what the allocator holds so far. It is only a hint, and may be ignored.
void put_heap_on_huge_pages();

// For a process that runs one small scenario and exits. It takes its heap in one piece, on huge pages if the
// kernel will, and never gives any back. That spares it thousands of page faults.
void take_heap_at_once();

}  // namespace sidelink::lab::sim
