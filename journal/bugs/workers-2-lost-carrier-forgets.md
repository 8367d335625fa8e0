# A lost carrier made a relay forget downlinks that had left

**Found by** a model that tested from outside. It is workers-2.

**How it showed.** A flap of an overfull link left the bill up to 9.1% short.

**Cause.** Stamped datagrams waited for up to 2 s behind an unstamped one, and were judged by the carrier of that later moment.

**Fix.** A stamped datagram is settled as soon as its stamp is read. See [one view of each queue](../one-view-of-each-queue.md).

**Test.** `Outflows.CountWhatOvertookAnotherBeforeTheCarrierWent`.

**Cost.** None was measured. What leaves between the last look and the loss of the carrier is still left out, which is 20 ms at most unless the process stalls.
