# Beside an upload, a modem without stamps was billed short

**Found by** a model that tested from outside. It is tinder-1, which 0.6.0 did not have.

**How it showed.** Another program kept the modem's `pfifo` overflowing, and the cell lost a tenth of the uplinks. Their bill was 8.7% to 14.7% short.

**Cause.** Each missing stamp claimed one of the upload's drops.

**Fix.** Until a link has stamped something, no drop is claimed if its queues have overflowed, are its own, and fail the send of whatever they drop.

**Test.** `Ipv4Outflows.CountWhatADriverWithoutStampsSendsWhileItsQueueRefusesAnUpload`.

**Cost.** Before such a link's first stamp, a datagram is billed if the driver drops it, or if the kernel hides its refusal from a worker.
