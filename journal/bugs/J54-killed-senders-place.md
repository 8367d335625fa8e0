# A killed sender's place was called taken

**Found by** a model, with the fault search, once [the checker's allowance](J55-last-allowances.md) had gone. It is J54.

**How it showed.** In seed 117, two senders share a channel that has one place. The one that has it is dead from 1.907 s to 4.388 s, and at 3.013 s the other still said
that the channel was full.

**Cause.** A killed sender announces nothing, and a silent stream kept its place for 4 s, the length of the longest collision burst.

**Fix.** A place is free after 600 ms of silence. Nearly every burst lets one of the 70 or more packets of that time through. A car that hears nothing at all, after several
streams that it heard well fell silent together, takes itself for deaf and still waits for 4 s. A stream keeps its own place through a break for the same 600 ms, where it was 1 s.

| runs | before | after |
| --- | --- | --- |
| one place, and its sender is killed: seeds of 30 that break a promise | 16 | 0 |
| 6 streams on 3 places, 10% lost in bursts, 36 runs of 80 s: frames missed in all, and by streams that have places | 57.1%, 15.5% | 55.7%, 15.6% |
| 24 streams 60 m apart, 6 runs of 70 s: the same | 59.8%, 5.7% | 59.1%, 6.6% |

**Cost.** On a road, a stream at the edge of range counts less often, so those that have places miss a point more. A camera that stalls for 0.6 to 1 s on a full channel loses its place.

On real cars, a killed sender's place is used again after 0.72 s, where release 0.4.0 takes 4.1 s.

**A burst that hides one stream** from a waiting car made it start beside that stream, on real cars too. But the feedback that it overhears says when other cars last heard each stream, so it
now counts the silence from then. The same scene, with a burst of 2 s, now starts nothing, and a killed sender's place is free as soon as before. A forged report can hold a dead stream's
place for 4 s, which forged video could already do for longer.

**What is left, and why it must be.** If a burst hides a stream from every car that the waiting one hears, or nobody reports it, that car gets exactly the datagrams that it would from a dead
sender. Promise 5 wants it to start in one case and forbids that in the other, so no rule that goes by the radio keeps both. It starts, and the channel has one stream too many until one
yields. A sender that is switched off or drives away is far commoner than such a burst.

**What lost.** Neighbours' offers name the streams that they hear, but go on naming a dead one for up to 1.4 s. Relays could tell, but places must work without them.

**Test.** `SharedChannel.ThePlaceOfAKilledSenderIsFreeWithinASecond` was an expected failure, and seed 117 is back in the plain search. `Sharing.AStreamThatFallsSilentKeepsItsPlaceForAsLongAsABurstLasts`
demanded the 4 s. It became one test of the 600 ms, and one of the 4 s for a deaf car. `Sharing.AStreamThatABurstHidesKeepsItsPlaceWhileOtherCarsHearIt` failed before.
The rest is `KnownBugOfSharing.NoStreamBeginsBesideOneThatABurstHidesAltogether`.
