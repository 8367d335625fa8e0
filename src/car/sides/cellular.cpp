#include "car/sides/cellular.h"

#include "car/sides/parts.h"

namespace sidelink::car {

void Parts::review_headers() { context.own_header_bytes = link.header_bytes_max(); }

// The path that is doing worst, of all the car's streams.
PathStatus Parts::worst_path() const {
  PathStatus worst = outbound.sender ? outbound.sender->path().status(ticked_at) : PathStatus{};
  for (const Watch& watch : inbound.watches) {
    const PathStatus status = watch.receiver() ? watch.receiver()->path().status(ticked_at) : PathStatus{};
    if (status.state > worst.state) worst = status;
  }
  return worst;
}

void CellularSide::set_site(SiteId site, Instant /*now*/) {
  parts_.usage.set_home(site);
  parts_.link.set_home(site);
  parts_.review_headers();
}

void CellularSide::set_cell(wire::CellId cell) { parts_.link.set_cell(cell); }

void CellularSide::set_bearers(const Bearers& bearers) {
  parts_.context.bearers = bearers;
  parts_.review_headers();
}

void CellularSide::set_modem_up(bool up, Instant /*now*/) { parts_.link.set_modem_up(up); }

void CellularSide::on_cellular(ByteView datagram, Instant arrived, Instant now) {
  parts_.usage.advance(now);
  const std::optional<RelayLink::Delivery> delivery = parts_.link.on_datagram(datagram, arrived);
  if (!delivery) return;
  if (parts_.outbound.sender) parts_.outbound.sender->on_cellular(*delivery, now);
  for (Watch& watch : parts_.inbound.watches) {
    Receiver* receiver = watch.receiver();
    if (receiver != nullptr) receiver->on_cellular(*delivery, now);
  }
}

PathState CellularSide::path_state() const { return parts_.worst_path().state; }

std::optional<SiteId> CellularSide::relay() const { return parts_.worst_path().relay; }

bool CellularSide::closed() const { return parts_.link.closed(); }

std::optional<RoundTripSample> CellularSide::last_round_trip() const {
  return parts_.link.sessions().round_trip().last();
}

}  // namespace sidelink::car
