# Another fleet's file from before 0.7.0 can pass for ours

**Found by** a model, as the rest of tools-5 and inputs-2. It is open.

**How it shows.** A relay takes such a `ledger.db` if no `city-in-use.toml` is beside it. `restore` takes such a backup if it shares no closed day with the relay.

**Why it has no fix.** Those formats hold sites' numbers, cars' numbers and random ids, and nothing that a fleet's key has touched. So the same bytes could be this fleet's own, which must open.
Peers cannot tell either: lives that they do not know are also those of an own disk that is older than theirs. On paper, demanding the operator's word for each such file would stop every upgrade from 0.5.0, and every restore of an old archive.

**Test.** `KnownBugOfFleetMarks.AnotherFleetsFileOfAnEarlierReleaseIsRefusedWithoutItsCity`.
