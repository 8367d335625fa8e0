# A second close changed a closed day

**Found by** a model that tested from outside. It is shards-2.

**How it showed.** The timer closed a day again at a pilot that had been put back. The day fell from a sure 42,093 bytes to a sure 25,472.

**Cause.** The pilot answered for an epoch that had ended, as in shards-1. When the two statements met, the later one stood without a word.

**Fix.** That pilot now refers the timer to the present homes. Two statements can still meet, past the cover or while such a relay is cut off. If their bytes differ, every bill with that day in it names the other and exits 1. Letting the earlier one stand would only change the day for those who had invoiced the later.

**Test.** `TwoHistories.*` and `Restoring.ADayThatIsClosedTwiceKeepsItsLastStatementAndBillsTheOthersBytesOnce`. Three of their checks demanded no warning, and now demand this one, word for word.

**Cost.** Such a day is unsure for good.
