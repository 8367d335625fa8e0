#include "node/xdp/sorter.h"

#include <sys/eventfd.h>

#include "base/prefetch.h"
#include "node/io/clock.h"
#include "node/xdp/frames.h"
#include "relay/door.h"
#include "wire/format.h"

namespace sidelink::node::xdp {
namespace {

constexpr uint32_t kFetchedAhead = 16;     // another core wrote the frames
constexpr Duration kLookNotedEvery = 1ms;  // every worker reads that note

}  // namespace

Bell::Bell() : descriptor_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {}

void Bell::arm() { armed_ = was_armed_ = true; }

void Bell::hush() {
  if (!std::exchange(was_armed_, false)) return;
  armed_ = false;
  eventfd_t rings = 0;
  eventfd_read(descriptor_.get(), &rings);
}

void Bell::ring() {
  if (armed_ && armed_.exchange(false)) eventfd_write(descriptor_.get(), 1);
}

Sorter::Sorter(std::shared_ptr<Queue> queue, std::span<const std::shared_ptr<Bell>> bells,
               std::array<uint32_t, 2> places)
    : queue_(std::move(queue)), looked_at_(system_now()) {
  for (const std::shared_ptr<Bell>& bell : bells)
    for (const uint32_t each : places) trays_.emplace_back(each, bell);
}

// The program has passed only what names a stream.
Tray& Sorter::tray_for(const xdp_desc& frame) {
  const ByteView datagram = after_headers({queue_->at(frame.addr), frame.len});
  const std::optional<wire::Kind> kind = wire::kind_of(datagram);
  return tray(relay::stream_key_of_uplink(datagram).value_or(0) % (trays_.size() / 2),
              kind && wire::is_grant(*kind) ? Lane::kGrants : Lane::kRest);
}

void Sorter::sort(Instant before) {
  const Ring<xdp_desc>& ring = queue_->arrivals().ring;
  if (const uint32_t sorted = ring.consumed(); sorted == ring.produced()) {
    if (before > looked_at_.load() + kLookNotedEvery) looked_at_ = before;
    return;
  }
  const std::unique_lock lock(sorting_, std::try_to_lock);
  if (!lock) return;
  const uint32_t end = ring.produced();
  const Instant now = system_now();  // last, so that no frame is dated before it came
  const Duration gap = now - looked_at_.exchange(before);
  for (uint32_t place = ring.consumed(), fetched = place; place != end; ++place) {
    for (; fetched != end && fetched - place < kFetchedAhead; ++fetched)
      prefetch(queue_->at(ring[fetched].addr), 2 * kHeadersBytesMax);
    Tray& tray = tray_for(ring[place]);
    if (const uint32_t filled = tray.filled; filled - tray.taken < tray.frames.size()) {
      tray[filled] = {ring[place], now, gap > 2 * kLookEvery ? gap : 0us};
      tray.filled = filled + 1;
      tray.bell->ring();
    } else {
      ++tray.drops;
      dropped_.push_back(ring[place].addr);
    }
  }
  ring.consume_until(end);
  if (!dropped_.empty()) queue_->give_back_arrivals(dropped_);
  dropped_.clear();
}

}  // namespace sidelink::node::xdp
