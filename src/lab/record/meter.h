// Reads the clear headers of datagrams. It is the only part of the checker that knows the wire format.
#pragma once

#include "lab/record/frame_fold.h"
#include "lab/record/metered.h"

namespace sidelink::lab::record {

struct DirectReading {
  std::optional<VideoPacket> video;
  std::optional<DirectKind> kind;    // none for what the checker has no use for
  std::optional<Standing> standing;  // of an offer
  StreamId stream{};
  std::vector<PacketRange> packets;
  std::optional<CarId> to;  // of a notice
};

DirectReading read_direct(ByteView datagram);

// Fills in all that the datagram itself says. The record's direction must be set.
void read_cellular(ByteView datagram, MeteredDatagram& record);

}  // namespace sidelink::lab::record
