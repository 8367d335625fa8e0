# Print that changes over two pictures hides a freeze

The detector that this describes was replaced: see [live only on evidence](../liveness.md).

**Found by** a model that tested from outside, as fern-1. Our mend of [reed-1](reed-1-people-taken-for-print.md) caused it, and it is open. Release 0.4.0 shows such a road too.

**How it shows.** A frozen camera printed two counters outside the margins, and was interlaced, or converted from 25 to 30 pictures a second. All 480 frozen frames were shown as live.

**Cause.** A change that carries on into the next picture is taken for an edge that slides. Half of a blended digit's change does that.

**Tried.** We also demanded that a fiftieth of the change carries on into the picture after that. The blended print was then found, but reed-1's test failed again, since a quick walker crosses a cell in two pictures.

**Why the mend stays.** A frozen road that is shown is the worse fault, but this one takes a frozen sensor, print where the manual says not to put it, and blending, all at once. reed-1 blanked a healthy camera at a crossing, which 0.4.0 does not.
Each of the last four mends of this rule has moved the fault elsewhere. A mask that the installer draws would end that, and would be a new feature.

**Test.** `KnownBug.PrintWhoseChangesAreSpreadOverTwoPicturesHidesAFreeze` is an expected failure.
