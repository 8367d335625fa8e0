# A process has one view of each of the kernel's queues

This changes [stamps as evidence](stamps-as-evidence.md).

## The problem

Each socket judged queues that all of a relay's workers share. It also ignored the drops of any queue that should have failed the send. One such drop then passed for a driver that
omits stamps, and everything was billed for a minute. Each figure after the change is from one run on real processes.

| case | 0.6.0 | now |
| --- | --- | --- |
| The gateway misses an ARP request, with 7 workers (workers-1). | 3.5% too high | 18,590,090 bytes for 18,590,090 |
| An overfull link loses its carrier (workers-2). | 1.7% to 9.1% short | 21,259,653 for 21,259,653 |
| Three workers fill a `pfifo` (workers-4). | 0.1% to 0.5% too high | 45,107,426 for 45,107,426 |
| Two viewers' copies meet a head-drop queue (workers-5). | 0.1% to 0.2% too high | 20,240,858 for 20,240,858 |
| A `pfifo` below a bridge overflows (specs-3). | 57% to 70% too high | 0.0% off |

## The rules

- `Egress` has one `LinkQueue` for each link, and one count for each neighbour that is being asked for. All counted sockets of a network namespace share them.
- A stamp settles its datagram at once.
- A missing stamp is a drop if the kernel has counted one since the send, on that link or any below it, which no refused send and no other missing stamp accounts for.
  Root queues, egress filters and drivers all count. But until a link has stamped something, a queue of its own that only refuses explains nothing ([tinder-1](bugs/tinder-1-upload-hid-a-driver.md)).
- A driver is taken to omit stamps only when the kernel has counted no drop at all. It is believed again after 60 s without such proof, if it has stamped something since.
- The kernel gives no count of a neighbour's drops. So a datagram that waited for one is dropped if it lacks its stamp, on a link that has been seen to stamp.
- While a driver omits stamps, workers send by turns, so that the kernel tells each of a refusal. A queue on a lower link is then left one datagram at a time.

Where the evidence fits both, the datagram is left out. The other end counts it if it arrives, and the ledger never takes a total back.

## What else we weighed, without building it

| option | why not |
| --- | --- |
| Every missing stamp is a drop | That was 0.5.0, which billed a modem that bundles its uplinks 5% short. |
| One thread that sends for all workers | It would undo what the workers are for, and does nothing for a bridge. |
| Dividing the 48 waiting datagrams among the workers | With 64 workers none has one, and other programs share that queue too. |
| Matching a stamp by its destination alone | A NAT changes that, and cars behind one socket share it. |

## What stays

With a driver that omits stamps, a datagram that another program pushes out of a shared queue is still billed. Before such a driver has been found out, a datagram is left out if a
lower link's queue, or one that drops silently, dropped another program's meanwhile. No real modem, bond or `fq_codel` was tried, and a relay's capacity was not measured again.
