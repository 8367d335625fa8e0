// How the streams that have places split the channel's time. These are functions of what is known, and every
// car works them out alone.
#pragma once

#include "car/channel/neighbours.h"

namespace sidelink::car {

struct Sharer {
  StreamId stream{};
  wire::Need need;
  wire::Wish wish = wire::Wish::kOrdinary;
};

// The most that any stream may take of `room`, if those that need less leave the rest to the others. `beyond`
// counts the streams that only our neighbours hear.
double fair_load(const wire::Need& own, std::span<const Neighbour> neighbours, int beyond, double room,
                 Instant now);

// Whether our stream must skip every second picture. As few do as make the rest fit at their smallest. They
// go by their names, which is the one order on which all cars agree, but the lesser wishes go first.
bool must_halve(const Sharer& own, const Neighbours& neighbours, double room, Instant now);

}  // namespace sidelink::car
