# Two new rules of evidence withhold some healthy roads

**Found by** a model that tested from outside. They are tansy-14 and 15. Both are open, and 0.6.0 has neither.

| id | how it showed | cause | test |
| --- | --- | --- | --- |
| 14 | The middle of a real highway clip gave 187 to 193 of 200 pictures, where it had given 196 or 197. | A picture that changes suddenly, and faintly echoes an old one in every column, is taken for a blend. | `KnownBug.ASlowRoadThroughANarrowLensIsTakenForABlend` |
| 15 | That clip, slowed to a sixth by blending and panned, gave 149 to 158 of 200, where it had given 197. | Once [a stabiliser's sway](basalt-15-stabiliser.md) is undone, too little of such a road's change is left. | `KnownBug.ARoadAtACrawlIsTakenForAStabilisersSway` |

The tests use the drawn road. We switched each rule off in turn, and its test's scene then lost no picture after the first. The real clip was not judged in that way.

**Why they stay.** Each rule keeps old or frozen pictures from being shown as live, which is worse than a gap. We had no time to try a finer rule.
