# The outbox shelves what memory should not hold

**Decision.** Every entry goes into memory first. A shard that has over 4,096 there moves those that have not changed for 30 s to the disk, and reads them back
when it has room. The disk's outbox merges totals, as the ledger does.

**Problem.** Beyond a million waiting entries, further ones went straight to the disk. They stayed there until a restart, and no metric counted them.
By our estimate, a metro that is cut off makes some thousands of new entries a second, so it got there in minutes.

Reading that path showed three more faults, of which no run had told:

- An entry that went straight to the disk was lost if that write failed, since memory had no copy to try again.
- It replaced the row with its key. A late report or a replay has older totals, so it could lower that row, and then have it deleted as saved.
- A restart read the whole outbox into memory, however long the outage had been. A file that could be opened only after the start had its outbox ignored.

| option | why not, or why |
| --- | --- |
| no limit on memory | At about 250 bytes an entry, a day's outage would take the relay and its repairs down. |
| one limit for all shards | A dead shard's entries could fill it, and keep a healthy shard's on the disk. |
| shelve the newest | Those are still growing. Each would come back every second, and be counted again. |
| trust the copy that was kept after 200 ms | Its file may have been lost since. Only entries beyond the limit pay for the second write. |
| **shelve idle entries, shard by shard** | Live entries are in the relay's accounts anyway, so they add no new bound. |

Only the last was built.

**Wrong guess.** We expected the tests to pass at once, and one shard's 12,288 entries took over 10 s to leave. A search for retries looked at only 64 entries of a shard in a round,
so a lone shard drained at 640 a second. It now stops after passing over 64, and those tests pass unchanged.

**Left.** A restart does not count what it leaves on the disk, since that would take as long as reading it. `entries_waiting` is then a lower bound, and is never zero while any is left.
A relay that can reach neither a majority nor its disk refuses new entries beyond eight million, and counts them in `entries_refused`.
