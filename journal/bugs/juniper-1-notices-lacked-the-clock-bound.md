# Notices just ahead of a frame had no clock bound

**Found by** the fault search (seed 857001305), and by a model that tested from outside. It is juniper-1.

**How it showed.** On a crowded channel, a new viewer withheld frames with up to 44 ms to spare. After a change of key, every viewer's deadline moved 3 ms earlier in 6 s, and one with 2 ms to spare showed nothing for 4 s.

**Cause.** Such a notice left its timing out, since the last frame's would have passed for a stalled camera. It still counted as a notice, so the viewer asked for no other.

**Fix.** A frame is numbered before the notices that go ahead of it, and every direct notice has the timing.

**Test.** `CrowdedRadio.NoticesAheadOfAFrameBoundTheClocksToo`, which was the expected failure.

**A test was replaced (N27).** `Simulate.CellularStillRescuesFramesWhenStreamsThatShareAChannelResend` failed with the fix. Two of its checks were close to chance, with the fix or without it.

| | before, 64 seeds | after, 128 seeds |
| --- | --- | --- |
| seeds that break a promise | 0 | 0 |
| frames rescued in a seed | 35.0 ± 1.8 | 35.3 ± 1.5 |
| frames resent | 689 ± 9 | 684 ± 6 |
| seeds whose rescues are over a twentieth of their resent frames | 31 | 55 |
| seeds whose rescues are over a quarter of their missed frames | 57 | 110 |
| frames missed with cellular | 72 ± 7 | 79 ± 6 |
| and without it | 94 ± 11 | 87 ± 6 |
| blocks of 32 seeds in which cellular missed fewer | not counted | 2 of 4 |

The new test runs the same 64 runs. It is stricter on the promises: all 64 must keep them, and all 32 with cellular must have rescues, where one had to. The quarter now applies to the sum.
It is looser on two figures that are not promised. Rescues must be over a 25th of the resent frames in place of a 20th, and the median seed may miss up to a quarter more with cellular than without.
So no test shows a net gain from cellular in this scene, and 128 seeds do not prove one.

**Cost.** A few bytes in those notices.
