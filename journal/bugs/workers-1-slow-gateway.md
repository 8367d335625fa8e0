# Workers billed what the kernel dropped while it waited for the gateway

**Found by** a model that tested from outside. It is workers-1.

**How it showed.** One missed ARP request made downlinks up to 10.8% too high.

**Cause.** Each worker let 48 datagrams wait in one queue that holds about 90.

**Fix.** The 48 are the whole process's. A datagram that waited, and then lacks its stamp, is taken as dropped, since other programs share that queue too. See [one view of each queue](../one-view-of-each-queue.md).

**Test.** `Outflows.OfManySocketsShareWhatTheKernelKeepsForAGateway` and `Outflows.LeaveOutWhatAnotherProgramPushesOutOfTheWaitForAGateway`.

**Cost.** Datagrams for an unresolved neighbour go one to a system call.
