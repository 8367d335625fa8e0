# A blind receiver that had spent its credit had no path

**Found by** reading [the journal](../repair-path.md), and shown on real processes by a model that tested from outside. It is J37.

**How it showed.** After 3 s with neither link, there was no path until the radio returned.

**Cause.** The search spent all credit, and only a probe could fetch more.

**Fix.** Once a second the sender lends a blind, missed receiver two more tries through its seat. The receiver keeps the last third of its credit for the relay
that it last used, in case that has restarted.

**What lost, and wrong guesses.** A plain notice, which was the proposed cure, lent nothing, because the sender believed that the credit was still held. If
every relay is out for seconds and only another one returns, the receiver still has no path. Trying nine relays for 12 s would take about 5 kB of credit each.

**Cost.** About 0.4 kB a second for each such receiver. Its search of the other relays ends about 0.6 s sooner.

**Test.** `Recovery.ABlindReceiverThatHasSpentItsCreditInAnOutageGetsAPathAgain`.

**On the real programs.** A receiver of 4 Mbps was blind while all of nine relays were out for 3.6 to 5.9 s. Its path was back within 1.5 s in four runs in which all restarted, and within 1.3 s in four in which
only its last relay returned.

**A second fix.** A stream that can afford it now lends each receiver 960 bytes for every relay in reach, so the search lasts as long as the lease. It is lent like credit for requests, so no message changed. A receiver keeps what it
held at its last direct notice, less 1,800 bytes. Our first guess of 82 bytes a try ran out after 7 s, since some tries carry reports. `Recovery.ABlindReceiverFindsAnotherRelayAfterAllHaveBeenOutForLong` now passes with outages of up to 8.6 s.

It holds up to 20 kB more of a window's 350 at 4 Mbps. A slow stream has no such money, and one on a shared channel lends none, since it may be narrowed and cannot call credit back. The expected failure is now at 0.5 Mbps.
