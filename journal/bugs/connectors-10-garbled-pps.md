# One garbled PPS stopped video for good

**Found by** a model that tested from outside, as connectors-10.

**How it showed.** 0 of 180 frames were shown after it.

**Cause.** Every new decoder was given every set that had ever come.

**Fix.** It is given only [those that a slice names](connectors-4-lost-pps.md).

**Cost.** None that we know.

**Test.** `EitherCodec.AGarbledSetThatNothingNamesDoesNoHarm`.
