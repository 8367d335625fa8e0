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

On real cars in that scene, the waiting stream now has its place at 35.8 s. In release 0.4.0 it had none after 75 s.

**Cost.** If two streams warn where one would do, the younger may be the one that goes.

**What lost.** Going by time alone fails with drifting clocks, and lets two streams that began together both take the last place.

**What is left, and why it must be.** Let L need the whole channel and wait. A small stream begins at time t, before L has a place. L cannot begin until t + 35 s, and keeps the channel until
t + 70 s. So a small stream that asks before t + 10 s has its place within 60 s only if it goes before L, which moves t on. If one asks every 9 s, then either all go first and L starves, or
one waits for over 60 s. No rule avoids that while every stream has its 30 s and its warning, and none starts on a full channel. The promise holds there only if places are counted for the
largest stream. We let small streams go first for 15 s, and the next then waits about 70 s, at first beside room that is only reserved.

**Test.** The five tests of `FairQueue` failed before. `NobodyStarves` draws queues of 2 to 12 streams, with mixed sizes, lost offers and drifting clocks. It runs 30 seeds, and
passed 1,000 once. The rest is `KnownBugOfTheQueue.AStreamThatComesJustAfterALargeOneIsOverdueWaitsForOverAMinute`.
