# A car whose position source hangs while it stands is shown after it has left

Its rule has been replaced by [GNSS time](../gnss-time.md).

**Found by** reading the limits of 0.4.0, by a model. It is one case of K4, and is not fixed.

**How it shows.** In a made-up drive, the leader's source hangs at a light. It is shown as ahead for as long as we wait, though it has left the road.

**Cause.** A repeated fix is disbelieved only at over 1.5 m/s, since a receiver may hold its position while the car stands. Through gpsd fixes have dates, and a date
that repeats is dropped. The API and the library give none.

**What lost.** We supposed that a receiver either holds its position with a speed of zero, or gives a speed that is never the same twice. So we ignored a fix that repeated
both a position and a small speed above zero. That caught every made-up hang. But a model that tested from outside (link-5) found two of gpsd's own logs in which a
sound receiver repeats its position and 0.1 knots for 4 to 5 s. A car with one lost its view for the rest of each such stop, so the rule was taken out.

**Why no rule can be exact.** A hung source gives value for value the fixes of such a receiver.

**Test.** `KnownBug.ASourceThatHangsAtAStandstillKeepsACarThatHasLeft`. `OneReceiver.AReceiverThatRepeatsATenthOfAKnotKeepsTheViewAtALight` guards against the rule that lost.
