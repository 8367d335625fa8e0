# A bill that may be short exited 0

**Found by** the project itself, which listed it as a limit (J1, and J2 for days of earlier releases).

**How it showed.** Past the cover a bill only warned, for ever, and exited 0. With every disk lost, or some put back, it did not even warn.

**Cause.** A loss had no date, so an exit code of 1 would have stopped every bill and the timer for good.

**Fix.** A loss is dated, and touches only days that had begun and were open. Those bills print their figures with the warning, and exit 1. An archive
from before the loss ends the doubt for its day, and so do written-off disks that return, once a majority has copied them. Rollbacks show by their
[stamps](ledger-2-one-record.md). For losses that no relay can see there are two witnesses beside the city file: the archives, and the bytes that
earlier sure bills gave for each shard's day. A bill that waits for an earlier release's archive exits 1 too.

**What lost.** A counter that each query writes to every shard would see any rollback, but costs 768 syncs for each bill, and raises a doubt after a
restore that lost nothing. Cars as witnesses would cost cellular bytes. Withholding the figures would leave an operator with no bill at all for those
days.

**Witnesses that are no homes.** In a city of over five, all homes of a shard could be put back while another relay knew it and was never asked. A hello now tells
its receiver if its disk began below what was seen. That home gives up all its shards, begins a new life, and is silent for 2 s, so that the others that were put
back have been told before anyone counts. The same holds for a witness that returns later, except for [shards that were regained from a majority](vault-3-late-witness.md). Those would
count as lost beside later losses that are within the cover. Waiting for every witness before catching up would have missed that one,
and delayed each start. The cost is those 2 s for a disk that was put back. The test is `PutBackDisks.AreFoundOutByARelayThatIsNoHomeOfTheirShardHoweverLate`.

**Copies of a period.** A loss reaches the first day that was open. If its own day had been closed early, a backup or archive of the next day lacked the ballot that
said so, and was sure. Each copy now states how far each loss reaches, and an archive states what is unsettled as a period's backup does. The test is
`Restoring.ACopyOfTheDayAfterOneThatWasClosedEarlyHasTheDoubtOfALoss`.

**Still open.** Bytes that no witness saw are missing without a word once every disk is lost. That has no fix: the disks and the operator's folder are then just as they would be
had those bytes never been sent, and cars drop what is acknowledged.

**Cost.** Bills are unsure more often. Restoring a backup into most of a shard's homes now counts as a loss. One more question for each shard, or two.
On a loaded machine an empty fleet's bill cost three relays 2.1 s of CPU before and after.

**Test.** `Restoring.ALossTouches...`, `Restoring.AnArchiveFromBeforeALoss...`, `MissingSite.AnEmptiedDiskCounts...`, `test_lost_disks`, `test_accepted_loss` and
`test_witness`.
