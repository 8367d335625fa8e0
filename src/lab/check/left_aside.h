// Which datagrams promise 4 lets the settled ledger lack, judged from the schedule of faults alone.
#pragma once

#include "lab/check/faults.h"

namespace sidelink::lab::check {

// Whether its car or its relay was killed within a second of running after it was sent.
bool in_last_second(const Convoy& convoy, const SiteFaults& faults, const record::CellularDatagram& datagram);

// Whether it is a downlink that no running car received, and its relay, until it was next killed, never had
// an unbroken second in which it could write to a disk that survived.
bool never_reached_a_disk(const Convoy& convoy, const SiteFaults& faults,
                          const record::CellularDatagram& datagram);

}  // namespace sidelink::lab::check
