# The closing timer spoilt a restore

**Found by** a model that tested from outside, as operator-1.

**How it showed.** The timer ran between the restore of a backup and of an archive. A closed day of 140,697 bytes became a sure 93,190.

**Cause.** `close` decided the day before it looked at the archive.

**Fix.** Nothing is closed while the archive's folder has a statement that the relays lack. If the timer has no such folder, [A day that is closed
twice](operator-11-closed-twice.md) applies, and `restore` no longer refuses.

**Cost.** Each close and each bill opens every archive, to read its ballots.

**Test.** `Restoring.NothingIsClosedOrSureWhileAnArchiveHasWhatTheLedgerLacks`.
