# A slow downlink at the sender stopped every repair

**Found by** a model that tested from outside, as road-7.

**How it showed.** With 25 ms more on the sender's downlink, and frames 20 ms old when sent, every repair was refused as late. Each would have been in time.

**Cause.** The sender's way down stood in for the receiver's, in two places. It granted nothing with less time left than its own round trip, and the deadline that
it gave the relay was early by its own way down.

**Fix.** The answers to a receiver's probes go the way that repairs go, and the receiver reports when they came. Their journeys now bound the sender's own limit.
Where they are clearly shorter than its way up and down, it also asks the relay when one reached it. That times the receiver's way down, and tightens the bound
on the relay's clock, which still cannot be late.

**What lost, and wrong guesses.** We first took the difference between the usual journey and the sender's own way up and down, less a margin for jitter. In 1 of
1,500 seeds of the search, with legs of 3 to 40 ms, a relay then sent a repair 6 ms after its deadline. Only two stamps of the same message are sure.

**Cost.** A reply for each answer that is timed. Such a sender has no repairs for its first two rounds at a relay, and with round trips of 50 ms or more it still
says `slow` and looks for a better relay.

**Test.** `Recovery.ASlowDownlinkAtTheSenderStopsNoRepair` and `Recovery.NoRepairIsSentLateAsTheSendersSlowWayDownBecomesASlowWayUp`. On real processes with
50 ms more on that downlink, 60 of 60 damaged frames are rescued.
