# Downlinks that wait over 2 s are taken for another program's drops

**Found by** a model that tested from outside. It is hazel-4, is open, and is not in 0.6.0. Another model found its mirror, vole-1, which 0.6.0 has too.

**How it showed.** A relay's link had a congested class toward cars, which the backhaul passed, and another program's class dropped packets. With half of the downlinks lost at the carrier, a sure bill was 2 to 4% low.
With no such drops, the waiting downlinks are billed, and stay so if their queue is then discarded.

**Cause.** Datagrams to other relays ask for no stamp, so their leaving shows only that some datagram has gone. After 2 s that is laid to the oldest, and any counted drop explains its missing stamp. The stamp then comes, and has no owner.

**What I tried** (d0791797d). Such a datagram was not called dropped until its socket had been empty, or for a minute, and a stamp that came meanwhile billed it. The finder's bill became exact. The second model then found three new bugs:

| id | what the wait caused |
| --- | --- |
| vole-2 | A datagram that was billed late kept the drop that it had claimed, so a real drop was billed too, and bills were 1 to 4% high. The two errors had cancelled before. |
| vole-3 | The radio has the same code. A minute's drops reached the budget at once when its queue cleared, and the stream had no repairs for 9 s. |
| vole-4 | A busy relay's stop waited for those fates, and exited 1. |

They take more ordinary links than the old bug does, so I undid the fix. My wrong guess was that a late fate costs nothing.
Waiting longer in the queue itself would pile up the backhaul's datagrams, which each stamp searches. Asking for stamps of the backhaul too has not been tried.

**Test.** `Outflows.KnownBugWhatWaitsLongWhileOthersPassIsTakenForAnotherProgramsDrop`.
