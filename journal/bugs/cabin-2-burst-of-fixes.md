# Of a burst of held-up fixes, the oldest was believed

**Found by** another model that tested from outside, as cabin-2. This is its half in `FixJudge`.

**How it showed.** The car behind us was shown as the car ahead for 0.2 s.

**Cause.** The newer fixes were refused as too fast for the moment that had passed.

**Fix.** A leg may make up what the legs before it fell short of their speeds.

**Cost.** None that we know.

**Test.** `OwnFixes.OfFixesThatWereHeldUpTheNewestStands`.
