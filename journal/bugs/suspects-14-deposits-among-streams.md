# A burst on a shared channel lost every copy of a car's counts

**Found by** a model that tested from outside. It is suspects-14.

**How it showed.** With all relays dead and 86% lost on the radio, 24 of 30 bills were short after a disk went back.

**Cause.** Among other streams a car deposited only every 400 ms, for fear of adding to collisions.

**Fix.** It now sends so many that all those of a second are lost with a chance of one in 1,000, and at most 40. That needs no way to tell a burst from a swamped channel: either loses deposits.

**Test.** `Deposits.GetThroughABurstOnASharedChannel`. The case on the real programs now lacks nothing in its ten trials, and its control holds.

**Cost.** Airtime, while no relay answers and the radio loses over 30%. [The figures](../short-bills.md) are for all of these fixes together.

## It still failed now and then

The case broke in 2 of 3 runs on a busy machine, and the same scene in 2 of 120 simulated seeds. A trace of the deposits showed two causes.

- The number came from the viewer's estimate of the loss, which stayed near 0.6 for seconds while 86% were lost. That gave 12 deposits a second.
- The timer ran from the last tick and not from the last deposit, so it fell into step with the frames. That gave 30 a second where 40 were meant.

The formula is gone: in any burst a car deposits every 25 ms, by a timer of its own.

| simulated | before | the timer alone | both |
| --- | --- | --- | --- |
| short bills in 300 seeds | 2 | 0 | 0 |
| missed in `jam` with every relay dead for 20 of 30 s, four seeds | 72.6% | not run | 73.1% |
| missed by six streams that swamp a channel, with every relay dead | 72.1% | not run | 72.1% |

**What is left.** At 86% loss all forty are lost one time in 400, so the case's ten trials can still fail about one run in 40. More would add to the collisions just when a relay's failure must not harm the video.

**Test.** `Recovery.ASenderDepositsFortyTimesASecondInABurst`.
