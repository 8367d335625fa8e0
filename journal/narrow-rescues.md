# A narrow stream serves its hungriest receiver first

**Decision.** Each receiver has one figure, its hunger: the cheap frames that it has missed since its last rescue, outside heavy bursts. After eight it may have a repair at any price,
and the hungrier it is, the deeper it reaches into the reserves. Those are two thirds of a window's free income, and 6 kB less a second's income.

**Status.** It stands, with [the hungriest first](relay-states.md). It replaces the rule that saved a repair for each receiver that had missed more, and the [third of the income](bugs/K7-reserve-went-to-the-first.md) that was kept.

**Problem.** At 0.5 Mbps the cap pays for about one repair a second, and promise 5 owes each of three receivers a rescue within 2 s and 20 chances (K7, J36, K13).
Traces of the receivers that went without showed three causes, of which only the last was known:

1. A receiver in a heavy burst misses every frame, and a frame of two packets always counted as cheap. It gained 30 misses a second, and went before the others for seconds.
2. Any receiver with three misses could empty the whole reserve. The window that began there then had nothing for 3 s.
3. A repair that came late left nothing for a second try.

## What we tried

The load has 160 convoys at 0.5 Mbps with 15% fades, and 52 others: with 3% fades, with our encoder, at 1 Mbps, and narrowed on a full channel. It runs for 25 s, on seed 2.
Commit 33f0d160 has every variant.

| rule | rescues stopped | rescued in the 160 convoys |
| --- | --- | --- |
| before | 17 | 4,806 |
| a reserve of 7.5 kB that opens with the misses | 7 | 4,214 |
| the same with 10 kB | 7 | 3,857 |
| a bar that falls in a straight line, so that poor chances are taken sooner | 11 to 39 | 3,689 to 4,723 |
| nobody may pass the pace, however hungry | 5 to 11 | 4,052 to 4,409 |
| no standing reserve, and no miss counts in any burst | 16 | 5,089 |
| 5 kB, half of the income paced, and no miss counts in a heavy burst | 9 | 4,774 |
| the same with two thirds paced | 2 | 4,605 |

No part does much alone. Counting a failed repair as seven misses changed nothing, so it is left out. Steady loss of a sixth passes for a light burst, so those must count.

**On fresh seeds** 11 to 13, the rule as it stands has 7 such failures, against 37.

**Cost.** A reserve that is not needed is not spent. Streams of 0.5 Mbps miss 0.15 to 0.3 points more of their frames. `street`, `handoff`, `reorder` and `faults` miss as many as before, and `busy-street` as many or fewer.

**Wrong guesses.** We blamed late repairs, and then a stale estimate of a repair's chance. Most receivers that starved had been sent no repair at all, with chances of 0.9.

**What is left.** With three late repairs in a row, a receiver still waits over 4 s. Those three, its rescue and one for each other receiver cost 14 kB, and such a stream has about 12 kB in 4 s.
A reserve of 10 kB brought that wait only to 4.2 s, and cost a fifth of all rescues.
