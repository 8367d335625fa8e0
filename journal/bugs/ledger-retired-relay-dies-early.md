# A retired relay that dies early needs a person

**Found by** the project's model of the ledger. It is open.

**How it shows.** A retired site R is dead before its shards have left, and two other homes, A and B, restart. Those shards wait until R is back or `sidelink recover` is run.

**Why it has no fix.** Until a shard has moved, R is a home like any other. In one history A, B and R acknowledge an entry whose writes the other two homes miss, and the disks of A and B are then put back.
That is two disks, and so within the cover. In another, A and B only restart. The four relays that run are the same in both, so a sure bill would be low in the first.
A shard of three homes gives the same with A alone. A move cannot help, since it must read a majority that has caught up. Acknowledging without answering was [tried for J30](J30-waiting-for-a-person.md), and fails here for the same reason.

**Test.** `KnownBugOfRetiring.*`. The search once had a single seed, and its mark covered the checks for lost entries too (A38). It now has six, and only the lack of progress is expected.
