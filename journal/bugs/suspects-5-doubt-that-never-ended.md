# A loss that an empty relay accepted never ended

**Found by** a model that tested from outside. It is the doubt of suspects-5.

**How it showed.** A relay that was empty and cut off did without the other four. Bills stayed in doubt after the cut had healed.

**Cause.** A disk makes up for a loss only if it has the life that was lost, and the empty relay knew of none.

**Fix.** If no life is known, a relay makes up for the loss if it had caught up before the loss was accepted, in its present life. Both its rows and its clock must say so.

**Test.** `AcceptedLosses.OneThatALoneEmptyRelayAcceptedEndsOnceTheOthersAreBack`, which was an expected failure, and `DisksThatNobodyKnowsAndThatStartAfterwardsEndNoDoubt`.

**Cost.** None.

Taking any disk that holds the shard lost on paper: machines that are brought back from old snapshots would end a doubt that is just.
