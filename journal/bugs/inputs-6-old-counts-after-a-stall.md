# Old sensor counts passed for new after a stall

**Found by** a model that tested from outside. It is inputs-6.

**How it showed.** After a stall of 1.2 s, a driver's seven old buffers, with counts of 8 bits, were shown as live.

**Cause.** Any sensor was allowed 240 counts a second, so a step of 7 back was taken for one of 249 forward.

**Fix.** [The count's rule](../sensor-counts.md) was replaced. A count that is nearer behind than ahead is never new.

**Test.** `SensorCounterFaults.NoOldBufferIsNewAfterAnyStallAndTheTrueCountsReturn`, which failed before the fix. The finder's case and its control hold.

**Cost.** After a stall of over 4 s, a count of 8 bits can cost up to 128 healthy pictures.
