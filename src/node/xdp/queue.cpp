#include "node/xdp/queue.h"

#include <sys/mman.h>

#include <bit>
#include <thread>

#include "node/io/clock.h"
#include "node/io/socket_options.h"

namespace sidelink::node::xdp {
namespace {

constexpr int kSendBufferBytes = 8 << 20;  // so that only the driver's ring holds a sender back

Mapping map(size_t bytes, int flags, int descriptor, off_t offset) {
  void* first = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, flags, descriptor, offset);
  return {first == MAP_FAILED ? nullptr : static_cast<uint8_t*>(first), {bytes}};
}

Descriptor open_socket() { return Descriptor(socket(AF_XDP, SOCK_RAW | SOCK_CLOEXEC, 0)); }

// `which` is its socket option. If this gives false, errno says why.
template <typename Item>
bool make_ring(const Descriptor& socket, int which, uint32_t places, Ring<Item>& ring) {
  xdp_mmap_offsets all{};
  socklen_t size = sizeof all;
  if (!set_option(socket, SOL_XDP, which, places) ||
      getsockopt(socket.get(), SOL_XDP, XDP_MMAP_OFFSETS, &all, &size) != 0)
    return false;
  using Where = std::pair<xdp_ring_offset, off_t>;
  const auto [offsets, page] = which == XDP_RX_RING          ? Where{all.rx, XDP_PGOFF_RX_RING}
                               : which == XDP_TX_RING        ? Where{all.tx, XDP_PGOFF_TX_RING}
                               : which == XDP_UMEM_FILL_RING ? Where{all.fr, XDP_UMEM_PGOFF_FILL_RING}
                                                             : Where{all.cr, XDP_UMEM_PGOFF_COMPLETION_RING};
  ring.mapping = map(offsets.desc + places * sizeof(Item), MAP_SHARED | MAP_POPULATE, socket.get(), page);
  if (!ring.mapping) return false;
  ring.producer = reinterpret_cast<uint32_t*>(ring.mapping.get() + offsets.producer);
  ring.consumer = reinterpret_cast<uint32_t*>(ring.mapping.get() + offsets.consumer);
  ring.items = {reinterpret_cast<Item*>(ring.mapping.get() + offsets.desc), places};
  return true;
}

bool bind(const Descriptor& socket, const sockaddr_xdp& name) {
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
}

}  // namespace

void Unmap::operator()(uint8_t* first) const { munmap(first, bytes); }

Socket::~Socket() {
  if (!descriptor) return;
  try {
    std::thread([last = std::pair(std::move(descriptor), std::move(ring.mapping))] {}).detach();
  } catch (const std::system_error&) {
    return;  // it has been closed here
  }
}

Result<std::shared_ptr<Queue>> Queue::open(const Setup& setup) {
  std::shared_ptr<Queue> queue(new Queue(setup));
  if (const Result<> made = queue->make_pool(); !made) return fail(made.error());
  const Instant until = system_now() + setup.patience;
  while (!bind(queue->owner_.descriptor, {AF_XDP, XDP_COPY, setup.interface, setup.index})) {
    if (errno != EBUSY) return fail("cannot bind to its queue {}: {}", setup.index, last_error());
    if (system_now() >= until) return fail("another program has AF_XDP on its queue {}", setup.index);
    std::this_thread::sleep_for(2ms);
  }
  return queue;
}

Result<> Queue::make_pool() {
  owner_.descriptor = open_socket();
  if (!owner_.descriptor) return fail("the kernel gives no AF_XDP socket: {}", last_error());
  const size_t bytes = (setup_.frames_in + setup_.frames_out) * kFrameBytes;
  pool_ = map(bytes, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (!pool_) return fail("no memory: {}", last_error());
  madvise(pool_.get(), bytes, MADV_HUGEPAGE);
  // This is xdp_umem_reg, whose padding later kernels read as a field.
  struct {
    uint64_t first, bytes;
    uint32_t frame_bytes, headroom, flags, metadata_bytes;
  } const region{reinterpret_cast<uintptr_t>(pool_.get()), bytes, kFrameBytes};
  if (!set_option(owner_.descriptor, SOL_XDP, XDP_UMEM_REG, region))
    return fail("cannot lock {} MB of memory for each queue, which takes CAP_IPC_LOCK or a higher limit: {}",
                (bytes >> 20) + 1, last_error());
  if (!make_ring(owner_.descriptor, XDP_UMEM_FILL_RING, std::bit_ceil(setup_.frames_in), fill_) ||
      !make_ring(owner_.descriptor, XDP_UMEM_COMPLETION_RING, std::bit_ceil(setup_.frames_out + 1),
                 completions_) ||
      !make_ring(owner_.descriptor, XDP_RX_RING, std::bit_ceil(setup_.frames_in), owner_.ring))
    return fail("the kernel refuses AF_XDP's rings: {}", last_error());
  for (uint32_t frame = 0; frame < setup_.frames_in; ++frame) fill_[frame] = frame * kFrameBytes;
  fill_.produce_until(setup_.frames_in);
  while (spare_.size() < setup_.frames_out)
    spare_.push_back((setup_.frames_in + spare_.size()) * kFrameBytes);
  return {};
}

Result<Socket> Queue::open_to_send(uint32_t places) const {
  Socket socket{open_socket()};
  if (!socket.descriptor || !make_ring(socket.descriptor, XDP_TX_RING, places, socket.ring) ||
      !bind(socket.descriptor, {AF_XDP, XDP_SHARED_UMEM, setup_.interface, setup_.index,
                                static_cast<uint32_t>(owner_.descriptor.get())}))
    return fail("cannot open an AF_XDP socket on its queue {}: {}", setup_.index, last_error());
  set_option(socket.descriptor, SOL_SOCKET, SO_SNDBUFFORCE, kSendBufferBytes);
  return socket;
}

void Queue::give_back_arrivals(std::span<const uint64_t> frames) {
  const std::scoped_lock lock(filling_);
  uint32_t end = fill_.produced();
  for (const uint64_t frame : frames) fill_[end++] = frame;
  fill_.produce_until(end);
}

// The last to come back are the likeliest to be in the processor's cache.
void Queue::borrow(size_t count, std::vector<uint64_t>& frames) {
  const std::scoped_lock lock(completing_);
  const uint32_t end = completions_.produced();
  std::ignore = writes_.load(std::memory_order_acquire);
  for (uint32_t place = completions_.consumed(); place != end; ++place)
    spare_.push_back(completions_[place] / kFrameBytes * kFrameBytes);
  completions_.consume_until(end);
  const auto first = spare_.end() - static_cast<ptrdiff_t>(std::min(count, spare_.size()));
  frames.insert(frames.end(), first, spare_.end());
  spare_.erase(first, spare_.end());
}

}  // namespace sidelink::node::xdp
