#include "lab/sim/partition.h"

#include "base/result.h"

namespace sidelink::lab::sim {
namespace {

// fd00::/8 is private. Then come the role, the owner's number, and which of its addresses this is.
// They are IPv4, so that a scenario's `overhead_bytes` alone says what headers cost.
Address make_address(uint32_t owner, uint16_t port) {
  Address address = loopback_address(port);
  for (size_t i = 0; i < 4; ++i) address.ip[12 + i] = static_cast<uint8_t>(owner >> (24 - 8 * i));
  return address;
}

}  // namespace

void Partition::run_until(RunTime end) {
  if (has_mail_.load(std::memory_order_relaxed)) {
    const std::lock_guard lock(inbox_mutex_);
    has_mail_.store(false, std::memory_order_relaxed);
    std::swap(inbox_, taken_);
  }
  for (Posted& posted : taken_) letters_.add(posted.due, posted.rank, std::move(posted.letter));
  taken_.clear();
  window_end_ = end;
  run(letters_, end);
}

void Partition::post(Partition& to, RunTime due, Letter letter) {
  if (&to == this) return letters_.add(due, rank_++, std::move(letter));
  SIDELINK_ASSERT(due >= window_end_);
  const std::lock_guard lock(to.inbox_mutex_);
  to.inbox_.push_back({due, rank_++, std::move(letter)});
  to.has_mail_.store(true, std::memory_order_relaxed);
}

Address address_of(SiteId site) { return make_address(UINT32_MAX - raw(site), 7400); }
Address address_of(CarId car, uint32_t address) {
  return make_address(raw(car), static_cast<uint16_t>(address));
}
CarId car_in(const Address& address) { return ByteReader(ByteView(address.ip).subspan(12)).get<CarId>(); }
uint32_t address_number_in(const Address& address) { return address.port; }

}  // namespace sidelink::lab::sim
