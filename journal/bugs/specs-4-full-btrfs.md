# A full btrfs disk killed the relay

**Found by** a model that tested from outside. It is specs-4.

**How it showed.** The relay died of SIGBUS within seconds of its disk filling, and again at every start.

**Cause.** SQLite keeps the index of its log in a mapped file. A disk that copies on write needs new room for each store to it, whatever was allocated before.

**Fix.** A relay and `restore` open the file through SQLite's `unix-excl`, which keeps that index in memory. An older log that is copied over a running relay's no longer
brings its own index with it, so the writer now checks before each batch that the log still ends with its last commit.

**Test.** `StoreFiles.NoneIsMapped` and `PutBackLog.NothingIsSavedBehindIt`. The first failed before the fix, and so did an earlier form of the second. The finder's case and its control hold.

The earlier case ledger-5 copies `ledger.db-shm`, which no longer exists. A copy of it that leaves out only that name holds, and a model that had not written it found it as strict for this build.

**Cost.** No other process can read the `ledger.db` of a running relay. Each batch reads 48 more bytes from the kernel's cache.
