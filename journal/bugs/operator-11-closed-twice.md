# A day that was closed twice lost one statement's bytes

**Found by** a model that tested from outside, as operator-11.

**How it showed.** After `recover --accept-loss` the timer closed a day again, and the missing disk then returned. The closed day changed from 50,111
to 111,345 bytes, and of 192,414 acknowledged bytes the rest were gone.

**Cause.** Of two decided ballots the lower won, which is a coin's toss, and the sweeper deleted the other statement with its legs.

**Fix.** A ballot carries a manifest with the time at which its statement was made. The later statement stands. The other is its rival, is never
swept, and its entries are read as late ones. The sweeper now drops only statements that nobody accepted. Where there is a rival, a leg is compared
with the lines that are billed for it, because a later archive's adjustment may have been worked out from either statement.

**What lost.** These were thought through, and not built.

| option | why not |
| --- | --- |
| the earlier statement stands | it changes the figure that bills have been giving, and adjustments made since would more often repeat its bytes |
| unpack the rival into plain entries | the sweeper drops an entry that any later adjustment holds, so a shortfall under it would go unseen |
| negative adjustments | a new kind of line for a rare case. A repeat is reported as a doubt instead |

**Cost.** Every bill of the open day reads that shard's rival legs, and holds them in memory, for good. That was not measured at a real city's size.
The file format is 5, so that 0.4.0 cannot sweep a rival.

**Test.** `Restoring.ADayThatIsClosedTwice...`, `TwoHistories.*`, and `ClosingModel.WhateverIsClosedDuringARestoreEveryByteIsBilledOnce`, which passed
100,000 seeds but missed [books-2](books-2-repeat-unseen.md). They use interfaces that 0.4.0 lacks, so it was the tester's script that showed the
bug there.
