# Failover took 4.3 s when a receiver could not reach some relays

**Found by** a model that tested from outside. It is crowd-11.

**How it showed.** With eight of nine relays cut off from the receiver only, streams had no rescue for up to 4.3 s, and again every 10 to 13 s.

**Cause.** For a missed receiver the sender tried one relay every 480 ms. When the shun of its home ended, it moved back on its own round trip alone.

**Fix.** The auditions of [core-2](core-2-late-relay-was-kept.md) overlap, and begin 60 ms apart. A relay that has failed a receiver is returned to only
after it passes for all of them.

**What lost, and wrong guesses.** At first a lost repair still moved the stream blindly, and did not mark the relay. With the downlink alone cut, the stream
then went home after 9.6 s and lost four frames.

**Cost.** About 1 kB for each audition, and one at the home relay every 9.6 s while it is of no use.

**Test.** `Recovery/EightOfNine`, for cuts in both directions and in each.
