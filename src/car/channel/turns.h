// When to use the channel, given the turns that other streams have taken. These are functions of what is
// known.
//
// Cameras are regular, so each stream is expected to take its last turn again one period later. Frames go in
// the order in which they become ready, which keeps waits short and leaves no unusable gaps. No car leads:
// each yields to the turns that are ahead of its own, and counts on the others to yield to it.
#pragma once

#include "car/channel/neighbours.h"

namespace sidelink::car {

struct WaitingFrame {
  StreamId stream{};
  Instant ready;
  Instant latest;  // if it begins later, it cannot be shown
  Duration length{};
  Duration period{};
  Turn last;  // of the stream's frame before it
};

// The first moment from now on at which the frame meets no turn that is ahead of it. If there is none by its
// latest, the moment at which it meets the least.
Instant choose_start(const WaitingFrame& frame, std::span<const Neighbour> neighbours, Instant now);

// When that stream's next frame would have arrived whole, if it waited for the turns that were ahead of it.
Instant end_if_held_up(StreamId stream, std::span<const Neighbour> neighbours, Instant now);

// By how much the next frame should be ready later than its period has it, to move clear of the turns on both
// sides of its own. Negative: sooner.
Duration shift_to_clear(std::span<const Neighbour> neighbours, StreamId stream, const Turn& own,
                        Duration period, Instant now);

struct Gap {
  Instant from;
  Instant until;
};

// The first time from now on in which a short datagram meets no turn. It begins at `latest` at the latest.
Gap find_gap(std::span<const Neighbour> neighbours, const Turn& own, Duration own_period, Instant now,
             Instant latest);

}  // namespace sidelink::car
