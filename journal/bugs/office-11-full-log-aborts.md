# A command aborted when it could not write a message

**Found by** a model that tested from outside, as office-11.

**How it showed.** With its standard error on a full disk, `ledger close --older-than 1` got SIGABRT after the first of three days.

**Cause.** A failed print throws, and nothing caught that.

**Fix.** The command ends with exit code 2, as told in [keys-11](keys-11-keygen-and-reloads.md). The next run closes the days that are left.

**Cost.** None.

**Test.** `TypedValues.AMessageThatCannotBeWrittenAbortsNothing`, which fails with the program of 0.4.0.
