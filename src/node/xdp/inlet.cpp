#include "node/xdp/inlet.h"

#include <sys/socket.h>

#include "base/prefetch.h"
#include "node/io/clock.h"
#include "node/xdp/frames.h"

namespace sidelink::node::xdp {
namespace {

constexpr Duration kDropsReadEvery = 200ms;

uint64_t drops_of(const Socket& socket) {
  xdp_statistics counts{};
  socklen_t size = sizeof counts;
  getsockopt(socket.descriptor.get(), SOL_XDP, XDP_STATISTICS, &counts, &size);
  return counts.rx_dropped + counts.rx_ring_full;
}

}  // namespace

void Inlet::add(std::shared_ptr<Sorter> sorter, Tray& tray, bool counts_for_queue) {
  sources_.push_back({std::move(sorter), &tray, counts_for_queue});
}

bool Inlet::has_sorted() const {
  return std::ranges::any_of(sources_,
                             [](const Source& each) { return each.tray->filled != each.tray->taken; });
}

void Inlet::count_drops(Instant now) {
  if (now < drops_read_at_ + kDropsReadEvery || sources_.empty()) return;
  drops_read_at_ = now;
  counters_.kernel_drops = 0;
  for (const auto& [sorter, tray, counts_for_queue, held] : sources_)
    counters_.kernel_drops += tray->drops + (counts_for_queue ? drops_of(sorter->queue().arrivals()) : 0);
}

bool Inlet::receive(std::vector<Arrival>& arrivals, ReplyAddresses* replies) {
  const Instant now = system_now();
  for (Source& source : sources_) {
    if (!source.held.empty()) source.sorter->queue().give_back_arrivals(source.held);
    source.held.clear();
    source.sorter->sort(now);
  }
  count_drops(now);
  ++turn_;
  uint32_t room = kBatchMax;
  bool drained = true;
  for (size_t step = 0; step < sources_.size(); ++step) {
    Source& source = sources_[(turn_ + step) % sources_.size()];
    const uint32_t waiting = source.tray->filled - source.tray->taken;
    const uint32_t count = std::min(waiting, room);
    if (count > 0) read(source, count, arrivals, replies);
    room -= count;
    drained = drained && count == waiting;
  }
  return drained;
}

// Another core may have sorted the frames, so all are asked for before any is read.
void Inlet::read(Source& source, uint32_t count, std::vector<Arrival>& arrivals, ReplyAddresses* replies) {
  Tray& tray = *source.tray;
  const Queue& queue = source.sorter->queue();
  const uint32_t first = tray.taken;
  for (uint32_t step = 0; step < count; ++step)
    prefetch(queue.at(tray[first + step].place.addr), 2 * kHeadersBytesMax);
  for (uint32_t step = 0; step < count; ++step) {
    const auto& [frame, seen, doubt] = tray[first + step];
    source.held.push_back(frame.addr);
    const std::optional<Datagram> datagram = read_frame({queue.at(frame.addr), frame.len});
    if (!datagram) continue;
    arrivals.push_back({.from = datagram->from, .at = seen, .bytes = datagram->bytes, .doubt = doubt});
    if (replies != nullptr) replies->note(datagram->from, {datagram->to.ip});
    ++counters_.datagrams_in;
    counters_.bytes_in += datagram->bytes.size();
  }
  tray.taken = first + count;
}

}  // namespace sidelink::node::xdp
