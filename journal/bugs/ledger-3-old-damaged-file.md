# An old `damaged-1.db` stopped the ledger

**Found by** a model that tested from outside, as ledger-3.

**How it showed.** One later damaged file was never rebuilt.

**Cause.** A file that had been set aside marked its successor as new at every start.

**Fix.** See [One record of lost disks](ledger-2-one-record.md).

**Test.** `Damage.AFileThatWasSetAsideLongAgoSaysNothingOfThePresentOne`.
