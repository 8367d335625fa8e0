# A frozen uncompressed camera that printed a counter had no warning

**Found by** a model that tested the first fixes from outside, as glass-4.

**How it showed.** It was shown without end.

**Cause.** Only a compressing camera's still picture was warned of, and the counter made each picture differ from the last.

**Fix.** Any still picture that has no fresh noise is warned of. That alone withheld it only once the car moved. Now the search for exact repeats also leaves out the top
and bottom ninth, so it is withheld at a standstill too. The tester's script was not kept, so the library's test stands in for it.

**Cost.** A standing camera that filters all its noise out is warned of, or withheld if its pictures are identical. So is a test source that changes only in those margins,
as our mock camera and four tests did. They now change a sample in the middle. A counter that is printed in the middle still hides a freeze.

**Test.** `RepeatDetector.APrintedCounterDoesNotMakeAPictureNew` and `CInterface.APictureThatHasFrozenIsWithheldUntilItChanges` both failed before.
`KnownBug.ACounterInTheMiddleOfThePictureHidesAFreeze` shows what is left.
