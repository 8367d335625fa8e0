# Delivered bytes go unbilled when every count of them is lost

**Replaced in part** by [second-counts.md](../second-counts.md).

**Found by** the fault search, once the checker no longer left delivered bytes aside ([J47](J47-delivered-bytes-left-aside.md)). It is checker-2, and has no fix.

**How it shows.** A stream's cars go back to older disks, and their relay loses its own while no other relay can be reached. The bill lacks those seconds.

**Why no count can survive.** A datagram is seen by its car and its relay, and a count of it can then reach only the stream's other cars and other relays. In the test
the other relays are down from before the bytes are sent until after the loss, and all three machines that are up lose both their memory and what their disks had taken
since. Every machine is then in a state that it would also be in if the stream had ended at the older copies, so no rule can bill the two differently. Nothing was
acknowledged, since there was no majority.

Copying counts between a stream's cars by radio would cover the case in which one of them keeps its disk, as in seeds 93000799 and 93000977. That needs a new message, and
a rule for what one car may say of another's bill. We did not build it.

A sender could also copy its reports to a second relay while the first acknowledges none. [Seed 88301402](K5-reports-left-out-bytes.md#what-is-left) would need that.

**Test.** `KnownBug.DeliveredBytesGoUnbilledIfTheCarsAndTheirLoneRelayAllLoseTheirCounts`.
