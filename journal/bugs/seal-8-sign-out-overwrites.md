# `sign --out fleet.key` destroyed the fleet's key

**Found by** a model that tested from outside, as seal-8.

**How it showed.** It exited 0, and did the same to any key file or the city file.

**Cause.** Only the fleet's list was guarded.

**Fix.** `--out` replaces only an empty file or an earlier list of credentials, and neither of the fleet's own lists.

**Cost.** None.

**Test.** `Procedures.SignsAnswerReplacesOnlyAnEarlierAnswer`, seen to fail without the fix.
