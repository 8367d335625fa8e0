# What a full queue dropped without a word was billed

**Found by** a model that tested from outside. It is workers-4 and specs-3.

**How it showed.** Workers on several cores were billed up to 0.5% too much behind a `pfifo`. A car whose modem was a bridge's port was billed up to 70% too much for its uplinks.

**Cause.** A list named the kinds of queue that fail the send when they drop, and their drops were ignored. A bridge does not pass that failure on, and this kernel tells only one core at a time.

**Fix.** A missing stamp is weighed against the kernel's counts of drops on every link below the socket, whatever the queue. See [one view of each queue](../one-view-of-each-queue.md).

**Test.** `Outflows.LeaveOutWhatAPortsQueueRefusesThoughItsBridgeSaysNothing` and `Outflows.OfManyThreadsLeaveOutWhatAFullQueueDrops`.

**Cost.** While a driver omits stamps, workers send by turns, and a queue below the socket's link is left one datagram at a time.
