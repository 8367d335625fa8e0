# A car offered no position without saying so, and its follower looked past it

Its rule has been replaced by [GNSS time](../gnss-time.md).

**Found by** a model that tested from outside, as pane-9. Our mend of [lens-3](lens-3-clock-set-back-unseen.md) had caused it.

**How it showed.** A car's reports came 0.9 s later from a stop at a light on. It offered no position for the rest of the drive, and its status and log said nothing. After 20 s its follower showed the car beyond it, with that car's true distance.

**Cause.** A fix that may be late is not offered, but gpsd was still said to give fixes. A car that offers no position for 20 s is forgotten.

**Fix.** The log and `gpsd_trouble` now say so for as long as it lasts, and name the cure. The tester's script holds.

**What is left.** The follower still looks past such a car, as it does past one with no sidelink. We tried keeping a car that was in the way for as long as it is heard. That held in a steady convoy. But once that car had dropped
behind us, the view stayed blank for the remaining four minutes of the drive, and at a light the car was still looked past after 14 s, since its last speed carried it away. So we did not keep that.

**Test.** `test_a_clock_that_is_set_back_in_a_gap_does_not_end_the_position` now demands those words. `KnownBug.ALeaderThatOffersNoPositionForLongIsLookedPast` shows what is left.
