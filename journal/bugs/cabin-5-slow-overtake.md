# A slow overtake lost the view

**Found by** another model that tested from outside, as cabin-5.

**How it showed.** Gaining 1 m/s from 60 m, the view went after 11.6 s.

**Cause.** The gap had to shrink by 15% in each 8 s.

**Fix.** Four standard errors are enough too, which is about 3 m with good fixes.

**Cost.** A slower car that has itself left our lane is shown for longer.

**Test.** `ExactFixes.ASlowOvertakeKeepsTheView`.
