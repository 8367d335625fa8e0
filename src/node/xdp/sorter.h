// Sorts what comes by one of a link's queues into trays, one for each lane of each worker.
//
// A card picks the queue by addresses, and a stream has one worker. The kernel could fill a ring for each
// tray, but it closes a dead process's sockets one by one, and waits for every core at each. So a queue has
// one ring, and whichever worker looks first sorts it.
//
// A frame comes with no time. So each is dated when it is first seen, and some worker must look often. If
// none has, the frames that are then found say for how long.
#pragma once

#include <deque>

#include "node/xdp/queue.h"

namespace sidelink::node::xdp {

inline constexpr Duration kLookEvery = 10ms;

enum class Lane : uint8_t { kGrants, kRest };

// Wakes a worker for which another has found a frame.
class Bell {
 public:
  Bell();
  int descriptor() const { return descriptor_.get(); }  // -1 if the kernel gave none

  void arm();   // by its worker, which must then look at its trays once more before it sleeps
  void hush();  // by its worker
  void ring();  // by any

 private:
  Descriptor descriptor_;
  bool was_armed_ = false;
  alignas(64) std::atomic<bool> armed_ = false;
};

// Places count up, and wrap. Only its worker moves `taken`.
struct Tray {
  struct Frame {
    xdp_desc place;
    Instant seen;
    Duration doubt{};  // it may have come so much earlier
  };

  Tray(uint32_t places, std::shared_ptr<Bell> its_workers) : frames(places), bell(std::move(its_workers)) {}
  Frame& operator[](uint32_t place) { return frames[place & (frames.size() - 1)]; }

  std::vector<Frame> frames;  // a power of two
  const std::shared_ptr<Bell> bell;
  std::atomic<uint32_t> filled = 0;
  std::atomic<uint32_t> taken = 0;
  std::atomic<uint64_t> drops = 0;
};

class Sorter {
 public:
  // There is a bell for each worker, and a number of places for each lane.
  Sorter(std::shared_ptr<Queue> queue, std::span<const std::shared_ptr<Bell>> bells,
         std::array<uint32_t, 2> places);

  Queue& queue() const { return *queue_; }
  Tray& tray(size_t worker, Lane lane) { return trays_[2 * worker + static_cast<size_t>(lane)]; }

  // From any thread, which has just read the clock. It does not wait for another that is sorting.
  void sort(Instant before);

 private:
  Tray& tray_for(const xdp_desc& frame);

  const std::shared_ptr<Queue> queue_;
  std::deque<Tray> trays_;
  std::atomic<Instant> looked_at_;  // all that came before has been sorted
  std::mutex sorting_;
  std::vector<uint64_t> dropped_;
};

}  // namespace sidelink::node::xdp
