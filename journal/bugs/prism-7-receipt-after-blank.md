# The record said video through a hang

**Found by** a model that tested from outside. It is prism-7.

**How it showed.** In 13 of 14 pauses that began while a picture was on its way, the record gave video for 0.8 s of VIEW LOST.

**Cause.** On waking, the timer ran before the receipt was read. The loss after that picture was then dated at the waking.

**Fix.** That loss too is dated no later than when its picture ran out.

**Test.** `View.AReceiptThatIsReadAfterTheBlankDoesNotProlongTheVideo`.

**Cost.** None.
