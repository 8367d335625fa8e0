# A later backup put an archived day back in doubt

**Found by** a model that tested from outside, as books-6.

**How it showed.** A day that 0.4.0 had closed before a loss exited 1, with right figures.

**Cause.** A restore knows only a time by which such a statement was made, and the latest won.

**Fix.** The earliest wins.

**Test.** `Manifests.TheEarliestTimeByWhichAStatementWasMadeCounts`.
