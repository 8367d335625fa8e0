# An empty machine passed for the disk that was written off

**Found by** a model that tested from outside, as books-1.

**How it showed.** The doubt ended, and the bill was a sure 0. Our own fix had brought this in.

**Cause.** Only the counts of two lives were compared, and both were 1.

**Fix.** The whole incarnation is kept and compared.

**Test.** `LostDisks.OnlyTheFileThatWasWrittenOffMakesUpForIt`.
