# Two damaged files blocked a new site

**Found by** a model that tested from outside, as office-3.

**How it showed.** Neither was rebuilt, and the new site waited for both.

**Cause.** The new site counted as unsound, and a damaged home did not know of the change. It now learns that from the replies to pulls that it cannot
store.

**Fix.** See [One record of lost disks](ledger-2-one-record.md).

**A second cause.** The test then hung in about one run of three on a loaded machine. We first suspected that virtual time outran the disk's thread, but
that thread was idle. A damaged home answers no pull, a pull that fails starts again, and the newest pull went first. So the same 96 pulls took every
place for that home, and the other shards never got to ask a sound one about the change. A new pull now goes last. That costs nothing, and 240 runs
under the same load all passed.

**Test.** `Damage.TwoFilesAreRebuiltWhileASiteIsAdded` and `Damage.EveryPullFromASilentSourceEndsThoughOthersKeepStartingAgain`.
