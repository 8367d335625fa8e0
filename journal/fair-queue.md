# A fair queue for a full channel

**Decision.** A stream that has had its 30 s yields by itself if its elders do not. A stream that has waited 15 s holds later ones back, and
counts only the streams that can hear it. Streams two hops away no longer count for admission. A new car listens for 70 ms.

**Status.** Its rules stand, in the form of [one patience](queue-of-claims.md).

**Problem.** On a road of 60 convoys 50 m apart, one stream waited for 296 s of 300, and the checker passed the run. It had no clause for
waiting, none for overfilling, and called a channel full at 35% of its share. With the new clauses that run broke `starved` 22 times.

## Why streams starved

There were three causes, and each showed only once the one before was mended.

1. Yielding was left to the oldest stream, which may not hear who waits.
2. A place that came free beside a waiting stream was taken by a later one that had room where it stood.
3. Hearing is lopsided. A stream sends 120 packets a second, and a waiting car two offers. So at 270 to 330 m the waiting car counts a stream
   that never learns that it waits.

These are missed frames in percent, nearly all of them spent waiting, with the longest wait in seconds. The runs are of 200 s, with one receiver,
the street's losses and seed 1. All rows have the first mend. A star marks a run that broke `starved`.

| convoys each way are apart by | 50 m | 100 m | 160 m |
| --- | --- | --- | --- |
| streams two hops away count for 30 s of a wait, and overdue streams hold later ones back | 68.7 (107) | 50.5 (62*) | 34.8 (31) |
| the same for 15 s | 69.0 (181*) | 42.8 (46) | 27.5 (30) |
| that, with nobody held back | 66.6 (145*) | 44.0 (53) | 28.1 (30) |
| two hops never count, overdue streams count only those in touch, and nobody is held back | 61.6 (121*) | 33.0 (30) | 9.8 (15) |
| that, with later ones held back | 63.3 (82) | 31.9 (30) | 10.3 (15) |
| **that, and for 15 s no stream starts where it would overfill a neighbour's range** | 63.8 (74) | 35.7 (29) | 12.6 (15) |

We had taken the count of streams two hops away for a protection, and it was the largest waste: without it three times fewer frames are missed
at 160 m, and the streams that are served miss no more. The last row costs two to four points. It stays because the share is also what leaves room
for safety beacons at that neighbour, and most places come free within those 15 s. A crossing is the same in every row.
It has [since been taken out](bugs/search-seeds-of-the-shared-channel.md), because it broke the fifth promise.

A neighbour's list of streams is up to a second old. At first a list that named streams which had just gone kept a free place empty, so a car
now strikes out those that it knows have ended.

## What the stricter checker then found

Runs with three places and more streams broke the new clauses about once in 500 seeds, in four ways. Each let one stream too many on.

| cause | mend |
| --- | --- |
| a stream in a burst was unheard for 400 ms, and taken to have ended | for admission it counts for 4 s |
| a stream ended and began again within its second of grace, which its neighbours did not honour | they do |
| two streams that began to wait together each took itself for the older | within 150 ms, the lower name is |
| an overdue stream ignored one whose offers a burst had taken, though it heard its video well | that one is in touch too |

The first mend had a price of its own: a stream whose viewers had left first ended with no notice, and so held its place for 4 s. It now sends one
to nobody, and so does a stream that only waited. The second of grace left up to three of a crossing's places empty, so a car whose camera
stops waives it, by a notice that names the car itself. What is left is about one seed in 700 of those with a shared channel: on a road with sessions of a
few seconds, a car misses a distant stream's end, and says for under a second that the channel is full. It cannot tell that silence from a burst.

The check from outside found that two cameras whose H.264 is passed through could keep a third stream waiting for ever. A stream that cannot
shrink now yields too. It still begins on a full channel where nobody waits, as it always has.

## A car that has just started

Eight senders that started a second apart put seven streams on three places. Waiting for everyone's offer would take over half a second, and
delay every lone stream by as much. But video is heard within one frame. So a car listens for 70 ms, and a stream whose video it hears without an
offer takes a place for up to 3 s. Such video may be forged, hence the limit. Listening for 600 ms where places are scarce made cars that had
started together all begin together, and put 11 streams on a crossing of 7 places.

## Recorded offers

An earlier run of a car was believed again once the later one fell silent, in case the later was the recording. Two recordings could so revive each
other for ever. A run must now have signed a newer offer since it was last believed, and 256 runs of each car are remembered.

## One ration for several streams

A car in a chain watches three streams, and one ration served them all. A stream in a burst took the whole of it, and another was never rescued.
We first let one cheap request for each stream pass every 200 ms. That mended one of two sample runs, since the other's requests never counted as
cheap. A ration for each stream mended both, and needs no exception.
