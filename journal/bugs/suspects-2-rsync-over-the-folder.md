# A copy that skipped unchanged files was not suspected

**Found by** reading the fix of sable-1. It is a part of suspects-2.

**How it showed.** A folder got its old log back and kept its mark, and its only witness returned empty. The bill was sure.

**Cause.** Only the two files of the mark showed a copy, and they never change.

**Fix.** A ledger file whose time of change is later than its last write, and than the mark, shows a copy too. That needs no mark, so it also holds for a copy that was made under 0.6.0 with its times kept. The suspicion is written into the mark, since the next write ends the evidence.

**Test.** `test_so_does_one_in_which_only_the_files_that_differ_were_replaced`, which failed before. It copies as `rsync -a --inplace` would; `rsync` itself was not run.

**Cost.** None beyond that of sable-1.
