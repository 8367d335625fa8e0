// AF_XDP's memory and rings on one of a link's queues.
//
// The kernel gives a frame only to a socket of the queue by which it came, and all of a queue's sockets share
// one pool of frames, at which the workers take turns.
// The kernel copies each frame: without that, it would not tell which ones a driver has dropped.
#pragma once

#include <linux/if_xdp.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/descriptor.h"
#include "base/result.h"
#include "base/time.h"

namespace sidelink::node::xdp {

struct Unmap {
  size_t bytes = 0;
  void operator()(uint8_t* first) const;
};
using Mapping = std::unique_ptr<uint8_t, Unmap>;

// The kernel has one end of it. Places count up, and wrap.
template <typename Item>
struct Ring {
  Mapping mapping;
  uint32_t* producer = nullptr;
  uint32_t* consumer = nullptr;
  std::span<Item> items;  // a power of two

  Item& operator[](uint32_t place) const { return items[place & (items.size() - 1)]; }
  uint32_t produced() const { return std::atomic_ref(*producer).load(std::memory_order_acquire); }
  uint32_t consumed() const { return std::atomic_ref(*consumer).load(std::memory_order_acquire); }
  void produce_until(uint32_t end) const { std::atomic_ref(*producer).store(end, std::memory_order_release); }
  void consume_until(uint32_t end) const { std::atomic_ref(*consumer).store(end, std::memory_order_release); }
};

// To close one, the kernel waits for every core. So each is closed by a thread of its own, and all wait
// together.
struct Socket {
  explicit Socket(Descriptor opened = Descriptor()) : descriptor(std::move(opened)) {}
  Socket(Socket&&) = default;
  Socket& operator=(Socket&&) = default;
  ~Socket();

  Descriptor descriptor;
  Ring<xdp_desc> ring;  // of arrivals, or of what is to be sent
};

// A frame is named by its offset in the pool. Any thread may call this.
class Queue {
 public:
  static constexpr size_t kFrameBytes = 2048;

  struct Setup {
    unsigned interface = 0;
    uint32_t index = 0;
    size_t frames_in = 0;
    size_t frames_out = 0;
    Duration patience{};  // the kernel takes a moment to free a queue whose process has died
  };
  static Result<std::shared_ptr<Queue>> open(const Setup& setup);

  const Socket& arrivals() const { return owner_; }  // its ring has a place for every frame
  Result<Socket> open_to_send(uint32_t places) const;

  uint8_t* at(uint64_t frame) const { return pool_.get() + frame; }
  void give_back_arrivals(std::span<const uint64_t> frames);
  // Appends up to so many frames to send from. Those that the kernel takes come back by themselves.
  void borrow(size_t count, std::vector<uint64_t>& frames);
  // Before the kernel is given frames. Their next borrower's writes are then ordered after the caller's.
  void note_written() { writes_.fetch_add(1, std::memory_order_release); }

 private:
  explicit Queue(const Setup& setup) : setup_(setup) {}
  Result<> make_pool();

  const Setup setup_;
  Mapping pool_;
  Socket owner_;  // which the pool belongs to. It outlives the mappings of its rings
  std::mutex filling_;
  Ring<uint64_t> fill_;
  std::mutex completing_;
  Ring<uint64_t> completions_;
  std::vector<uint64_t> spare_;
  std::atomic<uint32_t> writes_ = 0;
};

}  // namespace sidelink::node::xdp
