# Two new rules of evidence withhold some healthy roads

**Found by** a model that tested from outside. They are tansy-14 and 15. Both are open, and 0.6.0 has neither.

| id | how it showed | cause | test |
| --- | --- | --- | --- |
| 14 | The middle of a real highway clip gave 187 to 193 of 200 pictures, where it had given 196 or 197. | A picture that changes suddenly, and faintly echoes an old one in every column, is taken for a blend. | `KnownBug.ASlowRoadThroughANarrowLensIsTakenForABlend` |
| 15 | That clip, slowed to a sixth by blending and panned, gave 149 to 158 of 200, where it had given 197. | Once [a stabiliser's sway](basalt-15-stabiliser.md) is undone, too little of such a road's change is left. | `KnownBugOfEvidence.TheStartOfASlowTurnIsTakenForAStabilisersSway` |

The tests use the drawn road. We switched each rule off in turn, and its test's scene then lost no picture after the first. The real clip was not judged in that way.

**Why they stay.** Each rule keeps old or frozen pictures from being shown as live, which is worse than a gap.

**A steady turn is mended.** `outside.pictures` then failed with 228 false warnings, since its far scene only slides. That is a live camera in a slow turn, so I kept the test and mended the rule:
a picture that keeps one speed, within 15%, for 4.5% of its width is no sway. Allowing 30% let five pictures of a frozen sway through, and a limit of 5% left the outside check a margin of two frames.
The first 0.7 s of such a turn are still withheld, and a freeze in one is found up to 200 ms later. `Evidence.AFarSceneThatSlidesFurtherThanACropCanIsLiveUntilItStops` and `Liveness.ARoadAtACrawlIsLiveInASteadyTurn` test it.
It has had no tester, and the stabiliser's benchmark was not run again.
