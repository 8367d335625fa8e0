# A slow downlink at the sender stopped every repair

**Found by** a model that tested from outside, as road-7.

**How it showed.** With 25 ms more on the sender's downlink, and frames 20 ms old when sent, every repair was refused as late. Each would have been in time.

**Cause.** The sender's way down stood in for the receiver's, in two places. It granted nothing with less time left than its own round trip, and the deadline that
it gave the relay was early by its own way down.

**Fix.** The answers to a receiver's probes go the way that repairs go, and the receiver reports when they came. The middle one of the last three journeys now
bounds both limits, where it is clearly shorter than the sender's own way up and down. It counts only if it is under 2.4 s old, and went through the same relay.

**What lost, and wrong guesses.** We first kept each way up and down as it was measured. When the delay then moved from the downlink to the uplink, the relay sent
repairs with 4 ms left. Each is now worked out again from the present bound on the relay's clock.

**Cost.** None that we could measure: 6.96% of frames are missed on `real-street` before and after, with the same upkeep. Such a sender has no repairs until its
relay has replied three times, and with round trips of 50 ms or more it still says `slow` and looks for a better relay.

**Test.** `Recovery.ASlowDownlinkAtTheSenderStopsNoRepair` and `Recovery.NoRepairIsSentLateAsTheSendersSlowWayDownBecomesASlowWayUp`. On real processes with
50 ms more on that downlink, 60 of 60 damaged frames are rescued.
