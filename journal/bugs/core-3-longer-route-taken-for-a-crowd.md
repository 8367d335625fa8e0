# A relay took a longer route for a crowded cell

**Found by** a model that tested from outside. It is core-3.

**How it showed.** The way up got 20 ms longer, and 85% of repairs were refused for minutes.

**Cause.** Any least delay 15 ms over the baseline was a queue, and the baseline rose by a thousandth at a time.

**Fix.** A cell with a standing queue is full. So if the delay stands for 600 ms while the load is under half of its peak, it becomes the baseline and the room
comes back. After a real queue the room for everyday repairs returns within 1.4 s, where one packet took over 5 s.

**What lost, and wrong guesses.** The room for bursts' repairs still takes 9 s more. It is the control that keeps a flood from returning, and we did not try a
quicker one.

**Cost.** See [core-2](core-2-late-relay-was-kept.md), which measures the changes to the path together.

**Test.** `CellGaugeTest.ADelayThatCuttingTheLoadDoesNotShortenIsALongerRoute` and `EverydayRepairsResumeWithinTwoSecondsOfTheWorstQueue`.
