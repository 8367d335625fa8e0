# A large stream at the head of the queue was overtaken at every turn

**Found by** a model that tested from outside, as turn-2.

**How it showed.** A stream of 6 Mbps that could not shrink waited behind another. Four ordinary streams that asked 19 s later took the place that was yielded for it, and it waited
69 s in place of 33. With eleven it had no place after 328 s.

**Cause.** The small streams had room all along, and were held back only because the large one was overdue. So they had served their wait when the holder ended, and started at once,
while the large one still had to see room for 100 ms. They also counted it as one place ahead of them.

**Fix.** Room that is kept for an overdue stream does not count toward a later stream's wait, and an overdue stream counts as all the places that it needs.

**Cost.** Small streams behind such a one start up to about a second later, if it does not take its place.

**What lost.** Counting the size of every older stream, overdue or not, would make a new stream wait a second on a channel that has room for it.

**Test.** `FairQueue.ALargeStreamAtTheHeadOfTheQueueIsNotOvertakenBySmallOnes`. Seven of its sixteen scenes failed without the fix.
