# A datagram counts unless the kernel shows that it dropped it

This replaces [the transmit stamps](bugs/crowd-5-silent-gateway.md) of 0.5.0.

## The problem

`Departures` asked the driver for a stamp on each billed datagram, and inferred what a missing one meant. Models that tested from outside compared
sure bills with tcpdump, and each inference had a case against it. Each figure after the change is from one run on real processes.

| case | 0.5.0 | now | the change that mends it |
| --- | --- | --- | --- |
| A relay's driver stamps nothing, and a neighbour is dead (counts-1). | 25% too high | 574,954 bytes for 574,954 | The count of downlinks is only added to. |
| An unnamed modem has no carrier for 40 s (counts-2). | 84 kB too high | 78 bytes too high | The route's own interface is asked for its carrier. |
| A modem stamps only some uplinks (networks-2). | 5% short | 388,267 bytes for 388,267 | No stamps are asked for. |
| The radio's queue holds ten packets (counts-3). | cellular at 10.5%, and 12 to 16% of frames shown | 0.1%, and 899 of 899 | A full queue refuses the send, and the radio waits for room. |

## The rule

A datagram is settled once, when the kernel lets go of it, and has left unless there is evidence of a drop. There are three kinds.

1. The send fails. With `IP_RECVERR` that includes a full queue.
2. The interface of its route has no carrier when the kernel lets go of it.
3. It waited for its next hop's hardware address, and netlink says that the kernel gave that neighbour up.

`SIOCOUTQ` says how much the kernel still holds. The newest datagrams whose least cost fits in that may still be held, and all older ones have been let
go. So a busy socket needs no empty queue. Modem, relay and radio all use `Outflow`.

## What else we weighed

- **Counting at the send call, with only the first two kinds.** It is far shorter, but by our reading it fails two kept tests: a silent gateway was
  billed 650 bytes a second, and a stuck modem that is reset drops all that it held. We did not build it.
- **Refusing to send to an unresolved gateway.** Only a datagram makes the kernel ask for its address, unless the process has `CAP_NET_ADMIN`.
- **A copy of the kernel's table of neighbours.** Entries that need no ARP are made without news, so a missing entry would again have been read as a fact.
  Only an entry that is being asked for makes a datagram wait.
- **Dropping the car's copy from the relay's count altogether.** [Fragments](bugs/crowd-9-fragments.md) would again be 40 bytes short. The relay now adds only
  what that copy has beyond everything that it has charged, settled or not, and only on a path that the car has called narrow.
- **Marking datagrams as ECN-capable,** so that `fq_codel` marks in place of dropping. We do not answer those marks, and this kernel lacks that queue.

## What it costs

- **A queue that drops what it has already taken is no longer seen.** `fq_codel` does so under lasting overload, and 0.5.0 saw that if the driver stamped.
  [Such a queue is now left too little to drop](queues-that-drop-late.md).
- The kernel may take a second to act on a lost carrier, and the driver takes datagrams meanwhile. We take those to be the 78 bytes.
- An ICMP error fails the socket's next call, so calls are tried again and the errors are discarded.
- The radio sends each datagram by itself, since a queue can drop part of a segmented run without an error.
- A billed datagram of 1,200 bytes on loopback takes 3.3 to 3.8 µs in batches of 16, against 4.1 to 4.4. Alone it takes 5.4 to 6.0, against 5.1 to 5.9.
  Those are three alternating runs on a busy machine.

## Two leads that were right

**The MTU belongs to a path.** A car kept one for each family, and told a new relay of the last one's. That relay then billed fragments until a whole
long datagram had arrived. Uplinks had the same fault. Both are now kept for each relay.

**A kernel before 4.18 ignores `UDP_SEGMENT` on a send** (networks-3), and glues a frame's packets together. It does refuse the socket option, so that is tried first.

## What no software can know

J3 stays. Take two runs in which the driver accepts the same uplink, and it never reaches the relay. In one the modem drops it, and in the other the
carrier bills it and then loses it. Car and relay see the same in both, and the true bills differ. That holds only while the modem's own state is hidden,
so the car's software must report a loss of service.
