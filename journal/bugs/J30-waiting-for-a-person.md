# Relays that all restart without one site wait for a person

**Found by** the project itself, which listed it as a limit. It is J30.

**How it showed.** Five relays lose power, and four come back. Queries are unsure until the fifth is back or `sidelink recover` is run. Repairs go on, and entries wait
in the cars and on the relays' disks.

**Why sure answers have no fix.** Call the homes A to E, with E missing. In one history C and D are cut off, an entry is acknowledged by A, B and E, and the disks of A
and B are then put back to just before it. That is within the cover. In another history the entry was never written. The four disks are the same in both, to the bit,
and C and D have seen nothing of the difference. So a sure answer would be low in the first. Only somebody who knows that no disk was put back can choose.

**What was tried.** That argument does not rule out acknowledging new entries meanwhile. We let a home that is behind vote for the shards that its disk holds. Entries were then acknowledged, and three of the models
passed their usual seeds. But a disk's stamp counts only lives that have caught up, so no witness could tell if it were put back to before those entries, and
`PutBackDisks.AreFoundOutThoughTheyWriteAndRestartBeforeAWitnessIsBack` forbids such votes. Cars would drop entries that are safe with them now, and bills would wait as before. So we took it out again.

We did not change that an interrupted close waits for its next run, or that entries past the first million wait for a restart.

**Test.** `KnownBug.RelaysThatAllRestartWithoutOneSiteWaitForAPerson`.
