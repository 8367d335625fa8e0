# A car whose position source hung while it stood was shown after it had left

**Found by** reading the limits of 0.4.0, by a model. It is one case of K4.

**How it showed.** In a made-up drive, the leader's source hung at a light. It was shown as ahead for as long as we waited, though it had left the road.

**Cause.** A repeated fix was disbelieved only at over 1.5 m/s, since a receiver may hold its position while the car stands.

**Fix.** A receiver that holds its position gives a speed of zero. One that does not gives a small speed that is never the same twice. So once a standing car's
speed has been seen to waver, a fix that repeats both the last position and a speed above zero is ignored, and the position expires.

**Cost.** None that we know of. A source that gives each fix several times loses only the copies.

**What is left.** A source that hangs on a speed of zero, or gives no speed, gives value for value the fixes of a car that stands, so no rule can tell. Through gpsd
fixes have dates, and that case is caught too. `KnownBug.ASourceThatHangsAtAStandstillKeepsACarThatHasLeft` shows the rest.

**Test.** `Road.ASourceWhoseSpeedWaversIsSeenToHangAtAStandstill`.
