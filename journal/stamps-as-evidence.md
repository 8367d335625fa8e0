# A missing stamp counts only beside a drop

This completes [counting on evidence](counting-on-evidence.md) and [the pacing of queues](queues-that-drop-late.md).

## The problem

Three wrong bills were left. Each test compares what a socket says has left with what crossed its cable, and each failed before the change.

| case | before | now |
| --- | --- | --- |
| Another program pushes a datagram out of a head-drop queue. | 3 billed for 2 | 2 |
| A queue is replaced while it holds datagrams. | 11 for 3 | 3 |
| The carrier has gone, and the kernel has yet to act on it. | 2 for 1 | 1 |
| A queue refuses a later fragment. | nothing for the fragments that left | those, to the byte |

## The rules

- **Drops.** A link with a queue is asked for transmit stamps again. 0.5.0 read every missing stamp as a drop. Now it is one only if the queue has dropped something or been
  changed since the send, the socket's buffer has not overflowed, and the driver has omitted no stamp for a minute. A stamp is known by the packet's first bytes. The kernel's numbers
  slip when a send fails, which took much of `Departures` to undo. A link with no queue of its own is judged by those of its parent or its ports.
- **The carrier.** `IFF_RUNNING` follows the driver by up to a second, and netlink's `IFLA_CARRIER` is the driver's own bit.
- **Fragments.** A datagram that will be cut up is sent alone, between two readings of the machine's `FragCreates`. The kernel raises that for each fragment that a queue takes.

## What else we weighed, without building it

| option | why not |
| --- | --- |
| Refuse every queue that drops late | `fq_codel` is systemd's default. |
| Stamps in place of the pacing, which would save about 150 lines | A driver that omits stamps would again be billed for all that CoDel drops. |
| Count with a packet socket, as tcpdump does | It is exact with any driver, but needs `CAP_NET_RAW`, and sees every program's traffic. |
| Never let the kernel cut a datagram up | A modem with an MTU under 1,260 would get no repairs. |
| Cut datagrams up ourselves | That takes a raw socket. |
| Read the carrier from sysfs | It shows the namespace of whoever mounted it. |

## What it costs, and what stays

The code that counts grew from 1,019 lines to about 1,190. Each review of a link other than the loopback asks netlink one question, under the kernel's lock for all links.

With a driver that omits stamps, take two runs in which a shared queue holds our datagram and another of its size. It drops ours in one run, and the other in the second, where the carrier then loses ours.
Every count that a process without `CAP_NET_RAW` can read is the same, and the true bills differ. So that is a [requirement](../docs/requirements.md#what-software-cannot-see).

No real modem, VLAN, bond or `fq_codel` was tried with the stamps.
