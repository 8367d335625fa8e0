// Which datagrams promise 4 lets the settled ledger lack, judged from the schedule of faults alone.
#pragma once

#include "lab/check/faults.h"

namespace sidelink::lab::check {

// Whether the run of that car then had an unbroken second's reach to a relay whose counts survive.
bool car_could_report(const Convoy& convoy, const SiteFaults& faults, CarId car, Instant from);

// Whether what the car counts at that moment is still on its disk when the run ends.
bool car_keeps_count(const Convoy& convoy, CarId car, Instant counted);

// Whether its sender, or the party that it reached, was killed within a second more of running.
bool in_last_second(const Convoy& convoy, const SiteFaults& faults, const record::MeteredDatagram& datagram);

// Whether neither end's count of it survived. Its car never had it, or lost it with its process or its disk
// before it had a second's reach to a relay. Its relay never had it, or never had a second in which it
// could write it to a disk that survived.
bool never_reached_a_disk(const Convoy& convoy, const SiteFaults& faults,
                          const record::MeteredDatagram& datagram);

}  // namespace sidelink::lab::check
