# A disk was rolled back under its running relay

**Found by** a model that tested from outside, as ledger-5.

**How it showed.** A sure bill had 0 of 120,386 acknowledged bytes.

**Cause.** Only a start, or damage, ended a life.

**Fix.** Each commit raises a count in the file. A read or a write that finds a lower one, or another file under that name, fails, and the store opens
the file anew as one that holds nothing.

**Cost.** One more page in each commit, and a `stat` for each batch and each read.

**Test.** `Damage.AFileThatIsPutBackOrDeletedUnderItsStore...`.
