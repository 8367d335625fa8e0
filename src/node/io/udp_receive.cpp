// How a UdpSocket receives: in batches, each datagram with the time at which the kernel had it.
#include <netinet/udp.h>
#include <sys/mman.h>

#include "base/system_call.h"
#include "node/io/socket_address.h"
#include "node/io/timestamp_reader.h"
#include "node/io/udp_calls.h"
#include "node/io/udp_socket.h"

namespace sidelink::node {
namespace {

using udp::Control;
using udp::kTriesMax;
using udp::read_item;

constexpr size_t kReceiveBatch = 32;
// What GRO may hand over at once; untouched pages cost nothing. The rest keeps the slots' beginnings from all
// falling on the same lines of the processor's cache.
constexpr size_t kSlotBytes = (1 << 16) + 1280;

// One for each thread, so that a thousand sockets on a loop cost no more memory than one.
struct ReceiveSpace {
  using Slots = std::array<std::array<uint8_t, kSlotBytes>, kReceiveBatch>;

  ReceiveSpace() {
    void* pages = mmap(nullptr, sizeof(Slots), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    require_call(pages != MAP_FAILED, "cannot get memory for datagrams");
    madvise(pages, sizeof(Slots), MADV_NOHUGEPAGE);
    slots = static_cast<Slots*>(pages);
    for (size_t i = 0; i < kReceiveBatch; ++i) reset(i);
  }
  ReceiveSpace(const ReceiveSpace&) = delete;
  ReceiveSpace& operator=(const ReceiveSpace&) = delete;
  ~ReceiveSpace() { munmap(slots, sizeof(Slots)); }

  void reset(size_t i) {
    vectors[i] = {(*slots)[i].data(), kSlotBytes};
    messages[i].msg_hdr = {&names[i], sizeof names[i], &vectors[i], 1, &controls[i], sizeof controls[i], 0};
  }

  Slots* slots;
  std::array<mmsghdr, kReceiveBatch> messages;
  std::array<iovec, kReceiveBatch> vectors;
  std::array<SocketAddress, kReceiveBatch> names;
  std::array<Control, kReceiveBatch> controls;
  std::vector<Arrival> arrivals;
};

struct Ancillary {
  std::optional<timespec> stamp;
  int segment_bytes = 0;
  int fragment_bytes = 0;
  uint32_t drops = 0;
  std::optional<Address> to;
};

Ancillary read_ancillary(msghdr& header) {
  Ancillary out;
  for (cmsghdr* item = CMSG_FIRSTHDR(&header); item != nullptr; item = CMSG_NXTHDR(&header, item)) {
    if (item->cmsg_level == SOL_SOCKET && item->cmsg_type == SCM_TIMESTAMPNS)
      out.stamp = read_item<timespec>(item);
    else if (item->cmsg_level == SOL_SOCKET && item->cmsg_type == SO_RXQ_OVFL)
      out.drops = read_item<uint32_t>(item);
    else if (item->cmsg_level == SOL_UDP && item->cmsg_type == UDP_GRO)
      out.segment_bytes = read_item<int>(item);
    else if (item->cmsg_level == IPPROTO_IP && item->cmsg_type == IP_RECVFRAGSIZE)
      out.fragment_bytes = read_item<int>(item);
    else if (item->cmsg_level == IPPROTO_IP && item->cmsg_type == IP_PKTINFO)
      out.to = from_socket_address({.v4 = {AF_INET, 0, read_item<in_pktinfo>(item).ipi_spec_dst}});
    else if (item->cmsg_level == IPPROTO_IPV6 && item->cmsg_type == IPV6_PKTINFO)
      out.to = from_socket_address({.v6 = {AF_INET6, 0, 0, read_item<in6_pktinfo>(item).ipi6_addr}});
  }
  return out;
}

}  // namespace

Batch UdpSocket::receive() {
  thread_local ReceiveSpace space;
  space.arrivals.clear();
  int count = -1;
  for (int tries = 0, error = 0; count < 0 && error != EAGAIN && tries < kTriesMax; ++tries) {
    count = recvmmsg(socket_.get(), space.messages.data(), kReceiveBatch, MSG_DONTWAIT, nullptr);
    error = errno;
    if (count < 0 && outflow_ && !(polled_ && error == EAGAIN)) outflow_->read_errors(socket_);
  }
  if (count <= 0) return {};

  const TimestampReader stamps(wall_offset_, slewed_);
  stamps_suspect_ = stamps_suspect_ || !stamps.steady();
  for (int i = 0; i < count; ++i) {
    const Ancillary extra = read_ancillary(space.messages[i].msg_hdr);
    const Instant at = extra.stamp && !stamps_suspect_ ? stamps.instant_of(*extra.stamp) : stamps.now();
    const Address from = from_socket_address(space.names[i]);
    ByteView rest = ByteView((*space.slots)[i]).first(space.messages[i].msg_len);
    if (reply_addresses_ && extra.to) reply_addresses_->note(from, *extra.to);
    counters_.kernel_drops = std::max<uint64_t>(counters_.kernel_drops, extra.drops);
    counters_.bytes_in += rest.size();
    const size_t step = extra.segment_bytes > 0 ? extra.segment_bytes : rest.size();
    while (!rest.empty()) {
      space.arrivals.push_back(
          {from, at, rest.first(std::min(step, rest.size())), static_cast<size_t>(extra.fragment_bytes)});
      rest = rest.subspan(space.arrivals.back().bytes.size());
    }
    space.reset(i);
  }
  counters_.datagrams_in += space.arrivals.size();
  const bool drained = count < static_cast<int>(kReceiveBatch);
  if (drained) {
    stamps_suspect_ = false;
    slewed_ = stamps.slewed();
  }
  return {space.arrivals, drained};
}

}  // namespace sidelink::node
