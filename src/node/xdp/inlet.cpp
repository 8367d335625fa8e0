#include "node/xdp/inlet.h"

#include <absl/container/inlined_vector.h>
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

void Inlet::add(std::shared_ptr<Queue> queue, Socket socket) {
  std::vector<Sighting> sightings(socket.ring.items.size());
  sources_.push_back({std::move(queue), std::move(socket), std::move(sightings)});
  looked_at_ = system_now();
}

// The clock is read last, so that no frame is dated before it came.
void Inlet::look() {
  absl::InlinedVector<uint32_t, 64> ends;
  for (const Source& source : sources_) ends.push_back(source.socket.ring.produced());
  const Instant now = system_now();
  const Duration gap = now - std::exchange(looked_at_, now);
  const Sighting sighting{now, gap > 2 * kLookEvery ? gap : 0us};
  for (size_t index = 0; index < sources_.size(); ++index) {
    for (Source& source = sources_[index]; source.seen_until != ends[index]; ++source.seen_until)
      source.sightings[source.seen_until & (source.sightings.size() - 1)] = sighting;
  }
  if (now < drops_read_at_ + kDropsReadEvery || sources_.empty()) return;
  drops_read_at_ = now;
  counters_.kernel_drops = 0;
  for (const Source& source : sources_) counters_.kernel_drops += drops_of(source.socket);
}

bool Inlet::receive(std::vector<Arrival>& arrivals, ReplyAddresses* replies) {
  for (Source& source : sources_) {
    if (!source.held.empty()) source.queue->give_back_arrivals(source.held);
    source.held.clear();
  }
  look();
  ++turn_;
  size_t room = kBatchMax;
  bool drained = true;
  for (size_t step = 0; step < sources_.size(); ++step) {
    Source& source = sources_[(turn_ + step) % sources_.size()];
    const size_t count = std::min<size_t>(source.seen_until - source.read_until, room);
    if (count > 0) read(source, count, arrivals, replies);
    room -= count;
    drained = drained && source.read_until == source.seen_until;
  }
  return drained;
}

// Another core wrote the frames, so all are asked for before any is read.
void Inlet::read(Source& source, size_t count, std::vector<Arrival>& arrivals, ReplyAddresses* replies) {
  const Ring<xdp_desc>& ring = source.socket.ring;
  const uint32_t end = source.read_until + count;
  for (uint32_t place = source.read_until; place != end; ++place)
    prefetch(source.queue->at(ring[place].addr), 2 * kHeadersBytesMax);
  for (; source.read_until != end; ++source.read_until) {
    const xdp_desc& frame = ring[source.read_until];
    source.held.push_back(frame.addr);
    const std::optional<Datagram> datagram = read_frame({source.queue->at(frame.addr), frame.len});
    if (!datagram) continue;
    const auto [at, doubt] = source.sightings[source.read_until & (source.sightings.size() - 1)];
    arrivals.push_back({.from = datagram->from, .at = at, .bytes = datagram->bytes, .doubt = doubt});
    if (replies != nullptr) replies->note(datagram->from, {datagram->to.ip});
    ++counters_.datagrams_in;
    counters_.bytes_in += datagram->bytes.size();
  }
  ring.consume_until(end);
}

}  // namespace sidelink::node::xdp
