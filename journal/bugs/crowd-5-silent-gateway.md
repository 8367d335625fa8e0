# Datagrams that never left were billed

[Counting on evidence](../counting-on-evidence.md) has replaced this fix in whole or in part.

**Found by** a model that tested from outside (crowd-5).

**How it showed.** A modem that answered no ARP was billed 650 bytes a second.

**Cause.** A datagram was counted when it was queued, and taken back if we guessed that the kernel had dropped it. A queue that emptied with a carrier
was taken as sent.

**Fix.** Nothing is counted until it has left, so nothing is ever taken back, at cars or at relays. `Departures` asks the kernel for a stamp as the
driver takes each billed datagram. Where a driver has never given one, the stamp of the interface's queue must do. A last report waits up to 50 ms for
the uplinks before it. The case is now exact.

**What lost, and wrong guesses.** We did not try `IP_RECVERR`. By reading, it reports only drops at a queue's door, and lets any ICMP error fail the
next send. Whether a failed send uses up a stamp's number seems to depend on the kernel, so numbering starts again after one.

**Cost.** Sending a billed datagram of 1,200 bytes on loopback takes 6.3 µs in place of 4.7, and runs of repairs are no longer segmented by the
kernel. The lab's relays do not ask for stamps, so the benchmarks do not include this. With a driver that gives none, what its queue drops is still
billed.

**Test.** `NeverLeft` in `tests/programs/test_bills.py`, and `UdpSocket.TellsWhichBilledDatagramsLeft`.
