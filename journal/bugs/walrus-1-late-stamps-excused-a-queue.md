# Timestamps that were late now and then excused a queue

**Found by** a model that tested from outside. It is walrus-1. Our fix of [H1](H1-clock-set-back.md) had caused it.

**How it showed.** One timestamp in 13 was 10 ms late. A queue of 100 ms then began, and 350 pictures were shown up to 145 ms old.

**Cause.** The short step after a late timestamp passed for a clock that was set back, and those steps added up.

**Fix.** A long step is taken off the sum, and is remembered for 10 s. The steps before a short one must be even in both directions.

**Cost.** A clock that is set back within 10 s of a skipped picture may still look like a queue.

**Test.** `CaptureClock.TimestampsThatAreLateNowAndThenExcuseNoQueueOnTheWay`. It allows 6 ms for drift, as other tests do: 4 ms were worn away with `SetBack` switched off too. The finder's case holds.
