# One lost disk warned for good

**Found by** a model that tested from outside, as closing-8.

**How it showed.** One disk was lost while a site was added, and every bill named four.

**Cause.** A change of sites made a full disk write that it was unfilled.

**Fix.** See [One record of lost disks](ledger-2-one-record.md).

**Test.** `EmptiedDisks.OneIsNoLossThoughTwoOthersRestartInTheMiddleOfAChange`.
