# One bad link kept the others' pictures reduced

**Found by** a model that tested from outside, as pictures-4.

**How it showed.** The good viewer had 55 s of a minute reduced.

**Cause.** The bad one acknowledged nothing, so every frame was a key frame, and only small frames were rationed.

**Fix.** Such key frames count against the same ration. Beyond it, frames build on what the others have.

**Cost.** The receiver in a burst then sees nothing until the burst ends or the ration returns.

**Test.** `References.OneBadLinkCostsTheOthersDetailForOnlyAQuarterOfAMinute`.
