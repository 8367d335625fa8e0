# `restore` skipped shards without a word

**Found by** a model that tested from outside. It is tools-2.

**How it showed.** Five of eight sites had been retired with `apply`, so each relay's own city file was stale. After the manual's `restore`, a sure bill had 10,827
of the backup's 22,348 bytes.

**Cause.** `restore` copied only the shards that the city file gave the site.

**Fix.** It copies every shard. We first meant to add the folder's own epochs and its `city-in-use.toml`. But those go back with the disk, and no file can know where
`recover --accept-loss` will later put a shard. That rule is left as `--own-shards`, for a disk that is too small, and the command checks the room before it writes.

**Test.** `test_disasters.py` restores with stale city files. `FleetMarks.ARestoreOfItsOwnShardsHeedsTheFoldersEpochs` has the option.

**Cost.** In a fleet of N relays, where N is over five, a restore writes N/5 times as much to each, and nothing drops the extra rows. That is by arithmetic; no large
restore was timed.
