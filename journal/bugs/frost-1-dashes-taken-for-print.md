# On an unlit road at speed, the dashes were taken for print

The detector that this describes was replaced: see [live only on evidence](../liveness.md).

**Found by** a model that tested from outside, as frost-1. Our mend of [pane-1](pane-1-one-lamp-hid-the-traffic.md) had caused it.

**How it showed.** On a drawn road at 27 m/s, where only bright dashes moved, about 90 of 420 frames were shown. Before that mend, and with 0.4.0, all were.

**Cause.** Each dash turns every cell on its track twice. The track is a thin diagonal, with one short run in each row, and the twelve runs that were left out covered it. None of our cases had had so bare a road at such a speed.

**Fix.** Busy runs in over four adjoining rows are print only if they turn 16 times in 64 pictures, which takes nearly four dashes a second. The tester's script then showed 418 of 420 frames.
That rule failed in both directions, and [another has taken its place](quill-1-print-and-dashes.md).

**Measurements.** We drew 30 such roads, at 12 to 33 m/s, with marks of 40 to 150 grey levels. Half have no sway at all, and those are mostly withheld by any rule.

| rule | pictures withheld |
| --- | ---: |
| before pane-1 | 40.3% |
| after it | 60.2% |
| now | 35.9% |
| nothing is ever left out as print | 31.4% |

On the cases of pane-1's table, no healthy row is worse now. Faults pass for live in 3.0% of the pictures with one counter, 1.3% with a long line, 3.3% with two lines and 5.9% with slow counters.

**What lost.** Leaving nothing out is the simplest rule, but then 33 to 100% of frozen pictures with a counter pass for live. Leaving out only 4 runs, or only those within 3 rows of the busiest, still withheld half of the pictures. Without
the exception for quick print, 79% of frozen pictures with tall print passed.

**Cost.** Just after a freeze, the road's fading turns can join a slow counter's rows, and hide it. In two runs of [pane-2](pane-2-slow-counters.md)'s script, the old road came back once for 6 frames, about 1 s and 2 s after the freeze. That script
allows 2 s, so the second run failed it.

**What is left.** A bare road with faint marks, or dashes that all look alike, still passes for a frozen picture or a loop at any speed. The README lists that under dash-7.

**Test.** `StillDetector.DashesThatGoByQuicklyInTheDarkAreNotTakenForPrint` failed before.
