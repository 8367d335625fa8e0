# A `recover` that was refused took effect later

**Found by** a model that tested from outside. It is nettle-1.

**How it showed.** After the refusal, the homes that had been left out were cut off again. The two that had been put back then caught up, and a sure bill had 17,147 of 31,205 bytes.

**Cause.** A home's word of a split counted only while it was in reach, but what had been merged from it counted on. The write-off was never taken back.

**Fix.** The word stands until that home says otherwise, and `recover` takes its order back when it refuses.

**Test.** `SuspectDisks.StaySuspectWhileThoseThatWereLeftOutAreSilentAgain` and `MissingWitness.IsWaitedForOnceTheOperatorsWordIsTakenBack`.

**Cost.** Relays of 0.6.0 keep the order.
