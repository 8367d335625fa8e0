# A viewer uses every clock that it can hear

**Decision.** Five wrong answers at the viewer had been put down to what it cannot know. For each we wrote down the two worlds that give the same input, and mended whatever that proof left out.

**Status.** It stands. It amends [old-cars.md](old-cars.md) and [gnss-time.md](gnss-time.md). What is left is among the [requirements](../docs/requirements.md#what-software-cannot-see).

## A short pause of the clock

Only a frame's capture could refute a clock bound, so a pause shorter than a frame's journey left deadlines late for 2 s for each millisecond. With a slow camera that is up to a minute.

| option | verdict |
| --- | --- |
| Give a bound up after equally slow feedback, as 0.5.0 does | It withheld 401 of 510 timely frames (search-2). |
| Stamp every video packet as it leaves | Packets queue behind each other, and cars of 0.5.0 share them. |
| Tell the newest sample in place of the best | It needs no bytes, but a lost notice would lose the best sample. |
| Stamp each direct notice, and check every stamp against its arrival | Chosen. It takes six bytes, about five times a second. |

The next notice now finds any pause that is longer than a round trip. A sender of 0.5.0 stamps none, but its samples are checked too, and it sends fresh ones once it has given up its own bound.
A pause within the round trip gives the stamps of notices that have become that much quicker, and feedback that much slower. A frame in that margin is timely in one world and late in the other.

On `real-street.toml`, seeds 88101 and 88102 of 30 s missed 14,629 and 14,925 frames of 216,000, against 14,611 and 14,950 before.

## Positions

A source that had never given three places running was taken for a bench, and believed for good. The exemption is deleted, so an untimed repeat never renews a position. A bench must now give a time.

With one clock, fixes that are a second late equal prompt ones from a second further back. Refusing all untimed cars would end that, but no car of 0.5.0 could then be the car ahead. A margin would not, since the lag has no bound.
The proof fails once there is a second clock, so two are now used: any timed car in range, and a wall clock that the kernel calls synchronised. Either only withholds. The cost is that a passing car whose clock
is ahead hides untimed cars until the next timed car is heard. We did not try to infer a lag from a car that seems to drive through ours as both speed up, which lies within the error allowed for a lane.

## A pipe's reader that pauses

It holds part of the road by then, and the writer has three moves. The rest of the bytes make the picture late. Other bytes [tear it](bugs/J16-spliced-picture.md). No bytes [end the stream](bugs/clients-5-picture-outstays-its-deadline.md),
and a player without a timer keeps the road before. All three have been built, and each breaks the first promise. The first breaks it for the shortest time. What the proof left out was the count: such a picture was counted as shown, and is now counted as late.

## Frames due at a paused viewer

In the known case the wish began and ended inside the pause, and the car's input equals that of no wish. Its variants were real bugs.

- A pause of over about 15 s was taken for a sender out of range. Of 1,500 frames due with a pause of 40 s, the ledger had 298. An overdue tick now shows the pause. Counting every pause would charge a car that slept overnight with a million frames,
  so the sender's next offer must show by its number that it went on.
- A request to watch that waited in a paused car's socket counted from when it was read. The kernel knows when it came.

**Wrong guess.** Our first version counted 7 s twice, and we blamed an offer that is read before the next tick. The cause was that a car reads its two links in turn, so the last arrival that it reads need not be the latest.
