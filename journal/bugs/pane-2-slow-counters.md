# Two counters that ticked ten times a second hid a freeze

The detector that this describes was replaced: see [live only on evidence](../liveness.md).

**Found by** a model that tested the mend of [link-8](link-8-a-line-of-print.md) from outside, as pane-2.

**How it showed.** A frozen camera printed its clock at one end of a line and its position at the other. The old road came back for about 200 of the next 450 frames.

**Cause.** Only a quick counter had its whole line left out. A slower one got a single box, and the other counter passed for movement.

**Fix.** The same as for [pane-1](pane-1-one-lamp-hid-the-traffic.md), which has the measurements: each place that turns often is left out, wherever it is. The tester's script now shows no frame from
0.3 s after the freeze, though the mend of [frost-1](frost-1-dashes-taken-for-print.md) has since let a few more through.

**What is left.** A place is known for print only after four turns. So a slow counter that begins with the freeze, or that the moving road has outshone, hides it for up to about 2 s. Faint ones can hide it for
good, as in 1 of 16 cases that we tuned on. Counting turns of 8 levels in place of 12 caught two thirds of what was left, but withheld 5% of healthy drives behind flickering brake lights, against 0.1%.

**Test.** `StillDetector.NumbersThatChangeTenTimesASecondAtBothEndsOfALineHideNoFreeze` failed before. `KnownBug.ASlowCounterHidesAFreezeUntilItIsKnownForPrint` shows what is left.
