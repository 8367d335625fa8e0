# Slow disks double a relay's memory

**Found by** a model that tested from outside. It is workers-8, and is mended in part.

**How it showed.** With syncs of 1 s and 20,000 cars, a relay grew from 159 MB to about 400.

**Cause.** An answer takes two syncs, and each newer total and each retry is sent meanwhile. In virtual time, with 20,000 totals and 8,000 reports a second, about 60,000 entries were under way. The heap of two relays grew from 23 MB to 155.

**What was tried.** Late entries took up to half of the room of those in flight. The heap then grew to 113 MB, which is still too much, and the ledger saved 16,000 entries a second in place of 31,000.
A total that waits is lost with its relay's disk, so that would trade bytes of the bill for memory, and we took it out. It was not run on the real programs.

**Test.** `KnownBugOfSlowDisks.SeveralTotalsOfEachCarAreUnderWayAtOnce`.

**Tried again.** A fix stays in whatever it costs, unless it breaks a promise, so we put the throttle back. With 20,000 cars and syncs of 1 s, 4,904 totals had not left their relay a second after they were counted.
Only a killed relay's last second may go unbilled, so it breaks the ledger's promise, and it left the expected failure as it was. Any rule that keeps one total of each car under way does the same, since an answer takes two syncs.
`OutboxTest.ANewerTotalLeavesWithinASecondThoughSlowDisksHaveNotAnsweredTheOlder` fails with the throttle. What could still help is a smaller record for each entry under way, which we did not try.

**A smaller record.** A row now keeps its video apart, and takes 88 bytes in place of 232. With three real relays, 20,000 generated cars at one of them, and 15 s of syncs that take 1 s, that relay's peak grew
from 144 to 221 MB, where it had grown from 154 to 370. The other two grew from 42 to 55 MB, where they had grown from 50 to 146. That is one run of each, on busy cores. As many entries are under way as before, so the expected failure stays.
