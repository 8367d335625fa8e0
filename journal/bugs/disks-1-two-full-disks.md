# Two full disks keep a third from catching up

**Found by** a model that tested from outside. It is open, as disks-1.

**How it shows.** Two relays restart on full disks, and a third loses its disk. Bills are unsure, and entries wait. Nothing is lost, and room on either disk ends it.

**Cause.** The empty disk needs three homes that have caught up, or all four others, of which only one may fail to store its new life. A relay that starts on a full disk
can do neither. That is three faults, where the ledger covers two.

**What was tried.** We let both full disks count when all four other homes are merged. The two others then store the new life, which is as many as in an ordinary catch-up beside one full disk. That cured the expected
failure in virtual time. On real relays with full disks there was still no bill, whether they had been stopped or killed. Such a relay [answers no pull](ember-9-slow-restart-beside-a-full-disk.md) if it cannot
open its log. So the rule was taken out again.

**What was weighed,** and not built. A file of spare room, given up at such a start, would let the relay catch up. But whatever filled the disk takes that room at once if it is still running, and otherwise
the missed entries do, so it would help only by chance. A side file that is written in place would hold the lives, but SQLite cannot open its log on a full disk, so the
relay would also need a second way to serve a catch-up.

**Test.** `KnownBug.TwoRelaysThatRestartOnFullDisksKeepAThirdFromCatchingUp`.
