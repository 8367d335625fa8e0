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
