# A queue that drops late is left too little to drop

This completes [counting on evidence](counting-on-evidence.md).

## The problem

`fq_codel`, which is systemd's default, drops datagrams that it has accepted, and so does a head-drop queue. The kernel tells nobody. Without transmit stamps they
were billed: behind a head-drop queue that was slow for 3 s, real processes gave a sure bill of 65,263 bytes for 59,176.

## The rule

Netlink says what kinds of queue a link has. If one is not known to refuse at the send, a socket leaves in it only what it sends in 2 ms, or one datagram. The rest
waits in the socket's own queue, for 250 ms at most, and expires there uncounted. CoDel drops only from a flow that stands for 5 ms. What the driver has taken is not
in the queue's length, so its ring stays full. That bill is now exact, whatever the driver stamps.

Our kernel has no `fq_codel`, so the `LoseNothingToCodel` tests skip on it. They were run on Debian's Linux 6.1 under QEMU, at 300 kbps, in both families. They
pass alone and beside an upload, and the one that is alone fails without the rule. `cake` and real drivers were not tried.

## What else we weighed, without building it

| option | why not |
| --- | --- |
| The queue's counter of drops | It does not say whose they were. Another program's drops would shorten our bill. |
| No more can have left than the queue has sent | It is sound, but says nothing on a shared link, nor which payer's datagram went. |
| Stamps together with that counter | A driver that stamps some datagrams would be billed short beside another program's drops, and one that stamps none gains nothing. |
| One datagram in the kernel at a time, by `SIOCOUTQ` alone | That includes the driver's ring, so a relay would send one datagram for each look. |
| Calling the bill unsure when the counter rises | Any upload behind `fq_codel` would do that daily. |

## What it costs

These are the times until a burst of 1,200-byte datagrams had left a token bucket on a veth pair. Each is one run on a busy machine. A queue that refuses is not paced.

| link | 14 datagrams, `pfifo` | 14, paced | 900, `pfifo` | 900, paced |
| --- | --- | --- | --- | --- |
| 20 Mbps | 5.6 and 6.4 ms | 5.9 and 6.0 | 448 | 510 left in 253, and the rest expired |
| 100 Mbps | 1.4 | 2.4 and 7.3 | 91 | 101 |
| 10 Gbps | 0.2 and 0.3 | 0.4 and 0.5 | 6.2 | 16.3 |

After a quiet spell each datagram of a burst costs a reading of the queues. A card with many queues makes that dearer, and no busy relay has been measured behind one.
The code that counts grew by about 100 lines, though `Neighbours` was folded into `Outflow`.

## What stays wrong

[Stamps as evidence](stamps-as-evidence.md) replaces this section.

Another program can still push our one datagram out of a shared head-drop queue, and replacing a queue discards what it holds. With a driver that stamps nothing, and no
privilege to capture, a run in which ours is dropped looks like one in which another of the same size is. With stamps it could be told, so this is no proved limit.
`KnownBugOfOutflows.WhatAnotherProgramPushesOutOfAQueueIsCounted` is the expected failure. By reading, the rule also lapses while a socket waits for any neighbour's
address, since `SIOCOUTQ` then says nothing of the queue, and CoDel may still drop a lone datagram on a link that others keep full.
