# A frozen uncompressed camera that printed a counter had no warning

**Found by** a model that tested the first fixes from outside, as glass-4.

**How it showed.** It was shown without end.

**Cause.** Only a compressing camera's still picture was warned of, and the counter made each picture differ from the last.

**Fix.** Any still picture that has no fresh noise is warned of. That alone withheld it only once the car moved. Now the search for exact repeats also leaves out the top
and bottom ninth, so it is withheld at a standstill too. The tester's script was not kept, so the library's test stands in for it.

**Cost.** A standing camera that filters all its noise out is warned of, or withheld if its pictures are identical. So is a test source that changes only in those margins,
as our mock camera and four tests did. They now change a sample in the middle.

**Test.** `RepeatDetector.APrintedCounterDoesNotMakeAPictureNew` and `CInterface.APictureThatHasFrozenIsWithheldUntilItChanges` both failed before.

## A counter in the middle

That still hid a freeze. What moves passes a place by, while print turns light and dark in one place, again and again. So `PrintFinder` finds the cell that has lately
turned most often, if it has done so four times, and [its line](link-8-a-line-of-print.md) is left out. With a counter of five digits at a random place, 93% of frozen and looping
pictures passed for live before, and 1% do now, [on clips that it was not tuned on](lens-1-flickering-light.md).

Leaving out the busiest strip, with no memory, caught as many. It lost because traffic that crosses before a waiting car keeps to one strip too.

It costs a little on healthy dark roads, whose dashes also turn in one place: 0.9% of their pictures were withheld, against 0.5% without it. Counters on two
lines hid a freeze until [the rule was replaced](pane-1-one-lamp-hid-the-traffic.md), and [slow ones](pane-2-slow-counters.md) still can. `StillDetector.ACounterInTheMiddleOfThePictureHidesNoFreeze` failed before, and
`StillDetector.SomeoneWhoCrossesAStillSceneIsNotTakenForPrint` guards the other side.
