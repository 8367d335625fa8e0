# Streams passed the warning round, and a waiting one starved

**Found by** a model that tested from outside, as lens-4. It also saw, once, two ordinary streams wait over 60 s behind a fixed one of 8 Mbps.

**How it showed.** The three oldest streams began about 0.1 s apart, with falling names, and a waiting stream had no place after 119 s. Release 0.4.0 does the same.

**Cause.** `Place::is_older` went by name within 150 ms and by time beyond, so each of three streams could be older than the next. Each withdrew its warning because
an older one had warned. We found two more of the kind:

- Three overdue streams in such a ring each left the one free place to the next, for good.
- Two streams whose clocks drift apart each come to take the other for the older, and both withdraw.

The fixed stream needs the whole channel, but counted as one place. So the oldest stream yielded alone, and then waited for the others' tenure and for the fixed one's.

**Fix.** No car can know the order of ages exactly, so progress no longer rests on it.

- A row of streams that began in steps of under 150 ms is of one age, which makes each car's order transitive.
- A stream withdraws its warning only for one with a lower name. All cars agree on names, so the lowest always goes through with it.
- An overdue stream holds back only those that began to wait at least 150 ms later.
- A waiting stream counts for the places that it lacks, and only once those who must leave have all had their tenure. They then yield together.

We later saw a stream that a receiver had reported keep the age of its last idle offer, and so pass for the oldest. It now has no age until it offers again
(`Sharing.AStreamThatIsReportedToHaveBegunIsNotAsOldAsItsIdleOffer`).

**Cost.** If two streams warn where one would do, the younger may be the one that goes.

**What lost.** Going by time alone fails with drifting clocks, and lets two streams that began together both take the last place.

**What is left.** A stream may begin just before a large one is overdue, and another come just after. That one waits about 70 s, for two tenures and two warnings, and for the first of
them it calls the channel full though the room is only reserved. If it could begin, a steady trickle of newcomers would starve the large stream. So no rule can mend it while every
stream keeps its place for 30 s and none overfills the channel. The promise holds there only if places are counted for the largest stream.

**Test.** The five tests of `FairQueue` failed before. `NobodyStarves` draws queues of 2 to 12 streams, with mixed sizes, lost offers and drifting clocks. It runs 30 seeds, and
passed 1,000 once. The rest is `KnownBugOfTheQueue.AStreamThatComesJustAfterALargeOneIsOverdueWaitsForOverAMinute`.
