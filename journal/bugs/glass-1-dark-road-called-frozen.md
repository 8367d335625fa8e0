# A healthy camera on an unlit road was withheld as frozen

The detector that this describes was replaced: see [live only on evidence](../liveness.md).

**Found by** a model that tested the first fixes from outside, as glass-1. Our fix of pictures-10 had caused it.

**How it showed.** 25 of 300 pictures were shown while the car drove.

**Cause.** The tolerance was fixed, and evenly spaced dashes passed for a loop.

**Fix.** The tolerance follows the contrast. Until a picture is still, it must match an older one within under half of that.

**What lost, and wrong guesses.** Scaling the tolerance alone gave 41 of 300. In a model of the detector, a tolerance of 1 throughout never found a
dim, noisy, frozen picture at 1 Mbps.

**Cost.** None that we measured.

**Test.** The tester's case now shows 300 of 300. `StillDetector.ADimRoadThatGoesByIsNotStill` covers a dim road, but was not run against the fault.
