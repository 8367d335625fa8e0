# One record of what each disk has held

**Found by** a model that tested from outside, as ledger-2, and as ten more finds with the same root.

**How it showed.** Three emptied relays were restarted once before the other two returned. A sure 289,840 bytes became a sure 2,434, with no warning.

**Cause.** Flags for the file and for the process stood in for what a disk had held of a shard, and four functions counted lost disks, each in its own
way.

**Fix.** Each disk stores the shards that it holds, and what it has seen the others hold, with a stamp that falls only in a rollback. One function
counts. [The manual](../../docs/development/lost-disks.md) has its table. Relays of 0.4.0 get the old hello, so the two releases work together.

**What lost.** A mark that a shard has begun cannot tell a home that never caught up from one that was emptied. An id for each file would see
replacements, but not rollbacks.

**Wrong guesses.** We first counted every empty disk once most homes had been seen with the shard. In a new city the last home to merge then recorded
a loss, and dozens of tests failed. A stamp from the start of a life made a relay that had long caught up count as lost at the next change of sites,
which is operator-9 again; a claim now says what has been regained. The model, once it forbade false warnings, found at seed 1033 that a displaced
home went on counting after its shards had moved.

**Cost.** One more sync before a relay first votes, and one every 5 s while entries come. A hello is about 120 bytes longer. Thirty seeds of the model
take 6.4 s of CPU, where they took 4.4 s.

**Test.** `LostDisks.*`, `EmptiedDisks.*`, `LostSites.*` and `LedgerModel.PastTheCoverABillWithoutADoubtIsNeverLow`, which passed 600 further seeds.
The tester's scripts showed the bugs in 0.4.0.
