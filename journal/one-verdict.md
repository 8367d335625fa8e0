# One verdict for every command

**Decision.** `judge`, in `src/cli/sureness.h`, decides whether what was read of the ledger is sure. Bills, `reconcile`, `backup`, `close` and `status` all call it.

**Problem.** There are three witnesses: the ledger's own record of losses, this machine's stamps, and its archives. Each command asked some of them, in its own way.
So [a backup](bugs/tools-15-backup-forgot-its-doubt.md), [the timer](bugs/tools-16-timer-passed-an-emptied-ledger.md) and [`status`](bugs/tools-10-status-passed-a-loss.md) each dropped a doubt.
A backup also looked at the stamps only before it copied, where a bill looked afterwards too.

| option | outcome |
| --- | --- |
| Relays tell `status` how many shards they doubt | On paper. The count is up to 15 s old, and no relay can see the loss of every disk. |
| `status` and the timer exit 1 whenever a bill of all days would | On paper. After one disaster they would do so for good. |
| They exit 1 while the operator has something to do | Chosen for the timer. Built for `status` too, and the case operator-1 then timed out: it waits for `status` between restoring one relay and the next. |
| `status` prints every doubt, and exits 1 only for one that the relays have recorded | Chosen. Its exit code is the same on every machine. |
| A backup turns a damaged `stamps-seen` into rows of a loss | On paper. Restoring it would put every closed day in doubt for good. |
| It keeps the reason as text, which is not restored | Chosen. |

**Cost.** `status` now reads a few rows of every shard, and the timer stamps once more. Neither was timed on a large fleet.
