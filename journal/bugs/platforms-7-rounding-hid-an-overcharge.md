# The allowance for rounding hid a fivefold overcharge

**Found by** a model that tested from outside. It is platforms-7.

**How it showed.** A carrier's file had a row for each hour, nearly all of 0 bytes. It billed 250 kB for 50 kB, and `reconcile` agreed.

**Cause.** Every row added 1,024 bytes of tolerance.

**Options.** Leaving out empty rows mends that file alone. The same overcharge passes as 672 rows of 372 bytes, with rows of one byte, or with charges that are credited again. An undercharge passes too.
The greatest common divisor of all amounts would show the carrier's step, but equal rows fool it, and amounts in megabytes hide it.

**Fix.** A row earns the allowance only if it charges for bytes and looks rounded: it is a multiple of 500 or 512 bytes, to the precision in which it is written. A credit cancels one such row. Each car has one row's allowance anyway.
With `--tolerance-bytes` the operator's word stands for every row that has bytes.

**Test.** `Reconcile.RowsThatWereNotRoundedExcuseNoDifference`.

**Cost.** A carrier with a minimum charge that is no round number shows as a difference until that option is given.

**Beside it.** The command reads `202701` and Unix times, and takes several files.
