#include "relay/waiting_room.h"

#include "base/random.h"
#include "relay/context.h"

namespace sidelink::relay {

WaitingRoom::Shelf& WaitingRoom::shelf_for(CarId car) {
  return shelves_[mix(mix(key_) + raw(car)) % shelves_.size()];
}

void WaitingRoom::keep(const wire::CellularDatagram& parsed, ByteView datagram, const Address& from,
                       Instant arrived) {
  if (datagram.size() > kTryBytesMax) return;
  Shelf& shelf = shelf_for(parsed.car);
  // A copy must not take the place of its original, or it could have the answer sent elsewhere.
  if (std::ranges::any_of(shelf, [&](const Try& each) { return std::ranges::equal(each.bytes(), datagram); }))
    return;
  Try* place = std::ranges::find_if(shelf, [&](const Try& each) {
    return each.stream == parsed.stream && each.car == parsed.car && each.from == from;
  });
  // A flood pushes out its own: the oldest goes, of the host that would have the most here.
  const auto claim = [&](const Try& kept) {
    const auto same_host = [&](const Try& each) { return each.from.ip == kept.from.ip; };
    const ptrdiff_t held = std::ranges::count_if(shelf, same_host) + (kept.from.ip == from.ip ? 1 : 0);
    return std::tuple(kept.arrived > arrived - kProbeLife, -held, kept.arrived);
  };
  if (place == shelf.end()) place = std::ranges::min_element(shelf, {}, claim);
  *place = {parsed.stream, parsed.car, from, arrived, static_cast<uint8_t>(datagram.size())};
  std::ranges::copy(datagram, place->buffer.begin());
}

// When the shelves double, each one's tries go to two new ones, so all of them fit.
void WaitingRoom::make_room_for(size_t tries) {
  while (tries > shelves_.size() * std::tuple_size_v<Shelf> / 2) {
    for (const Shelf& old : std::exchange(shelves_, std::vector<Shelf>(2 * shelves_.size()))) {
      for (const Try& each : old) {
        if (each.size > 0) *std::ranges::find(shelf_for(each.car), 0, &Try::size) = each;
      }
    }
  }
}

std::vector<WaitingRoom::Try> WaitingRoom::take(StreamId stream, CarId car, Instant now) {
  return take_since(stream, car, now - kProbeLife);
}

std::vector<WaitingRoom::Try> WaitingRoom::take_since(std::optional<StreamId> stream, CarId car,
                                                      Instant since) {
  std::vector<Try> tries;
  for (Try& each : shelf_for(car)) {
    if ((!stream || each.stream == stream) && each.car == car && each.arrived > since)
      tries.push_back(std::exchange(each, {}));
  }
  std::ranges::sort(tries, std::greater{}, &Try::arrived);
  return tries;
}

}  // namespace sidelink::relay
