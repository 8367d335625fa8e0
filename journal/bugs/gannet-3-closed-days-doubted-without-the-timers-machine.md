# Restored days stayed in doubt without the timer's machine, and a short day could pass for sure

**Found by** a model that tested from outside. It is gannet-3, gannet-8 and gannet-10, with what was left of tools-1 and larch-1.

**How it showed.** Every disk and the timer's machine were lost. `doubt` on another machine then put each day that had been closed since its last bill in doubt for good, though the backup had it whole. In the other direction, a day that the timer had closed short after a rollback was sure once every disk was lost too.

**Cause.** A machine could not tell whether a statement was made before or after its stamps went. It took another machine's record of a loss as evidence of that, which is too little in the first case and too much in the second.

**Fix.** A closer reads every stamp of the shard before it reads the entries, and writes them beside its statement (`found_stamps.h`). Backups and archives carry those rows. They also name the homes' starts that it found. A machine takes a statement as sound if its closer found all of that machine's stamps, and no start that lacked them. The first version left the starts out, and so could vouch only after the loss of every stamp; gannet-8 showed that one disk from a snapshot spoils that. The rule about other machines' records is deleted.

We weighed two other places for the list. In the manifest, every bill would read it, about 120 bytes for each day and shard. Copying the homes' starts whole would let a machine repeat its whole check, but they grow with every restart of a small fleet. Both were only estimated.

**Test.** `StampsAfterAShortClose.TheLossOfEveryDiskHidesNoRollbackThatNobodyHadSeen`, which was the expected failure, and `Stamps.AStatementWhoseCloserFoundOurStampsIsSoundThoughItsMachineIsLostToo`. `Stamps.AnOldDiskAmongEmptyOnesVouchesOnlyForTheStatementsFromBeforeTheLoss` is for gannet-8. The finder's scripts hold.

**Cost.** A close makes one more read in each shard, and stores one row for each stamp and day. Days that 0.6.0 closed have no such rows, so a machine that has not seen them doubts them, as 0.6.0 did. Every `stamps-seen` that was ever used adds to each later statement: forty of them gave 341,254 rows for a month. At first the starts had one row, and a tester overflowed it with 135 restarts of the fleet (cobalt-4). They now take as many as they need.
