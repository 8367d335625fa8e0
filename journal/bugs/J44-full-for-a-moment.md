# A car called the channel full for a moment

**Found by** a model that read the journal for what it left open, as J44.

**How it showed.** With sessions of 0.2 to 4 s, `waited_though_channel_had_room` broke in 14 of 30 seeds on a road with one place, and in 2 of 30 at a crossing with three.

**Cause.** A car that missed the notice of a stream's end went on counting that stream. It did so in three places.

**Fix.**

- The stream's place is free after 600 ms, as for [a killed sender](J54-killed-senders-place.md). That alone left 10 of 200 seeds on the road, and 3 of 200 at the crossing.
- A silent stream no longer counts toward overfilling a neighbour's channel.
- A free place was left for 1 s to a stream that had left the queue unheard. One whose offers have stopped for 1 s now has 500 ms.

With all three, none of 300 seeds on the road and none of 200 at the crossing break a promise. On real cars, a stream whose end goes unheard is followed after 0.75 s, and
after 4.15 s in release 0.4.0.

We also found that a stream lost its turn in the queue if its viewer was not heard during the second for which it was given a place. It now keeps it. Seed 134 then showed that a stream which
had kept its turn called even an empty channel full for 100 ms, and it now starts at once.

**Cost.** A waiting stream whose offers are lost for 1 s may be passed over if it is slow to see that a place is free.

**Wrong guess.** We first took any two streams that fell silent together for deafness. On a road, two distant ones often end together, so they must have been heard well.

**Test.** `Sharing.TheChannelIsNotCalledFullOnceAStreamHasFallenSilent` was an expected failure. `Sharing.AFreePlaceIsNotLeftForLongToAStreamWhoseOffersHaveStopped`,
`Sharing.AStreamThatHasKeptItsTurnDoesNotCallAnEmptyChannelFull` and `Sharing.AStreamKeepsItsTurnIfItsViewerIsNotHeardJustWhenItGetsAPlace` are new.
