# The checker counted two streams that followed each other as two at once

**Found by** the fault search, in seed 770001745, and traced by a model that worked on repairs.

**How it showed.** A stream that began beside one other was blamed for starting on a full channel.

**Cause.** The census counted every stream with any video in each slot of 250 ms.

**Fix.** It leaves out a stream that has sent nothing for 200 ms, which by the third promise has ended. This rule is looser by those streams alone.

**Test.** `Census.AStreamThatHasEndedWithinASlotTakesNoPlace` and `Places.AStreamMayBeginBetweenTwoThatFollowEachOther`.

**Cost.** None.
