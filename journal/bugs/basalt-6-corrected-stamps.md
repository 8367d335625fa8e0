# Timestamps that drifted and were put right excused a queue

**Found by** a model that tested from outside. It is basalt-6, and our fix of [H1](H1-clock-set-back.md) had caused it.

**How it showed.** A camera's timestamps gained 0.75 ms a frame, and were put right by 9 ms at a time. Behind a queue of 100 ms, 292 pictures were then shown up to 138 ms old.

**Cause.** Each correction was counted as a step back of the clock, and the drift between them never cancelled it. The queue's late report then seemed to confirm their sum.

**Fix.** If the timestamps have gained half of a short step back on our clock by the next one, neither counts.

**Cost.** Of two true steps back within 30 s, the second is not forgiven if a queue drains between them.

**Test.** `CaptureClock.TimestampsThatRunFastAndArePutRightExcuseNoQueueOnTheWay`. `TwoStepsBackBetweenTwoReportsAreBothForgiven` has the honest case. The first fails without the fix. The finder's case and its control hold.
