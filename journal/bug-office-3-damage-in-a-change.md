# Two damaged files blocked a new site

**Found by** a model that tested from outside, as office-3.

**How it showed.** Neither was rebuilt, and the new site waited for both.

**Cause.** The new site counted as unsound, and a damaged home did not know of the change. It now learns that from the replies to pulls that it cannot
store.

**Fix.** See [One record of lost disks](bug-ledger-2-one-record.md).

**Test.** `Damage.TwoFilesAreRebuiltWhileASiteIsAdded`.
